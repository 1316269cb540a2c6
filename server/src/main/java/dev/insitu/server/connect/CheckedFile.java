package dev.insitu.server.connect;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.insitu.host.DataFormat;
import dev.insitu.host.config.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One message with its digest, in a member's data folder. The coordinators can replace it. */
record CheckedFile<T extends Message>(Path folder, String name, Parser<T> parser) {
  private static final Logger LOG = LoggerFactory.getLogger(CheckedFile.class);

  /** It is empty if the file is missing or damaged. */
  Optional<T> read() {
    Path file = folder.resolve(name);
    try {
      if (!Files.exists(file)) {
        return Optional.empty();
      }
      String[] parts = Files.readString(file).strip().split(" ", 2);
      String text = parts.length == 2 ? parts[1] : "";
      if (parts[0].equals(Tokens.hexDigestOf(text))) {
        return Optional.of(parser.parseFrom(Base64.getDecoder().decode(text)));
      }
    } catch (IOException unreadable) {
      LOG.debug("{} can't be read", file, unreadable);
    }
    LOG.warn("{} is damaged, and the coordinators will replace it", file);
    return Optional.empty();
  }

  /** Returns whether it is on the disk. */
  boolean write(T content) {
    String text = Base64.getEncoder().encodeToString(content.toByteArray());
    try {
      DataFormat.mark(folder, name, Tokens.hexDigestOf(text) + " " + text);
      return true;
    } catch (IOException failure) {
      LOG.debug("{} can't be written yet", folder.resolve(name), failure);
      return false;
    }
  }
}

package dev.insitu.server.identity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.insitu.host.DataFormat;
import dev.insitu.host.config.Tokens;
import dev.insitu.protocol.proto.SignedTokenFact;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the {@link TokenBook}: on each line a fact, and that line's checksum. */
final class TokenFile {
  private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);
  private static final String NAME = "tokens";

  private final Path folder;
  private long savedSum;
  private boolean failing;

  TokenFile(Path folder) {
    this.folder = folder;
  }

  /** A damaged line is left out, and other nodes bring its fact back. */
  TokenBook read() throws IOException {
    Path file = folder.resolve(NAME);
    List<SignedTokenFact> facts = new ArrayList<>();
    for (String line :
        Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.<String>of()) {
      String fact = line.split(" ", 2)[0];
      if (line.equals(withChecksum(fact))) {
        facts.add(SignedTokenFact.parseFrom(Base64.getDecoder().decode(fact)));
      } else {
        LOG.warn("{} has a damaged line, which other nodes will replace", file);
      }
    }
    TokenBook book = TokenBook.EMPTY.with(facts);
    savedSum = book.sum();
    return book;
  }

  /** Call it often, on a thread that can wait for a disk. */
  void save(TokenBook book) {
    if (book.sum() == savedSum) {
      return;
    }
    try {
      DataFormat.mark(
          folder,
          NAME,
          book.factsBut(Set.of())
              .map(fact -> withChecksum(Base64.getEncoder().encodeToString(fact.toByteArray())))
              .collect(Collectors.joining("\n")));
      savedSum = book.sum();
      failing = false;
    } catch (IOException failure) {
      if (!failing) {
        LOG.warn("A change of the tokens can't be saved yet: {}", failure.getMessage());
      }
      failing = true;
    }
  }

  private static String withChecksum(String fact) {
    return fact + " " + Tokens.hexDigestOf(fact);
  }
}

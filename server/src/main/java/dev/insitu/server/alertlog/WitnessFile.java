package dev.insitu.server.alertlog;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.LogMark;
import dev.insitu.replication.disk.LogFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The mark that a site's member keeps as one of the {@link LogWitnesses}, or a coordinator's {@link
 * ServedOffset}. The file needs no checksum, since a damaged mark no longer matches its seal.
 */
public final class WitnessFile {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
  private static final int BYTES = 3 * Long.BYTES;

  private final Path file;
  private final boolean synced;
  private volatile LogMark held;
  private LogMark written;
  private boolean failing;

  public WitnessFile(Path file) {
    this(file, true);
  }

  /** A file that is not synced outlives its process, but may not outlive a power loss. */
  WitnessFile(Path file, boolean synced) {
    this.file = file;
    this.synced = synced;
    held = read(file);
    written = held;
  }

  private static LogMark read(Path file) {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
      return bytes.limit() < BYTES
          ? LogMark.NONE
          : new LogMark(bytes.getLong(), bytes.getLong(), bytes.getLong());
    } catch (IOException absent) {
      return LogMark.NONE;
    }
  }

  /** Keeps the new mark if its sender has checked the old one, and returns the one it then has. */
  public LogMark receive(Message.KeepMark keep) {
    if (!keep.equals(Message.KeepMark.QUESTION) && keep.replacedSeal() == held.seal()) {
      held = keep.mark();
    }
    return held;
  }

  LogMark held() {
    return held;
  }

  void keep(LogMark mark) {
    held = mark;
  }

  /** Call it often, on a thread of its own since a disk may hang. */
  public void save() {
    LogMark mark = held;
    if (mark.equals(written)) {
      return;
    }
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    bytes.putLong(mark.offset()).putLong(mark.checksum()).putLong(mark.seal());
    try {
      if (synced) {
        Files.write(file, bytes.array(), CREATE, WRITE, DSYNC);
      } else {
        Files.write(file, bytes.array(), CREATE, WRITE);
      }
      if (synced && written.equals(LogMark.NONE)) {
        LogFolder.sync(file.toAbsolutePath().resolveSibling("."));
      }
      written = mark;
      failing = false;
    } catch (IOException failure) {
      if (!failing) {
        LOG.warn("The alert log's position can't be noted: {}", failure.getMessage());
      }
      failing = true;
    }
  }
}

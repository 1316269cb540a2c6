package dev.insitu.replication.disk;

import java.io.IOException;
import java.nio.file.Path;

/** A file can be read, but does not hold what was written to it. */
public final class DamagedFileException extends IOException {
  public DamagedFileException(Path file, String reason) {
    super(file + " is damaged: " + reason);
  }
}

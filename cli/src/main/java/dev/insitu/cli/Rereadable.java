package dev.insitu.cli;

import dev.insitu.ingest.file.Lines;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Lets a command read a pipe more than once. */
public final class Rereadable {
  private Rereadable() {}

  /**
   * The file itself, or a private copy of what a pipe holds, which lasts until the command ends.
   */
  public static Path of(Path file) throws IOException {
    if (Lines.isRereadable(file)) {
      return file;
    }
    try (InputStream pipe = Lines.bytesOf(file)) {
      Path copy = Files.createTempFile("insitu-pipe-", "-" + file.getFileName());
      copy.toFile().deleteOnExit();
      try (OutputStream out = Files.newOutputStream(copy)) {
        pipe.transferTo(out);
      }
      return copy;
    }
  }
}

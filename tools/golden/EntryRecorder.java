package dev.insitu.alertlog;

import dev.insitu.protocol.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes the start of one state machine's log to a file in $RECORDED_LOGS, named after its test.
 */
final class EntryRecorder {
  private static final int MOST_BYTES = 128 << 10;

  private final String test =
      StackWalker.getInstance()
          .walk(
              frames ->
                  frames
                      .map(frame -> frame.getClassName().replaceAll(".*\\.|\\$.*", ""))
                      .filter(name -> name.endsWith("Test"))
                      .findFirst())
          .orElse("Simulation");
  private Path file;
  private long lastIndex = -1;
  private long bytes;

  /** A log that began with a snapshot is left out, and one that loads a snapshot ends there. */
  void record(long appliedIndex, long index, byte[] entry) {
    if (appliedIndex != lastIndex || bytes > MOST_BYTES) {
      return;
    }
    lastIndex = index;
    bytes += entry.length;
    try {
      if (file == null) {
        file = Files.createTempFile(Path.of(System.getenv("RECORDED_LOGS")), test + ".", "");
      }
      ByteWriter out = new ByteWriter();
      out.writeBytes(entry);
      Files.write(file, out.toByteArray(), StandardOpenOption.APPEND);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

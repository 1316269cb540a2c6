package dev.insitu.cli.events;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;

/**
 * A file with the fingerprint of each line that was read of a followed file, from its header on. It
 * shows how far any other file has the same lines. It is written ahead of its {@link Bookmark},
 * which says how many of its lines count. A line that was set aside has its bits inverted.
 */
final class LineLog {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int FIRST_BLOCK_BYTES = 256;

  private final Path file;
  private LongBuffer block = LongBuffer.allocate(0);
  private long blockStart;

  LineLog(Path file) {
    this.file = file;
  }

  /** That of its first line. */
  static long fingerprintOfRow(String written) {
    return Fingerprints.of(written.lines().findFirst().orElse(""));
  }

  /** Lines count from 0. Most comparisons end at once, so the first block is small. */
  long fingerprintOf(long line) throws IOException {
    if (line < blockStart || line >= blockStart + block.limit()) {
      int length = line == 0 ? FIRST_BLOCK_BYTES : BLOCK_BYTES;
      block = Disk.read(file, line * Long.BYTES, length).asLongBuffer();
      blockStart = line;
      if (!block.hasRemaining()) {
        throw new IOException(file + " is damaged; without it, rows may be saved twice");
      }
    }
    return block.get((int) (line - blockStart));
  }

  /** Marks the rows among a bookmark's lines, so that they are tried again in any other file. */
  void markSetAside(List<Reject> rejects, Bookmark bookmark) throws IOException {
    long titleLines = bookmark.place().lines() - bookmark.loggedLines();
    List<Reject> logged =
        rejects.stream().filter(it -> it.line() <= bookmark.place().lines()).toList();
    if (bookmark.body() == null || logged.isEmpty()) {
      return;
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      for (Reject reject : logged) {
        long line = reject.line() - titleLines - 1;
        long fingerprint = fingerprintOfRow(reject.row());
        if (line >= 0 && fingerprintOf(line) == fingerprint) {
          channel.write(
              ByteBuffer.allocate(Long.BYTES).putLong(0, ~fingerprint), line * Long.BYTES);
        }
      }
      channel.force(false);
    }
  }

  Writer writerAfter(long keptLines) {
    return new Writer(keptLines);
  }

  /** Takes all lines from the header on, and writes those that the log lacks. */
  final class Writer {
    private final ByteBuffer pending = ByteBuffer.allocate(BLOCK_BYTES);
    private long lines;
    private long writtenLines;
    private long syncedLines;

    private Writer(long keptLines) {
      writtenLines = keptLines;
      syncedLines = keptLines;
    }

    void add(String line) {
      if (++lines > writtenLines && !pending.putLong(Fingerprints.of(line)).hasRemaining()) {
        try {
          write();
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
    }

    private void write() throws IOException {
      byte[] bytes = Arrays.copyOf(pending.array(), pending.position());
      Disk.writeFrom(writtenLines * Long.BYTES, file, bytes);
      writtenLines = lines;
      pending.clear();
    }

    void sync() throws IOException {
      if (lines > syncedLines) {
        write();
        if (syncedLines == 0) {
          Disk.syncWithFolder(file);
        } else {
          Disk.sync(file);
        }
        syncedLines = lines;
      }
    }
  }
}

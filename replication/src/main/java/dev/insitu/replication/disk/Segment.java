package dev.insitu.replication.disk;

import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One file of consecutive {@link LogRecord}s. It avoids channels, which close for all their users
 * when one thread is interrupted. Safe for concurrent use, and a sync does not block a read.
 */
final class Segment {
  final Path path;
  final long firstIndex;
  private final RandomAccessFile file;

  /** Where each record starts, and then where the last one ends. */
  private int[] offsets = new int[64];

  private int count;

  Segment(Path path, long firstIndex) throws IOException {
    this.path = path;
    this.firstIndex = firstIndex;
    this.file = new RandomAccessFile(path.toFile(), "rw");
  }

  /** Reads the records up to the first damage, and tells whether that is the whole file. */
  synchronized boolean load(Consumer<LogRecord> each) throws IOException {
    try (var in = new BufferedInputStream(new FileInputStream(path.toFile()), 64 << 10)) {
      for (long length = file.length(); size() < length; ) {
        Optional<LogRecord> record = LogRecord.read(in, length - size(), nextIndex());
        if (record.isEmpty()) {
          return false;
        }
        each.accept(record.get());
        added(record.get().size());
      }
      return true;
    }
  }

  /** Whether a sound record lies somewhere beyond those that {@link #load} could read. */
  synchronized boolean hasRecordsAfterDamage() throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    return IntStream.range(size(), bytes.length)
        .anyMatch(offset -> LogRecord.startsAt(bytes, offset, nextIndex()));
  }

  synchronized long nextIndex() {
    return firstIndex + count;
  }

  synchronized int size() {
    return offsets[count];
  }

  synchronized void append(LogRecord record) throws IOException {
    file.seek(size());
    file.write(record.encode());
    added(record.size());
  }

  private void added(int bytes) {
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 3 / 2);
    }
    offsets[count + 1] = offsets[count] + bytes;
    count++;
  }

  /** Empty if the segment does not hold this entry. */
  synchronized Optional<LogRecord> read(long index) throws IOException {
    if (index >= nextIndex()) {
      return Optional.empty();
    }
    byte[] bytes = new byte[seek(index)];
    file.readFully(bytes);
    return Optional.of(
        LogRecord.decode(bytes, 0, index)
            .orElseThrow(() -> new DamagedFileException(path, "entry " + index + " has changed")));
  }

  synchronized void overwrite(LogRecord record) throws IOException {
    if (seek(record.position().index()) != record.size()) {
      throw new DamagedFileException(path, "another member has a different " + record.position());
    }
    file.write(record.encode());
  }

  /** Goes to the start of an entry, and returns its size. */
  private int seek(long index) throws IOException {
    int place = (int) (index - firstIndex);
    file.seek(offsets[place]);
    return sizeOf(index);
  }

  synchronized int sizeOf(long index) {
    int place = (int) (index - firstIndex);
    return offsets[place + 1] - offsets[place];
  }

  synchronized void truncateFrom(long index) throws IOException {
    count = (int) Math.min(count, index - firstIndex);
    file.setLength(size());
  }

  void sync() throws IOException {
    file.getFD().sync();
    // Writes to a file that was deleted or moved away succeed, but no restart would find them.
    if (!Files.exists(path)) {
      throw new NoSuchFileException(path + " has disappeared");
    }
  }

  synchronized void close() throws IOException {
    count = 0;
    file.close();
  }
}

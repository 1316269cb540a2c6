package dev.insitu.cli.events;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts how often each row has come, in bounded memory. The counts fill one hash table after
 * another. The first few are on the heap, and the large ones in a temporary file. Equal rows have
 * equal times, so a table is only asked about times within its own, and a file in time order never
 * reads a full one.
 */
final class EqualRows implements Closeable {
  private static final int SLOT_BYTES = Long.BYTES + Integer.BYTES;
  private static final int FIRST_BYTES = SLOT_BYTES << 9;
  private static final int MOST_HEAP_BYTES = SLOT_BYTES << 15;
  private static final int LARGE_BYTES = SLOT_BYTES << 19;
  private static final int GROWTH = 8;

  private final List<Counts> full = new ArrayList<>();
  private Counts latest = new Counts(ByteBuffer.allocate(FIRST_BYTES));
  private @Nullable FileChannel spilled;

  /** Each slot has a fingerprint and its count, or a count of 0. */
  private static final class Counts {
    final int slots;
    ByteBuffer bytes;
    int size;
    String leastTime = "";
    String greatestTime = "";

    Counts(ByteBuffer zeros) {
      slots = zeros.capacity() / SLOT_BYTES;
      bytes = zeros;
    }

    int of(long fingerprint, String time) {
      boolean within = time.compareTo(greatestTime) <= 0 && time.compareTo(leastTime) >= 0;
      return within ? countAt(offsetOf(fingerprint)) : 0;
    }

    void set(long fingerprint, String time, int count) {
      leastTime = size == 0 || time.compareTo(leastTime) < 0 ? time : leastTime;
      greatestTime = time.compareTo(greatestTime) > 0 ? time : greatestTime;
      int offset = offsetOf(fingerprint);
      size += countAt(offset) == 0 ? 1 : 0;
      bytes.putLong(offset, fingerprint).putInt(offset + Long.BYTES, count);
    }

    private int offsetOf(long fingerprint) {
      for (int slot = (int) fingerprint; ; slot++) {
        int offset = (slot & (slots - 1)) * SLOT_BYTES;
        if (countAt(offset) == 0 || bytes.getLong(offset) == fingerprint) {
          return offset;
        }
      }
    }

    private int countAt(int offset) {
      return bytes.getInt(offset + Long.BYTES);
    }
  }

  /** Counts a row, and returns how often it had come before. */
  int add(long fingerprint, String time) throws IOException {
    int before = latest.of(fingerprint, time);
    for (int i = full.size() - 1; before == 0 && i >= 0; i--) {
      before = full.get(i).of(fingerprint, time);
    }
    latest.set(fingerprint, time, before + 1);
    if (latest.size > latest.slots / 3 * 2) {
      full.add(latest);
      int nextBytes = latest.bytes.capacity() * GROWTH;
      latest =
          new Counts(nextBytes <= MOST_HEAP_BYTES ? ByteBuffer.allocate(nextBytes) : largeTable());
    }
    return before;
  }

  /** The file's first table is the only one that is written in place, so few pages are held. */
  private ByteBuffer largeTable() throws IOException {
    FileChannel file = spilled;
    ByteBuffer table = latest.bytes;
    if (file == null) {
      file =
          FileChannel.open(Files.createTempFile("insitu-rows", ""), READ, WRITE, DELETE_ON_CLOSE);
      spilled = file;
      // A full disk must show here, and not as a fault in the mapping.
      append(ByteBuffer.allocate(LARGE_BYTES), file);
      return file.map(FileChannel.MapMode.READ_WRITE, 0, LARGE_BYTES);
    }
    long start = file.position();
    append(table.duplicate(), file);
    latest.bytes = file.map(FileChannel.MapMode.READ_ONLY, start, LARGE_BYTES);
    for (int offset = 0; offset < LARGE_BYTES; offset += Long.BYTES) {
      table.putLong(offset, 0);
    }
    return table;
  }

  private static void append(ByteBuffer bytes, FileChannel file) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes);
    }
  }

  @Override
  public void close() throws IOException {
    if (spilled != null) {
      // The space would otherwise stay taken until the collector has dropped the mappings.
      try (FileChannel file = spilled) {
        full.clear();
        spilled = null;
        if (file.isOpen()) {
          file.truncate(0);
        }
      }
    }
  }
}

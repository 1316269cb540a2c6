package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A file that says which rows were sent under which idempotency key. A batch is entered before it
 * leaves, so only the site knows whether it was saved.
 *
 * <p>It begins with the name of the site, padded with zeros. An entry is the key's 32 bytes, the
 * fingerprint of the site's addresses, the number of rows as an int, and the fingerprint of each
 * row.
 */
final class BatchLog {
  private static final int NAME_BYTES = 256;
  private static final int KEY_BYTES = 32;
  private static final int HEAD_BYTES = KEY_BYTES + Long.BYTES + Integer.BYTES;

  /** A batch, whose rows stay on disk until they are asked for. */
  record Entry(String key, long addresses, int count, Path file, long rowsOffset) {
    LongBuffer rows() throws IOException {
      return Disk.read(file, rowsOffset, count * Long.BYTES).asLongBuffer();
    }
  }

  private static final int SAMPLED_ROWS = 64;

  /** So the rows that leave together have one of the sample, if they are in the log's order. */
  private static final int LONGEST_STRIDE = 4_096;

  private final Path file;
  private long[] sample = {};
  private long sampledBytes;
  private long lastOffset = NAME_BYTES;
  private long size = NAME_BYTES;

  BatchLog(Path file) {
    this.file = file;
  }

  /** Some rows from all over the log, as of the last {@link #sampleAgain}. */
  LongStream sample() {
    return Arrays.stream(sample);
  }

  /** Returns whether the log has changed. */
  boolean sampleAgain() throws IOException {
    long length = Disk.sizeOf(file);
    if (length == sampledBytes) {
      return false;
    }
    sampledBytes = length;
    List<Entry> entries = entries();
    long count = entries.stream().mapToLong(Entry::count).sum();
    long stride = Math.min(LONGEST_STRIDE, 1 + count / SAMPLED_ROWS);
    LongStream.Builder rows = LongStream.builder();
    try (FileChannel channel = FileChannel.open(file)) {
      // The last row is one of them, as the next export may begin just before it.
      long next = (count - 1) % stride;
      for (Entry entry : entries) {
        for (; next < entry.count(); next += stride) {
          ByteBuffer row = ByteBuffer.allocate(Long.BYTES);
          channel.read(row, entry.rowsOffset() + next * Long.BYTES);
          rows.add(row.getLong(0));
        }
        next -= entry.count();
      }
    } catch (NoSuchFileException expired) {
      // It has no rows then.
    }
    sample = rows.build().toArray();
    return true;
  }

  String siteName() throws IOException {
    return UTF_8.decode(Disk.read(file, 0, NAME_BYTES)).toString().trim();
  }

  void nameSite(String site) throws IOException {
    Files.write(file, Arrays.copyOf(site.getBytes(UTF_8), NAME_BYTES), CREATE, WRITE);
  }

  /** Leaves out an entry that a crash has cut short. */
  List<Entry> entries() throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (FileChannel channel = FileChannel.open(file)) {
      long length = channel.size();
      long offset = NAME_BYTES;
      ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES);
      while (channel.read(head.clear(), offset) == HEAD_BYTES) {
        String key = HexFormat.of().formatHex(head.array(), 0, KEY_BYTES);
        head.position(KEY_BYTES);
        Entry entry = new Entry(key, head.getLong(), head.getInt(), file, offset + HEAD_BYTES);
        offset = entry.rowsOffset() + (long) entry.count() * Long.BYTES;
        if (entry.count() <= 0 || offset > length) {
          break;
        }
        entries.add(entry);
      }
    } catch (NoSuchFileException expired) {
      // It has no entries then.
    }
    return entries;
  }

  void append(String key, long addresses, long[] rows) throws IOException {
    ByteBuffer entry = ByteBuffer.allocate(HEAD_BYTES + rows.length * Long.BYTES);
    entry.put(HexFormat.of().parseHex(key)).putLong(addresses).putInt(rows.length);
    entry.asLongBuffer().put(rows);
    Disk.writeFrom(size, file, entry.array());
    lastOffset = size;
    size += entry.capacity();
  }

  void removeLast() throws IOException {
    size = lastOffset;
    Disk.writeFrom(size, file);
  }

  void sync() throws IOException {
    Disk.syncWithFolder(file);
  }
}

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
import java.util.Objects;
import java.util.function.LongConsumer;

/**
 * A file that says which rows were sent under which idempotency key. A batch is entered before it
 * leaves, so only the site knows whether it was saved.
 *
 * <p>It begins with the name of the site, padded with zeros. An entry is the key's 32 bytes, the
 * fingerprint of the site's addresses, the number of rows as an int, and the fingerprint of each
 * row. A batch of another file's log is entered too once rows of this file are found in it.
 */
final class BatchLog {
  /** In place of the addresses, for a batch that may have rows of another file. */
  static final long OF_KIN = 0;

  private static final int NAME_BYTES = 256;
  private static final int KEY_BYTES = 32;
  private static final int HEAD_BYTES = KEY_BYTES + Long.BYTES + Integer.BYTES;

  /** A batch, whose rows stay on disk until they are asked for. */
  record Entry(String key, long addresses, int count, Path file, long rowsOffset) {
    boolean isOfKin() {
      return addresses == OF_KIN;
    }

    LongBuffer rows() throws IOException {
      return Disk.read(file, rowsOffset, count * Long.BYTES).asLongBuffer();
    }
  }

  private final Path file;
  private long shownBytes;
  private long shownRows;

  /** Where the last entry that was shown begins. Its writer may still replace that one. */
  private long shownOffset;

  private long lastOffset = NAME_BYTES;
  private long size = NAME_BYTES;

  BatchLog(Path file) {
    this.file = file;
  }

  /** How many rows it had at the last {@link #showNewRows}. */
  long shownRows() {
    return shownRows;
  }

  /** Shows at least the rows that were entered since the last call. */
  void showNewRows(LongConsumer viewer) throws IOException {
    long length = Disk.sizeOf(file);
    if (length == shownBytes) {
      return;
    }
    shownBytes = length;
    shownRows = 0;
    try (FileChannel channel = FileChannel.open(file)) {
      for (Entry entry : entries()) {
        shownRows += entry.count();
        if (entry.rowsOffset() >= shownOffset) {
          shownOffset = entry.rowsOffset();
          LongBuffer rows =
              Disk.read(channel, shownOffset, entry.count() * Long.BYTES).asLongBuffer();
          while (rows.hasRemaining()) {
            viewer.accept(rows.get());
          }
        }
      }
    } catch (NoSuchFileException expired) {
      // It has no rows then.
    }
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

  /** Whether the entry's log is in the same folder, and so of the same kind of sender. */
  boolean isBeside(Entry entry) {
    return Objects.equals(entry.file().getParent(), file.getParent());
  }

  /** Enters a batch of another log, unless that has expired. */
  void copy(Entry entry, long addresses) throws IOException {
    LongBuffer rows = entry.rows();
    if (rows.limit() == entry.count()) {
      long[] all = new long[entry.count()];
      rows.get(all);
      append(entry.key(), addresses, all);
    }
  }

  void removeLast() throws IOException {
    size = lastOffset;
    Disk.writeFrom(size, file);
  }

  void sync() throws IOException {
    Disk.syncWithFolder(file);
  }
}

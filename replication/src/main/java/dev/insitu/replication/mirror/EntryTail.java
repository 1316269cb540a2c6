package dev.insitu.replication.mirror;

import static dev.insitu.alertlog.store.KeyValueStore.Table.ENTRIES;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.codec.Abridging;
import dev.insitu.protocol.message.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The latest applied entries of the coordinators' log, by their index in it. They are kept in the
 * same store as the state, so a snapshot includes them. Call it on the thread that applies entries.
 */
public final class EntryTail {
  /** The index of an empty entry that stands for the start of the log. */
  static final long START = -1;

  /** The tail is trimmed in steps of this share of its size. */
  private static final int TRIM_STEPS = 32;

  private final KeyValueStore store;
  private final long mostBytes;
  private long firstIndex;
  private long lastIndex;
  private long lastChecksum;

  // Each row ends with the size of all entries up to its own, as if none were abridged.
  private long firstTotal;
  private long lastTotal;

  public EntryTail(KeyValueStore store, long mostBytes) {
    this.store = store;
    this.mostBytes = mostBytes;
  }

  /** Reads the tail anew, up to the entry that the state has last applied. */
  public void load(long appliedIndex) {
    lastIndex = appliedIndex;
    byte[] row = store.get(ENTRIES, Rows.of(appliedIndex));
    if (row == null) {
      lastTotal = 0;
      write(START, new byte[0]);
    } else {
      lastTotal = Rows.number(row, 1);
      lastChecksum = checksum(row);
    }
    findFirst(START, 0);
  }

  /** The entry that was being applied when the store was copied or closed, if there was one. */
  public Optional<Message.Entries.Entry> unfinished() {
    return between(lastIndex + 1, Long.MAX_VALUE, 0).stream().findFirst();
  }

  /** Call it before the state applies the entry, so that no snapshot has the one without it. */
  public void append(long index, byte[] entry) {
    if (index > lastIndex) {
      write(index, entry);
    }
  }

  private void write(long index, byte[] entry) {
    lastIndex = index;
    lastTotal += Abridging.printOf(entry).map(Abridging.Print::bytes).orElse(entry.length);
    byte[] row = Rows.of(entry, lastTotal);
    lastChecksum = checksum(row);
    KeyValueStore.Batch batch = new KeyValueStore.Batch();
    batch.put(ENTRIES, Rows.of(index), row);
    store.write(batch);
  }

  /** Deletes the oldest entries if there are too many. The last one always stays. */
  public void trim() {
    if (lastTotal - firstTotal > mostBytes + mostBytes / TRIM_STEPS) {
      long from = firstIndex;
      findFirst(from, lastTotal - mostBytes);
      KeyValueStore.Batch batch = new KeyValueStore.Batch();
      batch.deleteRange(ENTRIES, Rows.of(from), Rows.of(firstIndex));
      store.write(batch);
    }
  }

  private void findFirst(long fromIndex, long leastTotal) {
    store.scan(
        ENTRIES,
        Rows.of(fromIndex),
        Rows.of(lastIndex + 1),
        (key, row) -> {
          firstIndex = Rows.number(key, 1);
          firstTotal = Rows.number(row, 1);
          return firstTotal < leastTotal;
        });
  }

  long firstIndex() {
    return firstIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  /** Covers the last entry and the size of all before it, and so tells two histories apart. */
  long lastChecksum() {
    return lastChecksum;
  }

  /** Whether the tail has this entry, and so all that follow it in the same history. */
  boolean has(long index, long checksum) {
    byte[] row = store.get(ENTRIES, Rows.of(index));
    return row != null && checksum(row) == checksum;
  }

  /** The entries after an index, up to the one that takes them past so many bytes. */
  List<Message.Entries.Entry> after(long index, int bytes) {
    return between(index + 1, lastIndex + 1, bytes);
  }

  private List<Message.Entries.Entry> between(long fromIndex, long untilIndex, int bytes) {
    List<Message.Entries.Entry> entries = new ArrayList<>();
    int[] left = {bytes};
    store.scan(
        ENTRIES,
        Rows.of(fromIndex),
        Rows.of(untilIndex),
        (key, row) -> {
          byte[] entry = Arrays.copyOf(row, row.length - Long.BYTES);
          entries.add(new Message.Entries.Entry(Rows.number(key, 1), ByteBuffer.wrap(entry)));
          left[0] -= row.length;
          return left[0] > 0;
        });
    return entries;
  }

  /** It is the same for both forms of an entry, so that a mirror can go on with any voter. */
  private static long checksum(byte[] row) {
    CRC32C crc = new CRC32C();
    crc.update(
        Abridging.printOf(Arrays.copyOf(row, row.length - Long.BYTES))
            .map(print -> Rows.of(print.checksum(), Rows.number(row, 1)))
            .orElse(row));
    return crc.getValue();
  }
}

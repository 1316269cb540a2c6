package dev.insitu.site.list;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.Changes;
import dev.insitu.rules.ListEntries;
import dev.insitu.site.archive.SortedStore.Write;
import dev.insitu.site.store.SharedPagedLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes of entries in the member's store, which can be read as they were after any earlier write.
 * Any thread may {@link #find} one while the site's thread writes more.
 *
 * <p>A row's key is the table, a one, the entry with each byte raised by one, a zero, and the
 * inverted number of the write. UTF-8 never has the highest byte, so rows sort by entry, the newest
 * first.
 */
final class EntryTable {
  private static final int FIRST_FILTER_ENTRIES = 1 << 10;
  private static final int FILTER_GROWTH = 8;
  private static final int READ_AT_ONCE = 256;
  private static final int OWN_BYTES = 400;

  private final ListSpace space;
  private final boolean[] lengths = new boolean[ListEntries.MOST_BYTES + 1];

  /** The last takes the next entries. The array is replaced when that is full. */
  private volatile EntryFilter[] filters = {};

  private long filterRoom;
  private long id;
  private int writes;
  private long size;
  private volatile boolean dropped;

  EntryTable(ListSpace space) {
    this.space = space;
  }

  /** How many writes it has taken. */
  int writes() {
    return writes;
  }

  /** How many changes those had. */
  long size() {
    return size;
  }

  /** Writes changes of different entries. */
  void write(Collection<Change> changes) {
    if (changes.isEmpty()) {
      return;
    }
    id = id == 0 ? space.enter(this) : id;
    writes++;
    List<Write> rows = new ArrayList<>();
    for (Change change : changes) {
      note(change.entry());
      ByteBuffer value = ByteBuffer.allocate(1 + change.values().length);
      value.put((byte) (change.present() ? 1 : 0)).put(change.values());
      rows.add(Write.put(keyOf(change.entry(), change.entry().length, writes), value.array()));
    }
    space.store.write(rows);
  }

  private void note(byte[] entry) {
    if (filterRoom == 0) {
      filterRoom = Math.max(FIRST_FILTER_ENTRIES, (FILTER_GROWTH - 1) * size);
      EntryFilter[] more = Arrays.copyOf(filters, filters.length + 1);
      more[filters.length] = new EntryFilter(space, filterRoom);
      filters = more;
    }
    filters[filters.length - 1].add(EntryHash.of(entry, entry.length));
    lengths[entry.length] = true;
    filterRoom--;
    size++;
  }

  /** As {@link Layer#find}, after so many writes. */
  @Nullable Change find(byte[] text, int length, long hash, int after) {
    if (!lengths[length] || !mayHave(hash)) {
      return null;
    }
    @Nullable Change[] found = {null};
    space.store.scan(
        keyOf(text, length, after),
        keyOf(text, length, 0),
        (key, value) -> {
          found[0] = changeOf(key, value);
          return false;
        });
    requireKept();
    return found[0];
  }

  private void requireKept() {
    if (dropped) {
      throw new SharedPagedLog.Discarded();
    }
  }

  private boolean mayHave(long hash) {
    for (EntryFilter filter : filters) {
      if (filter.mayHave(hash)) {
        return true;
      }
    }
    return false;
  }

  /** The last change of each entry from this one on, after so many writes. */
  Iterator<Change> changesFrom(byte[] entry, int after) {
    ArrayDeque<Change> read = new ArrayDeque<>();
    byte[][] next = {keyOf(entry, entry.length, after)};
    return Changes.of(
        () -> {
          if (read.isEmpty() && after > 0) {
            space.store.scan(
                next[0],
                prefixOf(id + 1),
                (key, value) -> {
                  int write = ~ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES);
                  if (write <= after && Arrays.compareUnsigned(key, next[0]) >= 0) {
                    Change change = changeOf(key, value);
                    read.add(change);
                    next[0] = keyOf(change.entry(), change.entry().length, 0);
                  }
                  return read.size() < READ_AT_ONCE;
                });
          }
          requireKept();
          return read.poll();
        });
  }

  /**
   * A key outside those of its entries, for a row that its owner keeps until the table is dropped.
   * Such keys sort by their numbers. Only a table that has taken a write has any.
   */
  byte[] ownersKey(long number) {
    return ByteBuffer.allocate(2 * Long.BYTES + 1)
        .putLong(id)
        .put((byte) 0)
        .putLong(number - Long.MIN_VALUE)
        .array();
  }

  static long numberInOwnersKey(byte[] key) {
    return ByteBuffer.wrap(key).getLong(Long.BYTES + 1) + Long.MIN_VALUE;
  }

  void drop() {
    dropped = true;
    space.store.write(List.of(new Write(prefixOf(id), null, prefixOf(id + 1))));
  }

  long heldBytes() {
    return OWN_BYTES + Arrays.stream(filters).mapToLong(EntryFilter::heldBytes).sum();
  }

  private static byte[] prefixOf(long table) {
    return ByteBuffer.allocate(Long.BYTES).putLong(table).array();
  }

  /** No write has the number 0, so that gives a key just after all of the entry's. */
  private byte[] keyOf(byte[] text, int length, int write) {
    ByteBuffer key = ByteBuffer.allocate(Long.BYTES + 2 + length + Integer.BYTES);
    key.putLong(id).put((byte) 1);
    for (int i = 0; i < length; i++) {
      key.put((byte) (text[i] + 1));
    }
    return key.put((byte) 0).putInt(~write).array();
  }

  private static Change changeOf(byte[] key, byte[] value) {
    byte[] entry = Arrays.copyOfRange(key, Long.BYTES + 1, key.length - 1 - Integer.BYTES);
    for (int i = 0; i < entry.length; i++) {
      entry[i]--;
    }
    return new Change(entry, value[0] == 1, Arrays.copyOfRange(value, 1, value.length));
  }
}

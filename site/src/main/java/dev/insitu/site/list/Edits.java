package dev.insitu.site.list;

import dev.insitu.protocol.list.Change;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Changes in the order in which they were made, on the heap. Successive versions share one table,
 * and each sees the first {@code count} of them.
 */
final class Edits implements Layer {
  /** An edit, its entry and its place in the table, with an entry of a usual length. */
  static final int BYTES_EACH = 128;

  /** {@code older} is the previous edit with the same hash. */
  private record Edit(Change change, int number, @Nullable Edit older) {}

  private static final class Table {
    final Long2ObjectOpenHashMap<Edit> newestByHash = new Long2ObjectOpenHashMap<>();
    final List<Change> changes = new ArrayList<>();
  }

  private final Table table;
  private final int count;

  Edits() {
    this(new Table(), 0);
  }

  private Edits(Table table, int count) {
    this.table = table;
    this.count = count;
  }

  /** It is not if a transfer has added to the table, and was then dropped. */
  boolean isExtensible() {
    return count == table.changes.size();
  }

  /** These edits and some more. Only for one that {@link #isExtensible}. */
  Edits with(List<Change> more) {
    for (Change change : more) {
      long hash = EntryHash.of(change.entry(), change.entry().length);
      table.newestByHash.put(
          hash, new Edit(change, table.changes.size(), table.newestByHash.get(hash)));
      table.changes.add(change);
    }
    return new Edits(table, table.changes.size());
  }

  @Override
  public @Nullable Change find(byte[] text, int length, long hash) {
    for (Edit edit = table.newestByHash.get(hash); edit != null; edit = edit.older()) {
      byte[] entry = edit.change().entry();
      if (edit.number() < count && Arrays.equals(entry, 0, entry.length, text, 0, length)) {
        return edit.change();
      }
    }
    return null;
  }

  @Override
  public Iterator<Change> changesFrom(byte[] entry) {
    NavigableSet<Change> newest = new TreeSet<>(Change.ORDER);
    for (int number = count - 1; number >= 0; number--) {
      newest.add(table.changes.get(number));
    }
    return newest.tailSet(new Change(entry, true)).iterator();
  }

  @Override
  public long size() {
    return count;
  }
}

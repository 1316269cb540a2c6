package dev.insitu.site.list;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.Changes;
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
  static final int BYTES_EACH = 168;

  /** {@code older} is the previous edit in the same bucket. */
  private record Edit(Change change, int number, long hash, @Nullable Edit older) {}

  /** A chain only ever gains a head, so any thread may search while one adds. */
  private static final class Table {
    volatile @Nullable Edit[] buckets = new Edit[1];
    final List<Change> changes = new ArrayList<>();

    /** One change of each entry, so that no listing has to sort them. */
    final NavigableSet<Change> sorted = new TreeSet<>(Change.ORDER);

    void add(Change change) {
      changes.add(change);
      sorted.add(change);
      if (2 * changes.size() <= buckets.length) {
        link(buckets, changes.size() - 1);
        return;
      }
      Edit[] more = new Edit[4 * buckets.length];
      for (int number = 0; number < changes.size(); number++) {
        link(more, number);
      }
      buckets = more;
    }

    private void link(@Nullable Edit[] into, int number) {
      Change change = changes.get(number);
      long hash = EntryHash.of(change.entry(), change.entry().length);
      int bucket = (int) hash & (into.length - 1);
      into[bucket] = new Edit(change, number, hash, into[bucket]);
    }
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
    more.forEach(table::add);
    return new Edits(table, table.changes.size());
  }

  @Override
  public @Nullable Change find(byte[] text, int length, long hash) {
    @Nullable Edit[] buckets = table.buckets;
    for (Edit edit = buckets[(int) hash & (buckets.length - 1)];
        edit != null;
        edit = edit.older()) {
      if (edit.hash() == hash && edit.number() < count && isOf(edit.change(), text, length)) {
        return edit.change();
      }
    }
    return null;
  }

  private static boolean isOf(Change change, byte[] text, int length) {
    return Arrays.equals(change.entry(), 0, change.entry().length, text, 0, length);
  }

  @Override
  public Iterator<Change> changesFrom(byte[] entry) {
    @Nullable Change[] next = {table.sorted.ceiling(new Change(entry, true))};
    return Changes.of(
        () -> {
          Change seen = null;
          while (seen == null && next[0] != null) {
            byte[] text = next[0].entry();
            seen = find(text, text.length, EntryHash.of(text, text.length));
            next[0] = table.sorted.higher(next[0]);
          }
          return seen;
        });
  }

  @Override
  public long size() {
    return count;
  }
}

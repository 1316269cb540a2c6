package dev.insitu.site.ids;

import dev.insitu.site.store.PagedLog;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events that may have an id, by its hash. The newest table is in the heap, and the
 * others lie on the pages. Those are grouped behind Bloom filters of two bytes an id, so a new id
 * seldom costs a read. A group holds an eighth of all ids, so there are about nine at any rate.
 * journal/record-identity.md has the alternatives.
 */
public final class IdIndex {
  private static final int GROUPS = 8;

  /** A larger group would need too large an array. */
  private static final int LARGEST_GROUP = 1 << 27;

  private static final class Group {
    final List<IdTable> tables = new ArrayList<>();
    final IdFilter filter;
    long room;

    Group(int capacity) {
      filter = new IdFilter(LongBuffer.allocate(IdFilter.wordsFor(capacity)));
      room = capacity;
    }
  }

  private final PagedLog pages;
  private final IdLimits limits;
  private final List<Group> groups = new ArrayList<>();
  private @Nullable IdTable open;
  private long movedIds;

  /** How many the last table held. The next begins that large, and seldom has to grow. */
  private int lastSize;

  public IdIndex(PagedLog pages, IdLimits limits) {
    this.pages = pages;
    this.limits = limits;
  }

  /** With some that have expired, since a table goes only as a whole. */
  long size() {
    return movedIds + (open == null ? 0 : open.size());
  }

  public long heldBytes() {
    return groups.stream()
            .mapToLong(group -> (long) Long.BYTES * group.filter.words().capacity())
            .sum()
        + (open == null ? 0 : open.heldBytes());
  }

  /** Numbers must come in rising order. */
  public void add(long hash, long seq) {
    if (open != null && !open.hasRoomFor(seq, limits.tableSlots())) {
      move(open);
    }
    if (open == null) {
      open = new IdTable(seq, Math.min(lastSize, limits.tableSlots() / 2));
    }
    open.add(limits.cut(hash), seq);
  }

  /**
   * Offers the numbers that may have this hash, until one passes. It may leave out those before
   * {@code fromSeq}.
   */
  public boolean anyMatch(long wholeHash, long fromSeq, LongPredicate test) {
    long hash = limits.cut(wholeHash);
    if (open != null && open.anyMatch(hash, test)) {
      return true;
    } else if (open != null && open.firstSeq <= fromSeq) {
      return false;
    }
    long top = IdTable.topOf(hash);

    for (int i = groups.size() - 1; i >= 0; i--) {
      Group group = groups.get(i);
      if (group.filter.mayHave(top)) {
        for (IdTable table : group.tables) {
          if (table.lastSeq() >= fromSeq && table.anyMatch(hash, test, pages)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Afterwards it reads nothing that was put on the pages before this event was added. */
  public void forgetBefore(long seq) {
    if (open != null && open.firstSeq < seq) {
      move(open);
    }
    while (!groups.isEmpty()) {
      List<IdTable> oldest = groups.get(0).tables;
      if (oldest.get(0).lastSeq() >= seq) {
        return;
      }
      movedIds -= oldest.remove(0).size();
      if (oldest.isEmpty()) {
        groups.remove(0);
      }
    }
  }

  private void move(IdTable table) {
    if (groups.isEmpty() || groups.get(groups.size() - 1).room < table.size()) {
      long tables = Math.min(movedIds / GROUPS, LARGEST_GROUP) / table.size();
      groups.add(new Group((int) (tables + 1) * table.size()));
    }
    Group group = groups.get(groups.size() - 1);
    table.moveTo(pages, group.filter::add);
    group.tables.add(table);
    group.room -= table.size();
    movedIds += table.size();
    lastSize = table.size();
    open = null;
  }
}

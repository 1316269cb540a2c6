package dev.insitu.site.list;

import dev.insitu.site.archive.SortedStore;
import dev.insitu.site.store.PagedLog;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.Set;

/**
 * Where a member's lists lie. Nothing on its heap grows with their entries: whole lists are on the
 * pages, edits and expiries in the store, and large indexes in memory outside the heap.
 */
final class ListSpace {
  private static final int MOST_HEAP_BYTES = 32 << 10;

  final PagedLog pages;
  final SortedStore store;

  /** Those that have rows in the store. */
  private final Set<EntryTable> tables = new HashSet<>();

  private long lastTable;

  ListSpace(PagedLog pages, SortedStore store) {
    this.pages = pages;
    this.store = store;
  }

  /** Zeroed memory. */
  ByteBuffer allocate(int bytes) {
    return (bytes <= MOST_HEAP_BYTES ? ByteBuffer.allocate(bytes) : pages.allocate(bytes))
        .order(ByteOrder.nativeOrder());
  }

  static long heapBytesOf(ByteBuffer allocated) {
    return allocated.isDirect() ? 0 : allocated.capacity();
  }

  /** Gives a table its own range of keys in the store. */
  long enter(EntryTable table) {
    tables.add(table);
    return ++lastTable;
  }

  /** Frees the rows of all other tables, and the pages before a position. */
  void keepOnly(Set<EntryTable> needed, long firstPosition) {
    tables.stream().filter(table -> !needed.contains(table)).forEach(EntryTable::drop);
    tables.retainAll(needed);
    pages.discardBefore(firstPosition);
  }

  long heldBytes() {
    return pages.heldBytes() + tables.stream().mapToLong(EntryTable::heldBytes).sum();
  }
}

package dev.insitu.site.store;

/**
 * Where a member keeps the bulk of its events and indexes: pages that never change, numbered from 0
 * without a gap. They need not outlive the process, since the log can rebuild them.
 */
public interface Pages {
  int PAGE_BYTES = 1 << 16;

  /** Takes the next page, and its array. */
  void add(byte[] page);

  void read(long page, int offset, byte[] target, int targetOffset, int length);

  void discardBefore(long page);

  /** How much of the heap they take. */
  long heldBytes();
}

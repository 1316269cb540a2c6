package dev.insitu.site.store;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** Pages that stay in memory. */
public final class HeapPages implements Pages {
  private final Long2ObjectMap<byte[]> pages = new Long2ObjectOpenHashMap<>();
  private long first;

  /** The number of the oldest page that is held. */
  public long first() {
    return first;
  }

  public byte[] get(long page) {
    return pages.get(page);
  }

  @Override
  public void add(byte[] page) {
    pages.put(first + pages.size(), page);
  }

  @Override
  public void read(long page, int offset, byte[] target, int targetOffset, int length) {
    System.arraycopy(get(page), offset, target, targetOffset, length);
  }

  @Override
  public void discardBefore(long page) {
    while (first < page) {
      pages.remove(first++);
    }
  }

  @Override
  public long heldBytes() {
    return (long) pages.size() * PAGE_BYTES;
  }
}

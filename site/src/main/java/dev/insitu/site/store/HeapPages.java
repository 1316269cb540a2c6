package dev.insitu.site.store;

import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Pages that stay in memory. */
public final class HeapPages implements Pages {
  private static final int MOST_SPARE = 32;

  /**
   * A page lives long enough to be copied by the collector many times, so its array is used again.
   */
  private final ArrayDeque<byte[]> spare = new ArrayDeque<>(0);

  /** A ring, whose length is a power of 2. */
  private byte[] @Nullable [] pages = new byte[1][];

  private long first;
  private long end;

  /** The number of the oldest page that is held. */
  public long first() {
    return first;
  }

  public byte[] get(long page) {
    Objects.checkIndex(page - first, end - first);
    return Objects.requireNonNull(pages[(int) page & (pages.length - 1)]);
  }

  @Override
  public void add(byte[] page) {
    if (end - first == pages.length) {
      byte[][] wider = new byte[2 * pages.length][];
      for (long held = first; held < end; held++) {
        wider[(int) held & (wider.length - 1)] = get(held);
      }
      pages = wider;
    }
    byte[] copy = spare.isEmpty() ? new byte[PAGE_BYTES] : spare.pop();
    System.arraycopy(page, 0, copy, 0, PAGE_BYTES);
    pages[(int) end++ & (pages.length - 1)] = copy;
  }

  @Override
  public void read(long page, int offset, byte[] target, int targetOffset, int length) {
    System.arraycopy(get(page), offset, target, targetOffset, length);
  }

  @Override
  public int touch(long page, int offset) {
    return page < first || page >= end ? 0 : get(page)[offset];
  }

  @Override
  public void discardBefore(long page) {
    while (first < page) {
      pages[(int) first++ & (pages.length - 1)] = null;
    }
  }

  /** The same for pages whose arrays nobody is reading. */
  public void recycleBefore(long page) {
    for (long old = first; old < page && spare.size() < MOST_SPARE; old++) {
      spare.push(get(old));
    }
    discardBefore(page);
  }

  @Override
  public long heldBytes() {
    return (end - first) * PAGE_BYTES;
  }
}

package dev.insitu.site.store;

import static dev.insitu.site.store.Pages.PAGE_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Bytes that are added at one end, read anywhere, and discarded at the other, on {@link Pages}. */
public sealed class PagedLog permits SharedPagedLog {
  private final Pages pages;

  /** The page that is being filled. The first starts empty, as a simulation has many idle sites. */
  private byte[] open = {};

  private long end;
  private long keptFrom = Long.MAX_VALUE;

  public PagedLog(Pages pages) {
    this.pages = pages;
  }

  public long end() {
    return end;
  }

  public long heldBytes() {
    return pages.heldBytes() + open.length;
  }

  /** Returns the position of the first byte. */
  public long append(byte[] bytes) {
    return append(bytes, 0, bytes.length);
  }

  /** The same for a range of them. */
  public long append(byte[] bytes, int from, int until) {
    for (int done = from; done < until; ) {
      int offset = (int) (end % PAGE_BYTES);
      int length = Math.min(until - done, PAGE_BYTES - offset);
      if (offset + length > open.length) {
        open = Arrays.copyOf(open, Math.min(PAGE_BYTES, 2 * (offset + length)));
      }
      System.arraycopy(bytes, done, open, offset, length);
      done += length;
      end += length;
      if (offset + length == PAGE_BYTES) {
        pages.add(open);
      }
    }
    return end - (until - from);
  }

  public byte[] read(long position, int count) {
    byte[] bytes = new byte[count];
    read(position, bytes, count);
    return bytes;
  }

  /** Fills the start of an array. */
  void read(long position, byte[] bytes, int count) {
    for (int done = 0; done < count; ) {
      long page = (position + done) / PAGE_BYTES;
      int offset = (int) ((position + done) % PAGE_BYTES);
      int length = Math.min(count - done, PAGE_BYTES - offset);
      if (page == end / PAGE_BYTES) {
        System.arraycopy(open, offset, bytes, done, length);
      } else {
        pages.read(page, offset, bytes, done, length);
      }
      done += length;
    }
  }

  /** See {@link Pages#allocate}. */
  public ByteBuffer allocate(int bytes) {
    return pages.allocate(bytes);
  }

  /** See {@link Pages#touch}. */
  int touch(long position) {
    return pages.touch(position / PAGE_BYTES, (int) (position % PAGE_BYTES));
  }

  /** Nothing from this position on is discarded, until another is given. */
  public void keepFrom(long position) {
    keptFrom = position;
  }

  public void discardBefore(long position) {
    pages.discardBefore(Math.min(position, keptFrom) / PAGE_BYTES);
  }
}

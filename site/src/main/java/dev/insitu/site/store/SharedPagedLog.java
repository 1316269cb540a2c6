package dev.insitu.site.store;

/** One that other threads may read too. Each call holds its lock for one small copy. */
public final class SharedPagedLog extends PagedLog {
  /** The reader has come too late for these bytes. */
  public static final class Discarded extends RuntimeException {
    public Discarded() {
      super("these bytes have been discarded", null, false, false);
    }
  }

  private long firstPage;

  public SharedPagedLog(Pages pages) {
    super(pages);
  }

  @Override
  public synchronized long append(byte[] bytes, int from, int until) {
    return super.append(bytes, from, until);
  }

  @Override
  synchronized void read(long position, byte[] bytes, int count) {
    if (position / Pages.PAGE_BYTES < firstPage) {
      throw new Discarded();
    }
    super.read(position, bytes, count);
  }

  @Override
  public synchronized void discardBefore(long position) {
    firstPage = Math.max(firstPage, position / Pages.PAGE_BYTES);
    super.discardBefore(position);
  }
}

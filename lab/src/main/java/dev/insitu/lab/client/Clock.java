package dev.insitu.lab.client;

/** The observer's clock: the wall clock as it was at the start, moving steadily from there. */
public final class Clock {
  private static final long ORIGIN_MS = System.currentTimeMillis();
  private static final long ORIGIN_NS = System.nanoTime();

  private Clock() {}

  public static long nowMs() {
    return ORIGIN_MS + (System.nanoTime() - ORIGIN_NS) / 1_000_000;
  }

  public static void sleepUntil(long timeMs) throws InterruptedException {
    Thread.sleep(Math.max(0, timeMs - nowMs()));
  }
}

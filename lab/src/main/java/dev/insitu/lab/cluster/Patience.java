package dev.insitu.lab.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;

/** Waits for something that another process does. */
public final class Patience {
  private static final int LONGEST_PAUSE_MS = 100;

  public interface Condition {
    boolean holds() throws IOException;
  }

  private Patience() {}

  /** Returns whether the condition came to hold in time. */
  public static boolean await(long limitMs, Condition condition) throws IOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(limitMs);
    for (int pauseMs = 1; !condition.holds(); pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      try {
        Thread.sleep(pauseMs);
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted");
      }
    }
    return true;
  }
}

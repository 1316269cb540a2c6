package dev.insitu.replication;

import java.util.concurrent.TimeUnit;

/** A clock that starts at 0 and that no change to the machine's time can step. */
public final class Uptime {
  private final long startNanos = System.nanoTime();

  public long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}

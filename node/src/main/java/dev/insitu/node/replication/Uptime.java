package dev.insitu.node.replication;

import java.util.concurrent.TimeUnit;

/** A clock that starts at 0 and that no change to the machine's time can step. */
final class Uptime {
  private final long startNanos = System.nanoTime();

  long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}

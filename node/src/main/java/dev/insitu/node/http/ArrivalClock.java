package dev.insitu.node.http;

import java.util.function.LongSupplier;

/**
 * Tells when a request arrived, and whether that can be believed. While this process is stopped or
 * starved, requests wait in the kernel, and seem to arrive only once it runs again. Regular ticks
 * on the server's thread show when that may have happened.
 */
public final class ArrivalClock {
  static final long TICK_MS = 50;

  /** A longer time between two ticks is a pause. */
  private static final long PAUSE_MS = 150;

  /**
   * To accept and read all that waited takes longer after a longer pause: half of it is allowed.
   */
  private static final long SHORTEST_AFTERMATH_MS = 250;

  private static final long LONGEST_AFTERMATH_MS = 3_000;

  /** A reading of the steady clock, and whether it was taken as soon as the request came. */
  public record Arrival(long steadyMs, boolean prompt) {}

  private final LongSupplier steadyMs;
  private long tickedMs;
  private long doubtedUntilMs;

  ArrivalClock(LongSupplier steadyMs) {
    this.steadyMs = steadyMs;
    this.tickedMs = steadyMs.getAsLong();
    this.doubtedUntilMs = tickedMs;
  }

  void tick() {
    long nowMs = steadyMs.getAsLong();
    if (nowMs - tickedMs > PAUSE_MS) {
      long aftermathMs =
          Math.max(SHORTEST_AFTERMATH_MS, Math.min(LONGEST_AFTERMATH_MS, (nowMs - tickedMs) / 2));
      doubtedUntilMs = Math.max(doubtedUntilMs, nowMs + aftermathMs);
    }
    tickedMs = nowMs;
  }

  Arrival read() {
    long nowMs = steadyMs.getAsLong();
    return new Arrival(nowMs, nowMs - tickedMs <= PAUSE_MS && nowMs >= doubtedUntilMs);
  }
}

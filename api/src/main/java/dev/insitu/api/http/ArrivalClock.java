package dev.insitu.api.http;

import dev.insitu.ingest.SenderClocks;
import dev.insitu.protocol.clock.Time;
import java.util.function.LongSupplier;

/**
 * Tells when a request arrived, and whether that can be believed. While this process is stopped or
 * starved, requests wait in the kernel, and seem to arrive only once it runs again. Regular ticks
 * on the server's thread show when that may have happened.
 */
public final class ArrivalClock {
  static final long TICK_MS = 50;

  /**
   * A reading of the monotonic clock, and whether it was taken as soon as the request came.
   *
   * @param pause the longest of the last minute, whose requests may still be waiting
   * @param earliestMs the reading before which the request can't have come
   */
  public record Arrival(
      long monotonicMs, boolean prompt, SenderClocks.Pause pause, long earliestMs) {}

  private final LongSupplier monotonicMs;
  private long tickedMs;
  private long doubtedFromMs;
  private long doubtedUntilMs;
  private SenderClocks.Pause pause = SenderClocks.Pause.NONE;

  ArrivalClock(LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
    this.tickedMs = monotonicMs.getAsLong();
    this.doubtedUntilMs = tickedMs;
  }

  void tick() {
    long nowMs = monotonicMs.getAsLong();
    if (isPause(nowMs)) {
      // Reading all that waited takes longer after a longer pause, but senders can't wait for ever.
      long aftermathMs = Math.min(nowMs - tickedMs, SenderClocks.TRUSTED_MS);
      doubtedFromMs = tickedMs < doubtedUntilMs ? doubtedFromMs : tickedMs;
      doubtedUntilMs = Math.max(doubtedUntilMs, nowMs + aftermathMs);
      if (!pause.isRecent(nowMs) || nowMs - tickedMs > pause.untilMs() - pause.fromMs()) {
        pause = new SenderClocks.Pause(tickedMs, nowMs);
      }
    }
    tickedMs = nowMs;
  }

  /**
   * A shorter delay keeps a sample within the tolerance, even on top of the delay that is usual.
   */
  private boolean isPause(long nowMs) {
    return nowMs - tickedMs > Time.CLOCK_TOLERANCE_MS - SenderClocks.AGREEMENT_MS;
  }

  Arrival read() {
    long nowMs = monotonicMs.getAsLong();
    boolean prompt = !isPause(nowMs) && nowMs >= doubtedUntilMs;
    long heldFromMs = tickedMs < doubtedUntilMs ? doubtedFromMs : tickedMs;
    return new Arrival(nowMs, prompt, pause, prompt ? nowMs : heldFromMs);
  }
}

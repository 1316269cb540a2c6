package dev.insitu.host.clock;

import dev.insitu.protocol.clock.Time;
import java.util.function.LongSupplier;

/**
 * Sees the wall clock step ahead of the monotonic clock. Either it was set, or the machine was
 * frozen and its monotonic clock stood still. So a step is a reason to ask for the time, no more.
 */
public final class WallClockSteps {
  private final LongSupplier wallMs;
  private final LongSupplier monotonicMs;
  private volatile long usualMs;

  public WallClockSteps(LongSupplier wallMs, LongSupplier monotonicMs) {
    this.wallMs = wallMs;
    this.monotonicMs = monotonicMs;
    this.usualMs = mostMs();
  }

  /** Whether there was a step that no poll has dealt with. Any thread may ask. */
  public boolean isAhead() {
    return leastMs() > usualMs + Time.CLOCK_TOLERANCE_MS;
  }

  public void poll(Runnable onStep) {
    long differenceMs = mostMs();
    if (isAhead()) {
      onStep.run();
    }
    usualMs = differenceMs;
  }

  // The clocks are read in such orders that a delay between the readings never looks like a step.

  private long leastMs() {
    return wallMs.getAsLong() - monotonicMs.getAsLong();
  }

  private long mostMs() {
    return -monotonicMs.getAsLong() + wallMs.getAsLong();
  }
}

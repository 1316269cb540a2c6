package dev.insitu.node.ingest;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how far each sender's clock is from this node's. Not safe for concurrent use.
 *
 * <p>A request gives one <em>sample</em>: its arrival by this node's clock, less its {@code
 * Sent-At}. That is the true shift plus a delay, which is never negative. So a lower sample is
 * believed at once. A higher one is either a delayed request or a clock that was set back, and only
 * later requests can tell which.
 */
public final class SenderClocks {
  /** A sample at most this far above the estimate confirms it. */
  private static final long AGREEMENT_MS = 100;

  /**
   * An estimate this far below a sample is within the promise, whether that is a delay or a step.
   */
  private static final long HARMLESS_MS = 240;

  /** A smaller gain is ignored, since each change of shift can reorder neighbouring events. */
  private static final long LEAST_GAIN_MS = 20;

  /** How long after its last confirmation an estimate outweighs all higher samples. */
  private static final long TRUSTED_MS = 4000;

  /** How long higher samples must persist to be believed. A burst of held-up ones doesn't. */
  private static final long PROBATION_MS = 400;

  private final Map<String, Estimate> estimates;

  /** Keeps so many sources, and forgets the one that has been silent longest to admit another. */
  public SenderClocks(int maxSources) {
    estimates =
        new LinkedHashMap<>(16, 0.75f, true) {
          @Override
          protected boolean removeEldestEntry(Map.Entry<String, Estimate> eldest) {
            return size() > maxSources;
          }
        };
  }

  /**
   * What to add to the times in a request, or nothing if that can't be known until the sender has
   * tried again.
   *
   * @param prompt false if this process may have left the request waiting before it read the clock
   */
  public OptionalLong shiftMs(String source, long sentAtMs, long arrivedMs, boolean prompt) {
    long sampleMs = arrivedMs - sentAtMs;
    Estimate estimate = estimates.get(source);
    if (estimate == null) {
      if (!prompt) {
        return OptionalLong.empty();
      }
      estimate = new Estimate(sampleMs, arrivedMs);
      estimates.put(source, estimate);
    }
    if (!estimate.absorb(sampleMs, arrivedMs) && prompt) {
      estimate.challenge(sampleMs, sentAtMs, arrivedMs);
    }
    boolean nearEnough = prompt && sampleMs <= estimate.shiftMs + HARMLESS_MS;
    estimate.doubted |= !estimate.isTrusted(arrivedMs) && !nearEnough;
    return estimate.doubted ? OptionalLong.empty() : OptionalLong.of(estimate.shiftMs);
  }

  /** A higher shift that the samples since the last confirmation suggest. */
  private record Rival(long shiftMs, long sentAtMs, long sinceMs, long lastMs, boolean seconded) {}

  private static final class Estimate {
    private long shiftMs;
    private long confirmedMs;
    private @Nullable Rival rival;

    /** Whether a request was refused since the last confirmation. All are, until the next. */
    private boolean doubted;

    Estimate(long shiftMs, long nowMs) {
      this.shiftMs = shiftMs;
      this.confirmedMs = nowMs;
    }

    boolean isTrusted(long nowMs) {
      return nowMs - confirmedMs < TRUSTED_MS;
    }

    /** Takes in a sample that confirms or lowers the estimate, and tells whether it was one. */
    boolean absorb(long sampleMs, long nowMs) {
      if (sampleMs > shiftMs + AGREEMENT_MS) {
        return false;
      }
      confirm(sampleMs < shiftMs - LEAST_GAIN_MS ? sampleMs : shiftMs, nowMs);
      return true;
    }

    /**
     * Takes in a sample above the estimate. It becomes the rival, or seconds the rival that it
     * agrees with. The rival wins once it has outlasted its probation and the estimate has gone
     * stale.
     */
    void challenge(long sampleMs, long sentAtMs, long nowMs) {
      // A sender that retries with its old Sent-At never agrees with itself, so a retry may end the
      // probation too. But it does not second the rival: around a step of the clock, two different
      // requests can bear the same time.
      boolean retried = rival != null && rival.sentAtMs == sentAtMs;
      if (rival != null && Math.abs(sampleMs - rival.shiftMs) <= AGREEMENT_MS) {
        rival =
            new Rival(
                Math.min(rival.shiftMs, sampleMs), rival.sentAtMs, rival.sinceMs, nowMs, true);
      } else if (rival == null || (!rival.seconded && !retried) || sampleMs < rival.shiftMs) {
        rival = new Rival(sampleMs, sentAtMs, nowMs, nowMs, false);
      }
      if (!isTrusted(nowMs)
          && (rival.seconded || retried)
          && nowMs - rival.sinceMs >= PROBATION_MS) {
        // The clock may have been set back since, so trust runs from the last sample that agreed.
        confirm(rival.shiftMs, retried ? nowMs : rival.lastMs);
      }
    }

    private void confirm(long confirmedShiftMs, long nowMs) {
      shiftMs = confirmedShiftMs;
      confirmedMs = nowMs;
      rival = null;
      doubted = false;
    }
  }
}

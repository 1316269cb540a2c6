package dev.insitu.ingest;

import dev.insitu.protocol.clock.Time;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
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
  /** Lower than any sample, so that the first becomes a rival and must be seconded. */
  private static final long UNKNOWN = Long.MIN_VALUE / 2;

  /** A sample at most this far above the estimate confirms it. */
  public static final long AGREEMENT_MS = 100;

  /**
   * How long after its last confirmation an estimate outweighs all higher samples. With the
   * probation that follows, a step is followed within the 5 s that senders are promised.
   */
  public static final long TRUSTED_MS = 4000;

  /** Whether a sample this far above it shows a delay or a step, a shift is within the promise. */
  private static final long NEAR_MS = Time.CLOCK_TOLERANCE_MS - Time.CLOCK_NOISE_MS;

  /** How long higher samples must persist to be believed. A burst of held-up ones doesn't. */
  private static final long PROBATION_MS = 400;

  private static final int MOST_DISSENT = 4;

  /** A span in which this process did not run, so that requests waited for it. */
  public record Pause(long fromMs, long untilMs) {
    public static final Pause NONE = new Pause(Time.MIN_TIME, Time.MIN_TIME);

    /** No client waits longer than this for a request to be read. */
    private static final long LONGEST_BACKLOG_MS = 60_000;

    /** A shorter pause leaves no backlog that outlasts the doubt about all arrivals after it. */
    private static final long LONG_MS = 1000;

    boolean heldUp(long leftMs) {
      return untilMs - fromMs >= LONG_MS && leftMs >= fromMs - AGREEMENT_MS && leftMs <= untilMs;
    }

    public boolean isRecent(long nowMs) {
      return nowMs - untilMs < LONGEST_BACKLOG_MS;
    }
  }

  private final Map<String, Estimate> estimates;
  private final BooleanSupplier restarted;

  /** When this member first corrected a batch, which showed that it reads requests promptly. */
  private long provenMs = Long.MAX_VALUE;

  /** Until then, requests may have waited behind those of a pause. */
  private long backlogUntilMs = Time.MIN_TIME;

  private long backlogDelayMs;

  /**
   * Keeps so many sources, and forgets the one that has been silent longest to admit another.
   *
   * @param restarted whether the site had senders before this member started. They are then owed
   *     right times at once, although this member has forgotten them and its cold code delays their
   *     first requests. So until it has served for a while, one sample is not enough.
   */
  public SenderClocks(int maxSources, BooleanSupplier restarted) {
    this.restarted = restarted;
    estimates =
        new LinkedHashMap<>(16, 0.75f, true) {
          @Override
          protected boolean removeEldestEntry(Map.Entry<String, Estimate> eldest) {
            return size() > maxSources;
          }
        };
  }

  /**
   * Takes the shift that the site last used for a source, unless this member has fresh knowledge of
   * its own. That outweighs one delayed request, but is not trusted: the members would otherwise
   * keep an old shift alive among them.
   */
  public void adopt(String source, long shiftMs, long nowMs) {
    Estimate estimate = estimates.get(source);
    if (estimate == null) {
      estimates.put(source, new Estimate(shiftMs, UNKNOWN));
    } else if (!estimate.isTrusted(nowMs) && Math.abs(shiftMs - estimate.shiftMs) > AGREEMENT_MS) {
      estimate.shiftMs = shiftMs;
    }
  }

  /**
   * Whether this request may have waited in the backlog of a pause. That is still being read while
   * requests come that were sent during the pause, and then for as long as their delays shrink.
   */
  public boolean isInBacklog(String source, long sentAtMs, long arrivedMs, Pause pause) {
    Estimate estimate = estimates.get(source);
    if (estimate != null && pause.isRecent(arrivedMs)) {
      long delayMs = arrivedMs - sentAtMs - estimate.shiftMs;
      boolean shrinks = arrivedMs < backlogUntilMs && delayMs < backlogDelayMs - AGREEMENT_MS;
      if (delayMs > AGREEMENT_MS && (shrinks || pause.heldUp(arrivedMs - delayMs))) {
        backlogDelayMs = delayMs;
        backlogUntilMs =
            arrivedMs + Math.min(TRUSTED_MS, Math.max(delayMs, arrivedMs - pause.untilMs()));
      }
    }
    return arrivedMs < backlogUntilMs;
  }

  /** What {@link #shiftMs} would answer. This learns nothing from the request. */
  public OptionalLong previewShiftMs(String source, long sentAtMs, long arrivedMs, boolean prompt) {
    Estimate known = estimates.get(source);
    if (known == null && !prompt) {
      return OptionalLong.empty();
    }
    Estimate trial = known == null ? firstEstimate(sentAtMs, arrivedMs) : known.copy();
    return trial.shiftFor(sentAtMs, arrivedMs, prompt);
  }

  /**
   * What to add to the times in a request, or nothing if that can't be known until the sender has
   * tried again.
   *
   * @param prompt false if this process may have left the request waiting before it read the clock
   */
  public OptionalLong shiftMs(String source, long sentAtMs, long arrivedMs, boolean prompt) {
    if (!prompt && !estimates.containsKey(source)) {
      return OptionalLong.empty();
    }
    OptionalLong shiftMs =
        estimates
            .computeIfAbsent(source, unused -> firstEstimate(sentAtMs, arrivedMs))
            .shiftFor(sentAtMs, arrivedMs, prompt);
    if (shiftMs.isPresent()) {
      provenMs = Math.min(provenMs, arrivedMs);
    }
    return shiftMs;
  }

  private Estimate firstEstimate(long sentAtMs, long arrivedMs) {
    boolean cold = restarted.getAsBoolean() && arrivedMs - TRUSTED_MS < provenMs;
    return cold ? new Estimate(UNKNOWN, UNKNOWN) : new Estimate(arrivedMs - sentAtMs, arrivedMs);
  }

  /** A higher shift that the samples since the last confirmation suggest. */
  private record Rival(long shiftMs, long sentAtMs, long sinceMs, long lastMs, boolean seconded) {}

  private static final class Estimate {
    private long shiftMs;
    private long confirmedMs;
    private @Nullable Rival rival;

    /** How many samples in a row have been far above the rival. */
    private int dissent;

    /** Whether a request was refused since the last confirmation. All are, until the next. */
    private boolean doubted;

    Estimate(long shiftMs, long nowMs) {
      this.shiftMs = shiftMs;
      this.confirmedMs = nowMs;
    }

    Estimate copy() {
      Estimate copy = new Estimate(shiftMs, confirmedMs);
      copy.rival = rival;
      copy.dissent = dissent;
      copy.doubted = doubted;
      return copy;
    }

    OptionalLong shiftFor(long sentAtMs, long arrivedMs, boolean prompt) {
      long sampleMs = arrivedMs - sentAtMs;
      if (!absorb(sampleMs, arrivedMs) && prompt) {
        challenge(sampleMs, sentAtMs, arrivedMs);
      }
      boolean nearEnough = prompt && sampleMs <= shiftMs + NEAR_MS;
      doubted |= !isTrusted(arrivedMs) && !nearEnough;
      return doubted ? OptionalLong.empty() : OptionalLong.of(shiftMs);
    }

    boolean isTrusted(long nowMs) {
      return nowMs - confirmedMs < TRUSTED_MS;
    }

    /** Takes in a sample that confirms or lowers the estimate, and tells whether it was one. */
    boolean absorb(long sampleMs, long nowMs) {
      if (sampleMs > shiftMs + AGREEMENT_MS) {
        return false;
      }
      confirm(sampleMs < shiftMs - Time.CLOCK_NOISE_MS ? sampleMs : shiftMs, nowMs);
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
      } else if (rival.seconded && shiftMs != UNKNOWN && sampleMs <= rival.shiftMs + NEAR_MS) {
        rival = new Rival(rival.shiftMs, rival.sentAtMs, rival.sinceMs, nowMs, true);
      }
      dissent = sampleMs > rival.shiftMs + NEAR_MS ? dissent + 1 : 0;

      // With no estimate to fall back on, the samples that agree must span the whole probation.
      long testedMs = shiftMs == UNKNOWN && !retried ? rival.lastMs : nowMs;
      if (!isTrusted(nowMs)
          && (rival.seconded || retried)
          && testedMs - rival.sinceMs >= PROBATION_MS) {
        // The clock may have been set back since, so trust runs from the last sample that agreed.
        // If many have not since, those that did may have been held up from before a larger step.
        long agreedMs = dissent > MOST_DISSENT ? nowMs - TRUSTED_MS : rival.lastMs;
        confirm(rival.shiftMs, retried ? nowMs : agreedMs);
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

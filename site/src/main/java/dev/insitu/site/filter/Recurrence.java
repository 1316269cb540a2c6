package dev.insitu.site.filter;

import dev.insitu.protocol.clock.Time;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.LaneEvents;
import dev.insitu.site.store.SavedEvent;
import java.util.LongSummaryStatistics;

/**
 * Tells from a lane's latest events whether its keys come often enough for a claim on each to pay.
 * If not, a new rule takes even the smallest allowance. A busy site knows within seconds.
 *
 * <p>journal/keys-that-are-seldom-seen.md has the figures.
 */
final class Recurrence {
  enum Finding {
    /** There is nothing new to say. */
    NONE,
    OFTEN,
    SELDOM_SO_FAR,
    SELDOM
  }

  /** It goes by the events of so long, and has then made up its mind. */
  private static final long TRIAL_MS = 120_000;

  /** Keys come often if in the end this share of the events are not their key's first. */
  private static final double REPEATS = 2.0 / 3;

  /** By this age, half of that share is expected. */
  private static final long HALF_MS = 12_500;

  /** An early finding needs a lead of so many standard errors. */
  private static final double SURE = 3;

  private static final int MOST_SAMPLED = 1_024;
  private static final int MOST_COUNTED = 16;

  /** A site that has hardly any events should not be asked about every key. */
  private static final int FEWEST = 3;

  /** Fewer events are cheap to claim, whatever their keys. */
  private static final int FEW = 8;

  /** A busy site takes no allowance for so long, as it may have to claim all its keys after all. */
  private static final long HESITATION_MS = 3_000;

  private static final long BUSY_GAP_MS = 30;

  /** Times may be whole seconds, and a few busy keys make most repeats within one. */
  private static final long LEAST_SPAN_MS = 1_500;

  private long sinceMs = Time.MAX_TIME;
  private long nextAgeMs;

  /** It reads the events only each time that their span has grown by half. */
  Finding judge(SiteState state, LaneCache cache) {
    long nowMs = state.closedMs();
    long untilSeq = state.closedSeq();
    LaneEvents store = cache.store();
    long fromSeq = Math.max(store.firstSeq(), store.firstSavedAfter(nowMs - TRIAL_MS));
    if (untilSeq - fromSeq < FEWEST) {
      return Finding.NONE;
    } else if (sinceMs == Time.MAX_TIME) {
      sinceMs = fromSeq > store.firstSeq() ? nowMs - TRIAL_MS : store.savedFromMs(fromSeq);
    }
    long ageMs = Math.max(0, nowMs - sinceMs);
    if (ageMs < nextAgeMs) {
      return Finding.NONE;
    }
    nextAgeMs = Math.min(ageMs * 3 / 2, TRIAL_MS);

    int sampled = 0;
    double repeats = 0;
    LongSummaryStatistics timesMs = new LongSummaryStatistics();
    for (long seq = fromSeq; seq < untilSeq; seq += 1 + (untilSeq - fromSeq) / MOST_SAMPLED) {
      long events = eventsOfItsKey(cache, seq, fromSeq);
      if (events > 0) {
        sampled++;
        repeats += 1 - 1.0 / events;
        timesMs.accept(store.timeOf(seq));
      }
    }
    if (ageMs >= TRIAL_MS) {
      return sampled < FEW || repeats > REPEATS * sampled ? Finding.OFTEN : Finding.SELDOM;
    }
    // While senders are held up, the events span less than the time that has passed.
    return sampled == 0
        ? Finding.NONE
        : early(sampled, repeats, Math.min(ageMs, timesMs.getMax() - timesMs.getMin()));
  }

  private static Finding early(int sampled, double repeats, long spanMs) {
    double share = REPEATS * spanMs / (spanMs + HALF_MS);
    double lead = repeats - share * sampled;
    // An event stands for a part of its key, which halves the variance of a count.
    double error = Math.sqrt(sampled * share * (1 - share) / 2);
    if (sampled >= FEW && spanMs >= LEAST_SPAN_MS && lead > SURE * error + 1
        || repeats > REPEATS * (sampled + FEW)) {
      return Finding.OFTEN;
    }
    boolean isBusy = spanMs < sampled * BUSY_GAP_MS;
    return isBusy && (spanMs < HESITATION_MS || lead > -error)
        ? Finding.NONE
        : Finding.SELDOM_SO_FAR;
  }

  /** It is 0 if the lane has no such event. */
  private static long eventsOfItsKey(LaneCache cache, long seq, long fromSeq) {
    SavedEvent saved = cache.store().get(seq);
    if (saved == null || !cache.lane().hasKey(saved.event())) {
      return 0;
    }
    String key = cache.lane().keyOf(saved.event());
    return cache.index().before(key, fromSeq, cache.index().resumeSeq(), MOST_COUNTED).size();
  }
}

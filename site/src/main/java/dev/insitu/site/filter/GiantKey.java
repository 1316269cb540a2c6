package dev.insitu.site.filter;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.Cost;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.pull.PacedAnswers;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * What a site does for a key whose events would take too long to weigh again, as all other keys
 * would wait for that. It never adds them up. A new event that is not plainly under the ceiling is
 * pushed, or left for a pull if the key floods. A pull is answered with the events themselves, in
 * the slices of {@link PacedAnswers}.
 */
public final class GiantKey {
  /** The most that weighing one key may take: about 30,000 events under an ordinary rule. */
  private static final long MOST_UNITS = 40 * WorkBudget.UNITS_PER_MILLISECOND;

  /** Fewer events than this are within that under any rule. */
  private static final long FEW_EVENTS = MOST_UNITS / Cost.MOST_UNITS_AN_EVENT;

  /** So many are beyond it under any rule. */
  public static final int TOO_MANY_EVENTS = (int) (MOST_UNITS / WorkSlice.READ_UNITS) + 1;

  /** Nor may one key's events take more than this, by {@code EventStore#bytesOf}. */
  private static final int MOST_BYTES = 2 << 20;

  private GiantKey() {}

  /** Whether the key is giant to this rule, in the windows that end from this instant on. */
  public static boolean is(LaneCache cache, RuleState rule, String key, long firstEndMs) {
    LongList seqs = cache.index().newest(key, firstEndMs - rule.rule.withinMs(), TOO_MANY_EVENTS);
    SavedEvent sample = sample(cache, seqs);
    return sample != null && isTooMuch(seqs.size(), rule, sample) || areTooLarge(cache, seqs);
  }

  /** Whether these events are too large to read at once, under any rule. */
  public static boolean areTooLarge(LaneCache cache, LongList seqs) {
    return cache.store().exceed(seqs, MOST_BYTES);
  }

  /** An event to tell the cost of these by, unless they are too few to matter. */
  public static @Nullable SavedEvent sample(LaneCache cache, LongList seqs) {
    return seqs.size() <= FEW_EVENTS ? null : cache.read(seqs.getLong(seqs.size() / 2));
  }

  public static boolean isTooMuch(int events, RuleState rule, SavedEvent sample) {
    return events * (WorkSlice.READ_UNITS + rule.rule.units(sample.event())) > MOST_UNITS;
  }

  /**
   * Pushes a slice, and promises its span. That promise ends all later claims, so those that later
   * events rely on are taken again.
   */
  static void answer(LaneCache cache, RuleFilter rule, KeyFilter filter, PacedAnswers.Slice slice) {
    int lane = slice.pull().lane();
    String key = slice.pull().key();
    long fromMs = slice.fromMs();
    long untilMs = slice.untilMs();
    slice.events().forEach(saved -> filter.pushes().addUncharged(rule, saved, true));
    filter.pushes().markPulled(rule.rule());
    if (untilMs <= fromMs) {
      filter.say(new Statement.Limit(lane, key, rule.id(), fromMs, fromMs, WeightLevel.UNLIMITED));
      return;
    }
    if (slice.pull().untilMs() <= untilMs
        && fromMs <= slice.pull().fromMs()
        && !is(cache, rule.state(), key, fromMs)) {
      filter.pushes().exhibit(rule.rule(), fromMs, untilMs);
    }

    Steps before = filter.terms().of(rule.id()).ceiling(Steps.NONE);
    filter.say(new Statement.Limit(lane, key, rule.id(), fromMs, untilMs, WeightLevel.NONE));
    long lastMs = cache.index().newestMs();
    int claimed = WeightLevel.NONE;
    for (int step = before.stepAt(untilMs);
        step < before.size() && Math.max(untilMs, before.start(step)) <= lastMs;
        step++) {
      long startMs = Math.max(untilMs, before.start(step));
      if (before.level(step) == WeightLevel.UNLIMITED) {
        long endMs = Math.min(before.end(step), Time.ceil(lastMs + 1));
        filter.say(new Statement.Lift(lane, key, rule.id(), startMs, endMs));
      } else if (before.level(step) > claimed) {
        claimed = before.level(step);
        filter.say(new Statement.Claim(lane, key, rule.id(), startMs, claimed));
      }
    }
  }
}

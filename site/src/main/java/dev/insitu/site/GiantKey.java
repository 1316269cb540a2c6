package dev.insitu.site;

import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Time;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.Cost;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * What a site does for a key whose events would take too long to weigh again, as all other keys
 * would wait for that. It never adds them up. A new event that is not plainly under the ceiling is
 * pushed, and a pull is answered with the events themselves, a slice in each round. Both only take
 * unsent events away, so the ceilings that held go on holding.
 */
final class GiantKey {
  /** The most that weighing one key may take: about 30,000 events under an ordinary rule. */
  private static final long MOST_UNITS = 40 * WorkBudget.UNITS_PER_MILLISECOND;

  /** Fewer events than this are within that under any rule. */
  private static final long FEW_EVENTS = MOST_UNITS / Cost.MOST_UNITS_AN_EVENT;

  private GiantKey() {}

  /** Whether the key is giant to this rule, in the windows that end from this instant on. */
  static boolean is(LaneCache cache, RuleState rule, String key, long firstEndMs) {
    LongList seqs = cache.index().candidates(key, firstEndMs - rule.rule.withinMs(), Time.MAX_TIME);
    if (seqs.size() <= FEW_EVENTS) {
      return false;
    }
    SavedEvent sample = cache.read(seqs.getLong(seqs.size() / 2));
    return sample != null
        && seqs.size() * (WorkSlice.READ_UNITS + rule.rule.units(sample.event())) > MOST_UNITS;
  }

  /**
   * Pushes the next of the span's events. Once none is left it promises to push all of the span,
   * and takes again the claim that this promise ends. Until then its answer promises nothing.
   */
  static void answer(LaneCache cache, RuleFilter rule, KeyFilter filter, Request.Pull pull) {
    LaneRule member = rule.rule();
    String key = pull.key();
    long fromMs = pull.fromMs();
    long untilMs = pull.untilMs() > fromMs ? pull.untilMs() : Time.ceil(fromMs + member.withinMs());
    LongList seqs = cache.index().candidates(key, fromMs, untilMs);
    WorkSlice slice = new WorkSlice();
    int pushed = 0;
    int next = seqs.size() - 1;
    for (; next >= 0 && pushed < Responder.MOST_PER_ANSWER && !slice.isOver(); next--) {
      SavedEvent saved =
          filter.pushes().isKnownTo(member, seqs.getLong(next))
              ? null
              : cache.read(seqs.getLong(next));
      if (saved != null
          && saved.event().time() >= fromMs
          && saved.event().time() < untilMs
          && key.equals(cache.lane().keyOf(saved.event()))
          && saved.countsFor(member)) {
        filter.pushes().add(rule, saved, true);
        slice.charge(saved.event(), List.of(rule.state()));
        pushed++;
      }
    }
    filter.pushes().markPulled(member);
    rule.chargeReply();
    if (next >= 0) {
      filter.say(new Statement.Limit(pull.lane(), key, rule.id(), fromMs, fromMs, Level.UNLIMITED));
      return;
    }
    int claimed = filter.terms().of(rule.id()).claimed().highest(untilMs, Time.MAX_TIME);
    filter.say(new Statement.Limit(pull.lane(), key, rule.id(), fromMs, untilMs, Level.NONE));
    if (claimed > Level.NONE) {
      filter.say(new Statement.Claim(pull.lane(), key, rule.id(), untilMs, claimed));
    }
  }
}

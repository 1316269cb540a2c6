package dev.insitu.site.filter;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Statement;
import dev.insitu.site.index.KeyEvents;
import dev.insitu.site.index.KeyIndex;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.log.Note;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.List;

/**
 * The short way for a key of which nothing has been said, whose new events have no allowance, and
 * whose bucket fits the standard claim. That is every key in a cold start. A {@link KeyFilter}
 * would make the same claim, but only after it had searched for the key's earlier events.
 */
final class FirstClaim {
  private FirstClaim() {}

  /** Returns false, and says nothing, if the key needs a closer look. */
  static boolean make(
      LaneCache cache,
      List<RuleFilter> rules,
      FilterStrategy together,
      KeyEvents events,
      long nowMs,
      List<Note> notes) {
    if (cache.lane().plan() != Plan.ADAPTIVE || events.history() != null) {
      return false;
    }
    String key = events.key();
    List<SavedEvent> fresh = events.fresh();
    long firstMs = Time.MAX_TIME;
    for (SavedEvent saved : fresh) {
      firstMs = Math.min(firstMs, saved.event().time());
    }
    KeyIndex.Weight around = cache.index().weightAround(key, firstMs);
    if (around.total() > WeightLevel.weight(Lane.STANDARD_CLAIM)) {
      return false;
    }

    List<RuleFilter> claimants = new ArrayList<>(2);
    boolean light = true;
    for (RuleFilter rule : rules) {
      double weight = rule.keepUp() ? weight(rule.rule(), fresh) : -1;
      if (weight < 0) {
        continue;
      }
      boolean claims = rule.allowance().at(firstMs) == WeightLevel.NONE;
      int ceiling = claims ? Lane.STANDARD_CLAIM : rule.allowance().lowestFrom(firstMs);
      if (rule.pushesAll()
          || claims && weight > LaneRule.HEAVY && rule.foreseesPulls()
          || !rule.state().fits(ceiling, firstMs, around.total(), around.firstSeq())) {
        return false;
      } else if (claims) {
        claimants.add(rule);
        light &= weight <= WeightLevel.weight(rule.share());
      }
    }
    if (claimants.isEmpty()) {
      return false;
    }

    long fromMs = KeyFilter.claimedFromMs(firstMs, nowMs);
    notes.add(
        new Note.Said(
            new Statement.Claim(
                cache.lane().id(), key, Statement.ALL_RULES, fromMs, Lane.STANDARD_CLAIM)));
    for (RuleFilter rule : claimants) {
      rule.chargeClaim(1.0 / claimants.size(), light);
    }
    if (light) {
      together.recordLightClaim();
    }
    return true;
  }

  /** It is negative if none of the events counts for the rule. */
  private static double weight(LaneRule rule, List<SavedEvent> events) {
    double weight = -1;
    for (SavedEvent saved : events) {
      weight = saved.countsFor(rule) ? Math.max(0, weight) + rule.weight(saved.event()) : weight;
    }
    return weight;
  }
}

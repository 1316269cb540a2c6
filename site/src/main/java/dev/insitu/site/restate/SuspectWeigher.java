package dev.insitu.site.restate;

import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.WorkBudget;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.store.SavedEvent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Guesses how much of a hit the site holds of a key, from what it has said of that key. The guess
 * only decides which keys of a replay are looked up first.
 */
final class SuspectWeigher {
  /** A first claim is no reason to suspect a key, since most keys have one. */
  private static final double LEAST_WEIGHT = WeightLevel.weight(Lane.STANDARD_CLAIM);

  /** A key with more pushed events is a suspect for that alone. */
  private static final int MOST_WEIGHED = 64;

  private static final long UNITS_PER_READ = 1_000;
  private static final long UNITS_PER_KEY = WorkBudget.UNITS_PER_MILLISECOND / 4;

  /**
   * A key that may have no unsent event was near a hit by the events of other sites. Each of its
   * sites says so, and their sum must not pass for a hit.
   */
  private static final double WATCHED_WEIGHT = 0.25;

  private final int sites;
  private long units;

  SuspectWeigher(int sites) {
    this.sites = sites;
  }

  /** The work that it has done so far. */
  long units() {
    return units;
  }

  /**
   * For the windows that end from this instant on. It is {@link WeightLevel#NONE} for a light key.
   */
  int levelOf(LaneCache cache, KeyHistory history, long fromMs) {
    double weight = history.sentCount() > MOST_WEIGHED ? 1 : weigh(cache, history, fromMs);
    return weight > LEAST_WEIGHT ? WeightLevel.atLeast(weight) : WeightLevel.NONE;
  }

  /** Under the rule that it weighs most for, among those that there is time for. */
  private double weigh(LaneCache cache, KeyHistory history, long fromMs) {
    long untilUnits = units + UNITS_PER_KEY;
    List<SavedEvent> pushed =
        Arrays.stream(history.sentSeqs()).mapToObj(cache::read).filter(Objects::nonNull).toList();
    units += UNITS_PER_READ * (1 + pushed.size());
    double heaviest = 0;
    for (LaneRule rule : cache.lane().members()) {
      long firstMs = Math.max(Time.MIN_TIME, fromMs - rule.withinMs());
      Terms.OfRule terms = history.terms.of(rule.id());
      double weight = claimed(rule, terms, firstMs);
      for (int i = 0; i < pushed.size() && units < untilUnits; i++) {
        SavedEvent saved = pushed.get(i);
        units += rule.units(saved.event());
        if (saved.event().time() > firstMs && rule.isRelevant(saved.event())) {
          weight += rule.partOfHit(saved.event());
        }
      }
      heaviest = Math.max(heaviest, Math.max(weight, nearness(rule, terms, fromMs)));
    }
    return heaviest;
  }

  /** The less room the coordinators have left the sites, the nearer the key was to a hit. */
  private double nearness(LaneRule rule, Terms.OfRule terms, long fromMs) {
    double room = sites * rule.partOfHit(terms.limit().lowestFrom(fromMs));
    return WATCHED_WEIGHT * (1 - Math.min(1, room));
  }

  private static double claimed(LaneRule rule, Terms.OfRule terms, long firstMs) {
    int level =
        Math.min(
            terms.claimed().highest(firstMs, Time.MAX_TIME),
            terms.limit().highest(firstMs, Time.MAX_TIME));
    return Math.min(1, rule.partOfHit(level));
  }
}

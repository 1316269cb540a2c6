package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyWeigher;
import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.cluster.Roster;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells under which rules a key without events need be weighed at all. So many shared claims of
 * such a level give the same answer for every key, and a claim costs no more under 200 rules than
 * under one. It holds for one lane's members and allowances.
 */
final class ClaimScreen {
  private static final int MOST_KEPT = 64;

  private final EvaluationContext context;
  private final Roster roster;

  /** By the count of the claims and their highest level. */
  private final Long2ObjectMap<List<LaneRule>> reached = new Long2ObjectOpenHashMap<>(0);

  ClaimScreen(EvaluationContext context, Roster roster) {
    this.roster = roster;
    this.context = context;
  }

  /** Under all other members the key is plainly clear in the span, and is not notable. */
  List<LaneRule> rulesToWeigh(KeyState key, Span span) {
    if (key.hasEvents()) {
      return context.lane().members();
    }
    int level = 0;
    boolean hasOwnTerms = false;
    for (KeyState.Party party : key.parties()) {
      if (party.isMissing(span.firstMs())) {
        return context.lane().members();
      }
      level = Math.max(level, party.terms().shared().highest(span.firstMs(), span.lastMs()));
      hasOwnTerms |= !party.terms().own().isEmpty();
    }
    List<LaneRule> rules = reachedBy(key.parties().size(), level);
    return hasOwnTerms ? withOwnTerms(rules, key) : rules;
  }

  private List<LaneRule> reachedBy(int claims, int level) {
    long name = (long) claims << Integer.SIZE | level;
    List<LaneRule> rules = reached.get(name);
    if (rules == null) {
      rules = new ArrayList<>(0);
      for (LaneRule rule : context.lane().members()) {
        double allowed =
            Math.max(context.allowedPartOfHit(rule), context.lane().allowances(rule, roster));
        if (!KeyWeigher.fallsShort(claims * rule.partOfHit(level) + allowed)) {
          rules.add(rule);
        }
      }
      if (reached.size() < MOST_KEPT) {
        reached.put(name, rules);
      }
    }
    return rules;
  }

  private List<LaneRule> withOwnTerms(List<LaneRule> rules, KeyState key) {
    IntSet ids = new IntOpenHashSet();
    rules.forEach(rule -> ids.add(rule.id()));
    for (KeyState.Party party : key.parties()) {
      for (Terms.OfRule own : party.terms().own()) {
        ids.add(own.rule());
      }
    }
    List<LaneRule> all = new ArrayList<>(ids.size());
    for (LaneRule rule : context.lane().members()) {
      if (ids.contains(rule.id())) {
        all.add(rule);
      }
    }
    return all;
  }
}

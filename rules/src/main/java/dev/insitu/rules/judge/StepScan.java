package dev.insitu.rules.judge;

import dev.insitu.rules.Event;
import dev.insitu.rules.Exact;
import dev.insitu.rules.WorkBudget;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Carries the distribution of the set of all partial matches through some events, instant by
 * instant.
 */
final class StepScan {
  /** Dropping such states loses at most 1e-14 in 10^10 steps. */
  private static final double NEGLIGIBLE = 1e-24;

  private static final long UNITS_A_STATE = 200;

  /**
   * A world within an instant. Its events neither follow each other nor lie between each other, so
   * all of them act on the partial matches from before it.
   *
   * @param kept those of the old ones that go on
   */
  private record State(BitSet old, BitSet kept, BitSet made) {}

  private final List<Event> events;
  private final PartialMatches partials;
  private final IntFunction<Map<BitSet, Double>> ways;
  private final boolean strict;
  private final boolean endsInAbsence;
  private final WorkBudget work;
  private Map<BitSet, Double> sets = Map.of(new BitSet(), 1.0);
  private double matched;
  private int position;

  /**
   * For the event at a position, {@code ways} gives the chance of each set of predicates to hold.
   */
  StepScan(
      Exact.Steps body,
      StepGraph graph,
      List<Event> events,
      IntFunction<Map<BitSet, Double>> ways,
      WorkBudget work) {
    this.events = events;
    this.partials = new PartialMatches(graph, events, work);
    this.ways = ways;
    this.strict = body.strict();
    this.endsInAbsence = body.endsInAbsence();
    this.work = work;
  }

  /** The probability of a match among all of the events. */
  double probability() {
    countBelow(Double.POSITIVE_INFINITY);
    double probability = matched;
    for (Map.Entry<BitSet, Double> set : sets.entrySet()) {
      probability += set.getKey().length() > partials.firstWhole() ? set.getValue() : 0;
    }
    return Math.min(1, probability);
  }

  /** How many of the first events hold a match with less than this probability. */
  int countBelow(double probability) {
    while (position < events.size() && !sets.isEmpty()) {
      int before = position;
      takeInstant();
      if (matched >= probability) {
        return before;
      }
    }
    return events.size();
  }

  private void takeInstant() {
    Map<State, Double> states = new LinkedHashMap<>();
    for (Map.Entry<BitSet, Double> set : sets.entrySet()) {
      BitSet old = (BitSet) set.getKey().clone();
      BitSet kept = (BitSet) old.clone();
      old.set(PartialMatches.START, position == 0 || !endsInAbsence);
      kept.clear(0, strict ? partials.firstWhole() : 0);
      states.put(new State(old, kept, new BitSet()), set.getValue());
    }
    long timeMs = events.get(position).time();
    for (; position < events.size() && events.get(position).time() == timeMs; position++) {
      states = takeEvent(states);
    }
    sets = new LinkedHashMap<>();
    states.forEach(
        (state, chance) -> {
          BitSet all = (BitSet) state.kept().clone();
          all.or(state.made());
          dropOvertaken(all);
          if (!all.isEmpty() || !endsInAbsence) {
            sets.merge(all, chance, Double::sum);
          }
        });
  }

  private Map<State, Double> takeEvent(Map<State, Double> states) {
    Map<State, Double> next = new LinkedHashMap<>();
    for (Map.Entry<BitSet, Double> way : ways.apply(position).entrySet()) {
      for (Map.Entry<State, Double> state : states.entrySet()) {
        double chance = state.getValue() * way.getValue();
        State later = after(state.getKey(), way.getKey());
        if (!endsInAbsence && later.made().length() > partials.firstWhole()) {
          matched += chance;
        } else if (chance > NEGLIGIBLE) {
          next.merge(later, chance, Double::sum);
        }
      }
    }
    return next;
  }

  private State after(State state, BitSet holding) {
    BitSet old = state.old();
    work.charge(UNITS_A_STATE + old.length() / 8);
    Event event = events.get(position);
    State later = new State(old, (BitSet) state.kept().clone(), (BitSet) state.made().clone());
    for (int last = old.length() - 1; last >= 0; ) {
      StepGraph.Node node = partials.nodeOf(last);
      int first = partials.firstOfNode(last);
      for (StepGraph.Move move : node.moves()) {
        for (int partial = last;
            partial >= first && holding.get(move.test().own());
            partial = old.previousSetBit(partial - 1)) {
          work.charge(5);
          int target = partials.after(partial, move, position);
          if (!later.made().get(target) && partials.compares(partial, move.test(), event)) {
            later.made().set(target);
          }
        }
      }
      StepGraph.Test absent = node.absent().orElse(null);
      for (int partial = last;
          partial >= first && absent != null && holding.get(absent.own());
          partial = old.previousSetBit(partial - 1)) {
        work.charge(5);
        if (partials.compares(partial, absent, event)) {
          later.kept().clear(partial);
        }
      }
      last = old.previousSetBit(first - 1);
    }
    return later;
  }

  /**
   * A partial match that nothing can end, and that remembers nothing, serves for earlier stages.
   */
  private void dropOvertaken(BitSet all) {
    for (int partial = all.length() - 1;
        partial >= 0 && !strict;
        partial = all.previousSetBit(partials.firstOfNode(partial) - 1)) {
      StepGraph.Node node = partials.nodeOf(partial);
      if (node.absent().isEmpty() && !node.remembers()) {
        all.clear(0, partials.firstOfStage(partial));
        return;
      }
    }
  }
}

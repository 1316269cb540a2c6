package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Two compared steps. It carries the distribution of the set of later events that could complete a
 * match. Where the first step is uncertain, there are far fewer of those than sets of partial
 * matches.
 */
final class PairModel {
  private PairModel() {}

  /**
   * The function gives the probability of each set of steps whose own predicates an event
   * satisfies.
   */
  static double probability(
      List<Event> window, Predicate link, Function<Event, Map<BitSet, Double>> suitedSteps) {
    Map<BitSet, Double> states = Map.of(new BitSet(), 1.0);
    double matched = 0;
    for (int i = 0; i < window.size(); i++) {
      Event event = window.get(i);
      BitSet partners = new BitSet();
      for (int later = i + 1; later < window.size(); later++) {
        partners.set(
            later,
            window.get(later).time() > event.time()
                && Worlds.holds(link, new Row.Pair(window.get(later), event)));
      }
      Map<BitSet, Double> next = new LinkedHashMap<>();
      for (Map.Entry<BitSet, Double> way : suitedSteps.apply(event).entrySet()) {
        for (Map.Entry<BitSet, Double> state : states.entrySet()) {
          double weight = state.getValue() * way.getValue();
          if (way.getKey().get(1) && state.getKey().get(i)) {
            matched += weight;
            continue;
          }
          BitSet completing = (BitSet) state.getKey().clone();
          completing.clear(i);
          if (way.getKey().get(0)) {
            completing.or(partners);
          }
          next.merge(completing, weight, Double::sum);
        }
      }
      states = next;
    }
    return Math.min(1, matched);
  }
}

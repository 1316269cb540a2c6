package dev.insitu.reference;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Row;
import dev.insitu.rules.Value;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Carries the joint distribution of uncertain totals through the events. They count distinct values
 * of one expression at most, so events are taken in groups that share its value.
 */
final class JointTotals {
  private static final double NEGLIGIBLE = 1e-24;
  private static final Value ZERO = new Value.Int(0);

  /** Each takes about 250 bytes, and an event can double them. */
  private static final long MOST_STATES = Runtime.getRuntime().maxMemory() / 1_500;

  /** The totals, and which of them have counted the group in hand. */
  private record State(List<Value> totals, BitSet counted) {}

  private final Worlds where;
  private final List<Aggregation> totals;

  JointTotals(Worlds where, List<Aggregation> totals) {
    this.where = where;
    this.totals = totals;
  }

  /** What an event that passes the WHERE gives to a total, or else a missing value. */
  static Value valueOf(Aggregation total, Row world) {
    return Worlds.holds(total.filter(), world)
        ? Expressions.evaluate(total.value(), world)
        : Value.ABSENT;
  }

  /** A total beyond its aggregation's range may be given as any other on that side. */
  Map<List<Value>, Double> distribution(Iterable<Event> window) {
    if (totals.isEmpty()) {
      return Map.of(List.of(), 1.0);
    } else if (totals.size() == 1 && totals.get(0).kind() == Aggregation.Kind.COUNT) {
      return ofOneCount(window);
    }
    Map<List<Value>, List<Map<List<Value>, Double>>> groups = new LinkedHashMap<>();
    Value[] lows = totals.stream().map(it -> new Value.Int(it.low())).toArray(Value[]::new);
    Value[] highs = totals.stream().map(it -> new Value.Int(it.high())).toArray(Value[]::new);
    for (Event event : window) {
      List<Value> group =
          totals.stream()
              .filter(it -> it.kind() == Aggregation.Kind.COUNT_DISTINCT)
              .map(it -> Expressions.evaluate(it.value(), event))
              .toList();
      Map<List<Value>, Double> ways = waysOf(event);
      groups.computeIfAbsent(group, unused -> new ArrayList<>()).add(ways);
      widen(lows, highs, ways.keySet(), 1);
    }
    State none =
        new State(
            totals.stream().map(it -> it.isExtreme() ? Value.ABSENT : ZERO).toList(), new BitSet());
    Map<State, Double> states = Map.of(none, 1.0);
    for (List<Map<List<Value>, Double>> group : groups.values()) {
      for (int i = 0; i < group.size(); i++) {
        boolean isLast = i + 1 == group.size();
        Map<List<Value>, Double> ways = group.get(i);
        widen(lows, highs, ways.keySet(), -1);
        Map<State, Double> next = new LinkedHashMap<>();
        states.forEach(
            (state, weight) ->
                ways.forEach(
                    (values, chance) -> {
                      if (weight * chance > NEGLIGIBLE) {
                        next.merge(
                            after(state, values, isLast, lows, highs),
                            weight * chance,
                            Double::sum);
                      }
                    }));
        states = next;
        if (states.size() > MOST_STATES) {
          throw new IllegalArgumentException(
              ("the uncertain totals of one window have over %,d outcomes, which is too many for this machine's memory;"
                      + " keep negative amounts out of an uncertain SUM or AVG with WHERE, or sum in coarser units")
                  .formatted(MOST_STATES));
        }
      }
    }
    Map<List<Value>, Double> distribution = new LinkedHashMap<>();
    states.forEach((state, weight) -> distribution.put(state.totals(), weight));
    return distribution;
  }

  private Map<List<Value>, Double> ofOneCount(Iterable<Event> window) {
    DoubleList coins = new DoubleArrayList();
    for (Event event : window) {
      double[] coin = {0};
      where.forEach(
          event,
          (world, weight) -> coin[0] += Worlds.holds(totals.get(0).filter(), world) ? weight : 0);
      coins.add(Math.min(1, coin[0]));
    }
    double[] chances = Coins.distribution(coins.size() + 1, coins.toDoubleArray());
    Map<List<Value>, Double> distribution = new LinkedHashMap<>();
    for (int heads = 0; heads < chances.length; heads++) {
      if (chances[heads] > 0) {
        distribution.put(List.of(new Value.Int(heads)), chances[heads]);
      }
    }
    return distribution;
  }

  private Map<List<Value>, Double> waysOf(Event event) {
    Map<List<Value>, Double> ways = new LinkedHashMap<>();
    where.forEach(
        event,
        (world, weight) ->
            ways.merge(
                totals.stream().map(it -> valueOf(it, world)).toList(), weight, Double::sum));
    ways.merge(
        Collections.nCopies(totals.size(), Value.ABSENT), 1 - where.chance(event), Double::sum);
    return ways;
  }

  /** A sum must be followed beyond its range by as much as the events to come may bring it back. */
  private void widen(Value[] lows, Value[] highs, Set<List<Value>> ways, int sign) {
    for (List<Value> way : ways) {
      for (int i = 0; i < way.size(); i++) {
        if (totals.get(i).isAdditive() && !(way.get(i) instanceof Value.Absent)) {
          Value[] ends = Numbers.signum(way.get(i)) < 0 ? highs : lows;
          ends[i] = Numbers.add(ends[i], way.get(i), -sign);
        }
      }
    }
  }

  private State after(
      State state, List<Value> values, boolean endsGroup, Value[] lows, Value[] highs) {
    Value[] next = state.totals().toArray(Value[]::new);
    BitSet counted = (BitSet) state.counted().clone();
    for (int i = 0; i < next.length; i++) {
      Aggregation total = totals.get(i);
      Value value = values.get(i);
      if (total.isAdditive()) {
        Value sum = value instanceof Value.Absent ? next[i] : Numbers.add(next[i], value, 1);
        next[i] =
            Numbers.compare(sum, lows[i]) < 0
                ? lows[i]
                : Numbers.compare(sum, highs[i]) > 0 ? highs[i] : sum;
      } else if (value instanceof Value.Absent) {
        continue;
      } else if (total.isExtreme()) {
        boolean isBeyond =
            next[i] instanceof Value.Absent
                || (Worlds.order(value, next[i]) > 0) == (total.kind() == Aggregation.Kind.MAX);
        next[i] = isBeyond ? value : next[i];
      } else if (!counted.get(i) && Numbers.compare(next[i], highs[i]) < 0) {
        counted.set(i);
        next[i] = Numbers.add(next[i], new Value.Int(1), 1);
      }
    }
    return new State(List.of(next), endsGroup ? new BitSet() : counted);
  }
}

package dev.insitu.benchmarks.peer;

import static dev.insitu.benchmarks.Budgets.ample;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalDouble;

/** One key's events under one rule, with a running sum of weights that spares most evaluations. */
final class KeyWindow {
  /** Covers the drift of a running sum. */
  private static final double LEAST_WEIGHT = 1 - 1e-6;

  /** A rule, and what all its keys share. */
  record Judge(Rule rule, Evaluator evaluator, Filter filter) {}

  private final ArrayDeque<Event> events = new ArrayDeque<>(2);
  private double weight;
  private long alertedMs = Time.MIN_TIME;

  /** Takes the events of one instant, and gives the probability if they are due an alert. */
  OptionalDouble advance(Judge judge, List<Event> instant) {
    long endMs = instant.get(0).time();
    int before = events.size();
    for (Event event : instant) {
      if (judge.evaluator().isRelevant(event)) {
        events.addLast(event);
        weight += judge.filter().weight(event);
      }
    }
    if (events.size() == before) {
      return OptionalDouble.empty();
    }
    while (events.getFirst().time() <= endMs - judge.rule().withinMs()) {
      weight -= judge.filter().weight(events.removeFirst());
    }
    if (weight < LEAST_WEIGHT || endMs - alertedMs < judge.rule().quietMs()) {
      return OptionalDouble.empty();
    }
    List<Event> window = List.copyOf(events);
    if (!judge.evaluator().isHit(window, ample())) {
      return OptionalDouble.empty();
    }
    alertedMs = endMs;
    return OptionalDouble.of(judge.evaluator().probability(window, ample()));
  }
}

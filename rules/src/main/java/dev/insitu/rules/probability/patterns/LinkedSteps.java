package dev.insitu.rules.probability.patterns;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import dev.insitu.rules.Rule.Link;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Coins;
import dev.insitu.rules.probability.predicates.Clause;
import dev.insitu.rules.probability.predicates.Condition;
import dev.insitu.rules.probability.predicates.Formula;
import dev.insitu.rules.probability.predicates.Odds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a pattern whose steps are compared with earlier ones.
 *
 * <p>All steps before the last one that compares are certain. So one pass over the series finds,
 * for each event, the latest start of a partial match that the event could continue as that step.
 * The event may do so in every window that holds this start. The rest is a plain pattern.
 *
 * <p>A partial match remembers at most one event. Of those that remember the same values, only the
 * one that started last is kept.
 */
final class LinkedSteps implements SequenceEvaluator.Reading {
  private static final int NONE = -1;
  private static final int PARTIAL_UNITS = 150;

  /** A partial match. Those that started later come first. */
  private record Partial(int start, int remembered) implements Comparable<Partial> {
    @Override
    public int compareTo(Partial other) {
      return start == other.start ? other.remembered - remembered : other.start - start;
    }
  }

  /** The partial matches that wait for one step. */
  private final class Waiting {
    final NavigableSet<Partial> partials = new TreeSet<>();
    final Map<List<Value>, Partial> byValues = new HashMap<>();

    /** The step whose event is remembered, and the columns of it that are still to be read. */
    int rememberedStep = NONE;

    final TreeSet<Integer> columns = new TreeSet<>();
    Condition link = row -> true;
    long linkUnits;

    void add(int start, int event) {
      Partial partial = new Partial(start, event);
      List<Value> values = columns.stream().map(events.get(event)::value).toList();
      Partial old = byValues.get(values);
      if (old == null || old.start() < start) {
        if (old != null) {
          partials.remove(old);
        }
        byValues.put(values, partial);
        partials.add(partial);
      }
    }
  }

  private final List<Event> events;
  private final List<Waiting> waiting = new ArrayList<>();
  private final int lastLinked;

  /** For each event, the latest start from which it can be the last step that compares. */
  private final int[] starts;

  /** For that step and each later one, the chance that each event satisfies its own predicate. */
  private final double[][] chances;

  LinkedSteps(
      Schema stream, List<Link> links, List<Odds> steps, List<Event> events, WorkBudget work) {
    this.events = events;
    lastLinked = links.get(links.size() - 1).step();
    for (int step = 0; step <= lastLinked; step++) {
      waiting.add(new Waiting());
    }
    links.forEach(link -> prepare(stream, link));
    starts = new int[events.size()];
    chances = new double[steps.size() - lastLinked][events.size()];
    for (int first = 0, next; first < events.size(); first = next) {
      next = SequenceEvaluator.endOfInstant(events, first, events.size());
      // From the last step to the first, so that no match takes two steps at one instant.
      for (int step = steps.size() - 1; step >= 0; step--) {
        for (int event = first; event < next; event++) {
          double chance = steps.get(step).chance(events.get(event), work);
          if (step >= lastLinked) {
            chances[step - lastLinked][event] = chance;
          }
          if (step <= lastLinked && chance > 0) {
            take(step, event, work);
          }
        }
      }
    }
    waiting.clear();
  }

  private void prepare(Schema stream, Link link) {
    Clause test = Clause.of(stream, link.test(), true);
    waiting.get(link.step()).link = test.condition();
    waiting.get(link.step()).linkUnits = (long) Formula.TEST_UNITS * test.tests();
    for (Waiting between : waiting.subList(link.earlier() + 1, link.step() + 1)) {
      between.rememberedStep = link.earlier();
      between.columns.addAll(rememberedColumns(link));
    }
  }

  /** The columns that a link reads of the earlier event. */
  static List<Integer> rememberedColumns(Link link) {
    return Expressions.operands(link.test())
        .flatMap(Expressions::leaves)
        .filter(Predicate.EarlierRef.class::isInstance)
        .map(leaf -> ((Predicate.EarlierRef) leaf).column())
        .toList();
  }

  /** Lets an event that satisfies a step's own predicate continue the matches that it fits. */
  private void take(int step, int event, WorkBudget work) {
    Waiting here = waiting.get(step);
    @Nullable Waiting after = step < lastLinked ? waiting.get(step + 1) : null;
    int start = step == 0 ? event : NONE;
    for (Partial partial : here.partials) {
      work.charge(Formula.TEST_UNITS + here.linkUnits);
      if (here.link.holds(new Row.Pair(events.get(event), events.get(partial.remembered())))) {
        if (after == null || after.rememberedStep == NONE || after.rememberedStep == step) {
          start = partial.start();
          break;
        }
        work.charge(PARTIAL_UNITS);
        after.add(partial.start(), partial.remembered());
      }
    }
    if (after == null) {
      starts[event] = start;
    } else if (start != NONE) {
      work.charge(PARTIAL_UNITS);
      after.add(start, event);
    }
  }

  @Override
  public double probability(int from, int until, WorkBudget work) {
    work.charge(4L * chances.length * (until - from));
    double[] taken = new double[chances.length + 1];
    taken[0] = 1;
    for (int first = from, next; first < until; first = next) {
      next = SequenceEvaluator.endOfInstant(events, first, until);
      for (int step = chances.length - 1; step >= 0; step--) {
        double offered = 0;
        for (int event = first; event < next; event++) {
          if (step > 0 || starts[event] >= from) {
            offered = Coins.either(offered, chances[step][event]);
          }
        }
        taken[step + 1] += taken[step] * offered;
        taken[step] *= 1 - offered;
      }
    }
    return Math.min(1, taken[chances.length]);
  }
}

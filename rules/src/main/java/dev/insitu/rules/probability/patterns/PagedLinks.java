package dev.insitu.rules.probability.patterns;

import dev.insitu.rules.Event;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Row;
import dev.insitu.rules.Rule.Link;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.predicates.Clause;
import dev.insitu.rules.probability.predicates.Condition;
import dev.insitu.rules.probability.predicates.Formula;
import dev.insitu.rules.probability.predicates.Odds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Evaluates one window of a pattern like {@link LinkedSteps}, but over a {@link PagedList}.
 *
 * <p>The steps up to the last one that compares fall into <em>legs</em>, in each of which a partial
 * match remembers the event that began the leg. For one leg after another, a bit for each event
 * says whether it can end the leg. A pass follows as many partial matches as may be held, and
 * leaves the others to the next pass.
 */
final class PagedLinks {
  private static final int PARTIAL_UNITS = 150;

  /** A partial match, and the instant of its last step. */
  private record Partial(Event remembered, long sinceMs) {}

  /** One step, and the partial matches that wait for it, the earliest of each kind first. */
  private static final class Waiting {
    final Map<List<Value>, Partial> partials = new LinkedHashMap<>();
    final TreeSet<Integer> columns = new TreeSet<>();

    /** Whether it remembers the same event as the step before it. */
    boolean continuesLeg;

    Condition link = row -> true;
    long linkUnits;

    List<Value> valuesOf(Event remembered) {
      return columns.stream().map(remembered::value).toList();
    }
  }

  private final PagedList<Event> events;
  private final List<Odds> steps;
  private final WorkBudget work;
  private final List<Waiting> waiting = new ArrayList<>();
  private final int lastLinked;

  PagedLinks(
      Schema stream, List<Link> links, List<Odds> steps, PagedList<Event> events, WorkBudget work) {
    this.events = events;
    this.steps = steps;
    this.work = work;
    lastLinked = links.get(links.size() - 1).step();
    for (int step = 0; step <= lastLinked; step++) {
      waiting.add(new Waiting());
    }
    for (Link link : links) {
      Clause test = Clause.of(stream, link.test(), true);
      waiting.get(link.step()).link = test.condition();
      waiting.get(link.step()).linkUnits = (long) Formula.TEST_UNITS * test.tests();
      for (int step = link.earlier() + 1; step <= link.step(); step++) {
        waiting.get(step).continuesLeg |= step > link.earlier() + 1;
        waiting.get(step).columns.addAll(LinkedSteps.rememberedColumns(link));
      }
    }
  }

  /** The probability that the events take every step. */
  double probability() {
    BitSet linked = endsOfLastLeg();
    return StepChances.fold(
        steps.size() - lastLinked,
        events,
        (step, position, event) ->
            step > 0 || linked.get(position) ? steps.get(lastLinked + step).chance(event, work) : 0,
        work);
  }

  private BitSet endsOfLastLeg() {
    BitSet ends = new BitSet();
    for (int event = 0; event < events.size(); event++) {
      ends.set(event, steps.get(0).chance(events.get(event), work) > 0);
    }
    for (int first = 1, last; first <= lastLinked; first = last + 1) {
      last = first;
      while (last < lastLinked && waiting.get(last + 1).continuesLeg) {
        last++;
      }
      BitSet begins = ends;
      ends = new BitSet();
      while (!begins.isEmpty()) {
        follow(first, last, begins, ends);
      }
    }
    return ends;
  }

  /** One pass over the leg with these steps. It clears the beginnings that it has followed. */
  private void follow(int first, int last, BitSet begins, BitSet ends) {
    Waiting entry = waiting.get(first);
    for (int position = begins.nextSetBit(0); position < events.size(); position++) {
      Event event = events.get(position);
      for (int step = first; step < last; step++) {
        take(step, event, false);
      }
      if (!ends.get(position) && take(last, event, true)) {
        ends.set(position);
      }
      if (begins.get(position)) {
        work.charge(PARTIAL_UNITS);
        List<Value> values = entry.valuesOf(event);
        if (entry.partials.size() < events.mostHeld() || entry.partials.containsKey(values)) {
          entry.partials.putIfAbsent(values, new Partial(event, event.time()));
          begins.clear(position);
        }
      }
    }
    waiting.forEach(step -> step.partials.clear());
  }

  /** Lets an event continue the partial matches that it fits, and returns whether it ends a leg. */
  private boolean take(int step, Event event, boolean endsLeg) {
    Waiting here = waiting.get(step);
    if (here.partials.isEmpty() || steps.get(step).chance(event, work) == 0) {
      return false;
    }
    for (Partial partial : here.partials.values()) {
      work.charge(Formula.TEST_UNITS + here.linkUnits);
      if (partial.sinceMs() == event.time()) {
        break;
      } else if (here.link.holds(new Row.Pair(event, partial.remembered()))) {
        if (endsLeg) {
          return true;
        }
        work.charge(PARTIAL_UNITS);
        Waiting after = waiting.get(step + 1);
        after.partials.putIfAbsent(
            after.valuesOf(partial.remembered()), new Partial(partial.remembered(), event.time()));
      }
    }
    return false;
  }
}

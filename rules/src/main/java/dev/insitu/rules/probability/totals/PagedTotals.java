package dev.insitu.rules.probability.totals;

import dev.insitu.rules.Event;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Accumulator;
import dev.insitu.rules.probability.numbers.Accumulator.Group;
import dev.insitu.rules.probability.numbers.Outcomes;
import dev.insitu.rules.probability.numbers.PagedGroups;
import java.util.List;

/** Accumulates some {@link Totals} over a {@link PagedList}, one event or group after another. */
final class PagedTotals<A extends Accumulator<A>> implements Amounts {
  private static final int EVENT_UNITS = 20;

  /** All that a single total needs of a group. */
  private record Summary(Event first, Group group) {}

  private final Totals totals;
  private final Outcomes outcomes;
  private final A result;

  /** The events that positions now refer to. */
  private List<Event> inHand = List.of();

  private PagedTotals(Totals totals, CheckpointCache.Kind<A> kind) {
    this.totals = totals;
    this.outcomes = new Outcomes(totals.needs().length);
    this.result = kind.empty().apply(this);
  }

  static <A extends Accumulator<A>> A over(
      Totals totals, PagedList<Event> events, CheckpointCache.Kind<A> kind, WorkBudget work) {
    PagedTotals<A> fold = new PagedTotals<>(totals, kind);
    if (totals.groupCount() < 0) {
      fold.addEvents(events, work);
    } else if (totals.needs().length > 1) {
      PagedGroups.forEach(events, totals.grouping(), group -> fold.addGroup(group, work), work);
    } else {
      PagedGroups.summarize(
          events,
          totals.grouping(),
          event -> new Summary(event, Group.of(0, fold.chance(event, work))),
          (one, other) -> new Summary(one.first(), one.group().with(other.group())),
          summary -> fold.add(List.of(summary.first()), summary.group(), work),
          work);
    }
    fold.result.flush(work);
    fold.inHand = List.of();
    return fold.result;
  }

  private void addEvents(List<Event> events, WorkBudget work) {
    inHand = events;
    for (int event = 0; event < events.size(); event++) {
      result.addEvent(event, work);
    }
  }

  private void addGroup(List<Event> events, WorkBudget work) {
    Group group = Group.of(0, chance(events.get(0), work));
    for (int event = 1; event < events.size(); event++) {
      group = group.with(Group.of(event, chance(events.get(event), work)));
    }
    add(events, group, work);
  }

  private void add(List<Event> events, Group group, WorkBudget work) {
    if (totals.groupOf(events.get(0)) == null) {
      addEvents(events, work);
    } else if (group.chance() > 0) {
      inHand = events;
      result.addGroup(group, work);
    }
  }

  private double chance(Event event, WorkBudget work) {
    return list(event, work).chance();
  }

  private Outcomes list(Event event, WorkBudget work) {
    work.charge(EVENT_UNITS);
    totals.list(event, outcomes, work);
    return outcomes;
  }

  @Override
  public Totals totals() {
    return totals;
  }

  @Override
  public Event event(int event) {
    return inHand.get(event);
  }

  @Override
  public Outcomes outcomes(int event, WorkBudget work) {
    return list(inHand.get(event), work);
  }

  @Override
  public int next(int event) {
    return event + 1;
  }
}

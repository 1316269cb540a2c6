package dev.insitu.rules.filters;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Unseen;
import dev.insitu.rules.WorkBudget;
import java.util.List;

/** For a rule without a lower bound that can fail. All that a hit surely needs is one event. */
record AnyEventFilter(Evaluator evaluator) implements Filter {
  @Override
  public double weight(Event event) {
    return 1;
  }

  @Override
  public double budget() {
    return 1;
  }

  @Override
  public Object subject() {
    return AnyEventFilter.class;
  }

  @Override
  public double heaviest() {
    return 1;
  }

  @Override
  public boolean mayHit(List<Event> known, List<Unseen> unseen, WorkBudget work) {
    if (unseen.isEmpty()) {
      return evaluator.isHit(known, work);
    }
    return !known.isEmpty() || unseen.stream().anyMatch(some -> some.weight() >= 1);
  }

  @Override
  public String describe() {
    return "no lower bound can fail, so every relevant event may be a hit and weighs 1";
  }
}

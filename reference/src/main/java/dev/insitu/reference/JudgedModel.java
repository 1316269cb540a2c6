package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Exact;
import dev.insitu.rules.Predicate;

/**
 * A body that a further event may undo. Its envelope only gives totals that it can't hold without.
 */
abstract sealed class JudgedModel implements Model permits TotalsModel, StepsModel {
  final Model envelope;
  private final Worlds relevant;

  JudgedModel(Model envelope, Exact exact) {
    this.envelope = envelope;
    this.relevant =
        new Worlds(exact.relevance().stream().distinct().reduce(Predicate.Or::new).orElseThrow());
  }

  /** One that has been told of no event. */
  abstract Tracker tracker();

  @Override
  public double chance(Event event) {
    return relevant.chance(event);
  }

  @Override
  public double[] needs() {
    return envelope.needs();
  }

  @Override
  public double[] supplies(Event event) {
    return envelope.supplies(event);
  }
}

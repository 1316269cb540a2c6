package dev.insitu.rules.probability.totals;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Demand;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What some totals read from the events of a stream. Equal subjects read the same from every event,
 * so this is the identity under which weights, ceilings and partial results are shared.
 *
 * <p>It is made of the parsed expressions. Their texts are for people, and different ones may print
 * alike. A column keeps its position in the catalog, so the subjects of its rules can be compared.
 */
public final class Subject {
  private final List<String> sites;
  private final Predicate where;
  private final List<Demand> demands;

  /** It is looked up for each window, and a predicate may be large. */
  private final int hash;

  /** These totals, each capped at its need, over the rule's events that satisfy a predicate. */
  public Subject(Rule rule, Predicate where, List<Demand> demands) {
    this.sites = rule.sites();
    this.where = where;
    this.demands = List.copyOf(demands);
    this.hash = Objects.hash(sites, where, this.demands);
  }

  /** One total, whatever it has to reach. */
  static Subject of(Rule rule, Predicate where, Aggregate aggregate, Predicate.Operand value) {
    return new Subject(rule, where, List.of(new Demand(aggregate, value, 0)));
  }

  List<Demand> demands() {
    return demands;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Subject that
        && hash == that.hash
        && demands.equals(that.demands)
        && where.equals(that.where)
        && sites.equals(that.sites);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}

package dev.insitu.rules.probability.totals;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Demand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Simplifies the demands of a HAVING. */
public final class Demands {
  private Demands() {}

  /** The demands that can fail while all the others hold, the highest first. */
  public static List<Demand> binding(List<Demand> demands) {
    List<Demand> highestFirst = new ArrayList<>(demands);
    highestFirst.sort(
        Comparator.comparingLong(Demand::atLeast).thenComparing(Demand::aggregate).reversed());
    List<Demand> binding = new ArrayList<>();
    for (Demand demand : highestFirst) {
      if (demand.atLeast() > 0 && binding.stream().noneMatch(higher -> implies(higher, demand))) {
        binding.add(demand);
      }
    }
    return binding;
  }

  /** The expressions that these demands sum or count. */
  public static List<Predicate.Operand> values(List<Demand> demands) {
    return demands.stream().map(Demand::value).toList();
  }

  private static boolean implies(Demand higher, Demand lower) {
    return lower.aggregate() == Aggregate.COUNT
        ? higher.aggregate() != Aggregate.SUM
        : higher.aggregate() == lower.aggregate() && higher.value().equals(lower.value());
  }
}

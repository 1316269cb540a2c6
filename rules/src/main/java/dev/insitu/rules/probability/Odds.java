package dev.insitu.rules.probability;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The probability that one event satisfies a predicate, jointly with the values of its sums. */
final class Odds {
  /** Receives one way in which the event satisfies the predicate. */
  interface Way {
    /** The summed columns are settled in the world for the length of the call. */
    void accept(double probability, World world);
  }

  private static final int WORLD_UNITS = 40;

  private final Set<String> sites;
  private final Formula formula;
  private final int[] settledFirst;

  Odds(Rule rule, Predicate predicate, int... summed) {
    this(rule.stream(), rule.sites(), predicate, summed);
  }

  Odds(Schema stream, List<String> sites, Predicate predicate, int... summed) {
    this.sites = Set.copyOf(sites);
    formula = Formula.of(stream, predicate);
    // The summed columns vary slowest, so that ways with the same amounts follow each other.
    settledFirst =
        IntStream.concat(IntStream.of(summed), formula.shared().stream())
            .filter(column -> Columns.isUncertain(stream, column))
            .distinct()
            .toArray();
  }

  /** The columns whose outcomes have to be tried in every combination. */
  static BitSet settledFirst(Schema stream, Formula formula, int... summed) {
    BitSet columns = formula.shared();
    for (int column : summed) {
      if (Columns.isUncertain(stream, column)) {
        columns.set(column);
      }
    }
    return columns;
  }

  /**
   * A summed column's value; what it adds beyond the need makes no difference. A missing one adds
   * 0.
   */
  static int amount(World world, int column, int need) {
    return world.value(column) instanceof Value.Int amount
        ? (int) Math.max(0, Math.min(need, amount.number()))
        : 0;
  }

  /** Above 0 whenever the predicate can hold, and 0 at a site that the rule doesn't cover. */
  double chance(Event event) {
    return forEachWay(event, (probability, settled) -> {});
  }

  double chance(Event event, WorkBudget work) {
    work.charge(cost(event));
    return chance(event);
  }

  /** The units of work that reading the event takes. */
  long cost(Event event) {
    long units = WORLD_UNITS;
    for (int column : settledFirst) {
      units *=
          event.values().get(column) instanceof Value.Choice choice ? choice.outcomes().size() : 2;
    }
    return units;
  }

  /** Returns the total probability of the ways. */
  double forEachWay(Event event, Way way) {
    if (!sites.isEmpty() && !sites.contains(event.site())) {
      return 0;
    }
    World world = new World(event);
    return settledFirst.length == 0
        ? visit(world, 1, way)
        : Math.min(1, world.sumOver(settledFirst, weight -> visit(world, weight, way)));
  }

  private double visit(World world, double weight, Way way) {
    double probability = World.times(weight, formula.chance(world));
    if (probability > 0) {
      way.accept(probability, world);
    }
    return probability;
  }
}

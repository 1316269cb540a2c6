package dev.insitu.rules.probability;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Event;
import dev.insitu.rules.Exact;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.Schema;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.patterns.PermutedSteps;
import dev.insitu.rules.probability.patterns.UncertainPair;
import dev.insitu.rules.probability.predicates.Odds;
import dev.insitu.rules.probability.totals.CheckpointCache;
import dev.insitu.rules.probability.totals.Demands;
import dev.insitu.rules.probability.totals.Distribution;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** What a rule costs for each event and each window, in the units of a {@link WorkBudget}. */
public final class Cost {
  /** The most cells that the table of one window may have. */
  public static final long MOST_STATES = Distribution.MOST_CELLS;

  /** The most rows that it may have. Each is an object, and every event visits it. */
  public static final long MOST_ROWS = 1 << 16;

  /** The most work that weighing the worst event may take: a millisecond. */
  public static final long MOST_UNITS_AN_EVENT = WorkBudget.UNITS_PER_MILLISECOND;

  /** A dozen checkpoints, for each of a few grids and window sizes. */
  private static final int MOST_COPIES = 64;

  /** What a site spends on an event for each rule and filter, besides testing it. */
  private static final int OVERHEAD_UNITS = 20;

  /** One for every time that a site tests an event: for its relevance, and for each filter. */
  private final List<Odds> tests = new ArrayList<>();

  private final Schema stream;
  private final double states;
  private final double rows;

  /** The units of every event, or -1 if they depend on its outcomes or its texts. */
  private final long fixedUnits;

  private final ToLongFunction<Event> keyUnits;

  /** The cost without that of a key. */
  public Cost(Schema stream, Rule.Body body) {
    this(stream, body, event -> 0);
  }

  private Cost(Schema stream, Rule.Body body, ToLongFunction<Event> keyUnits) {
    this.keyUnits = keyUnits;
    this.stream = stream;
    List<Demand> binding = List.of();
    List<Rule.Bound> joint = List.of();
    if (body instanceof Rule.Having having) {
      binding = Demands.binding(having.demands());
      // A coordinator settles all summed columns together. A site has less to do for relevance.
      tests.add(new Odds(stream, List.of(), having.where(), Demands.values(binding)));
      for (Demand demand : binding) {
        tests.add(new Odds(stream, List.of(), having.where(), Demands.values(List.of(demand))));
      }
    } else if (body instanceof Rule.Compound compound) {
      joint = jointBounds(stream, compound);
      tests.add(JointTable.odds(stream, List.of(), compound.where(), joint));
      compound.goal().bounds().forEach(bound -> addTest(compound.where(), bound));
      addImplied(body);
    } else if (body instanceof Rule.Sequence sequence) {
      sequence.stages().stream()
          .distinct()
          .forEach(stage -> tests.add(PermutedSteps.odds(stream, List.of(), stage)));
      sequence.links().forEach(link -> tests.add(new Odds(stream, List.of(), link.test())));
      UncertainPair.of(stream, List.of(), sequence).ifPresent(pair -> tests.add(pair.odds()));
      addImplied(body);
    } else if (body instanceof Rule.Judged judged) {
      addJudged(judged.exact());
      addImplied(body);
    } else {
      ((Rule.Pattern) body)
          .steps().stream()
              .map(Rule.Step::predicate)
              .distinct()
              .map(predicate -> new Odds(stream, List.of(), predicate))
              .forEach(odds -> tests.addAll(List.of(odds, odds)));
    }
    // A table of bounds with filters of their own has no rows to skip: every cell is visited.
    states = states(binding) * JointTable.states(joint);
    rows =
        binding.isEmpty()
            ? (joint.size() > 1 ? states : 1)
            : states / (binding.get(0).atLeast() + 1.0);
    fixedUnits =
        tests.stream().allMatch(odds -> odds.fixedCost() >= 0)
            ? tests.stream().mapToLong(odds -> OVERHEAD_UNITS + odds.fixedCost()).sum()
            : -1;
  }

  private static List<Rule.Bound> jointBounds(Schema stream, Rule.Compound body) {
    return body.goal()
        .bounds()
        .filter(bound -> CompoundEvaluator.isUncertain(stream, body, bound))
        .toList();
  }

  /** A judge settles all columns together, but for those that only the WHERE reads. */
  private void addJudged(Exact exact) {
    exact.relevance().stream()
        .distinct()
        .forEach(test -> tests.add(new Odds(stream, List.of(), test)));
    if (exact instanceof Exact.Totals totals) {
      tests.add(
          new Odds(
              stream,
              List.of(),
              totals.where(),
              totals.aggregations().stream().flatMap(Aggregation::operands).toList()));
    } else {
      tests.add(
          new Odds(
              stream, List.of(), new Predicate.Always(), exact.operands().distinct().toList()));
    }
  }

  private void addImplied(Rule.Body body) {
    ImpliedRules.of(stream, body).stream()
        .flatMap(List::stream)
        .forEach(bound -> addTest(new Predicate.Always(), bound));
  }

  private void addTest(Predicate where, Rule.Bound bound) {
    Predicate both = Predicate.both(where, bound.filter());
    tests.add(new Odds(stream, List.of(), both, List.of(bound.demand().value())));
  }

  public static Cost of(Rule rule) {
    return new Cost(rule.stream(), rule.body(), rule.key().price());
  }

  /** The number of combinations of partial totals that may have to be told apart. */
  public double states() {
    return states;
  }

  /** The same without the total that has the highest need. */
  public double rows() {
    return rows;
  }

  /**
   * The most memory that the tables for the windows of one {@code EventSeries} take. It doesn't
   * include some tens of bytes for each event and total.
   */
  public static long windowBytes(Rule rule) {
    if (rule.body() instanceof Rule.Judged judged) {
      double cells =
          judged.exact() instanceof Exact.Totals totals
              ? TableSize.cells(totals.aggregations())
              : 0;
      return windowBytes(rule.envelope()) + TableSize.bytes(cells);
    }
    List<Demand> binding =
        rule.body() instanceof Rule.Having having ? Demands.binding(having.demands()) : List.of();
    long states = (long) states(binding);
    if (rule.body() instanceof Rule.Compound compound) {
      states = (long) JointTable.states(jointBounds(rule.stream(), compound));
    }
    long checkpoints = Math.min(CheckpointCache.MOST_CELLS, MOST_COPIES * states);
    return Double.BYTES * (checkpoints + (binding.size() > 1 ? states : 0));
  }

  private static double states(List<Demand> binding) {
    return binding.stream()
        .mapToDouble(demand -> demand.atLeast() + 1.0)
        .reduce(1, (a, b) -> a * b);
  }

  /** The most work that a site has with one event, which is when all columns have all outcomes. */
  public double mostUnitsAnEvent() {
    return tests.stream().mapToDouble(odds -> OVERHEAD_UNITS + odds.mostUnits(stream)).sum();
  }

  /** The most work that a site has with this event. */
  public long units(Event event) {
    long units = keyUnits.applyAsLong(event);
    if (fixedUnits >= 0) {
      return units + fixedUnits;
    }
    for (Odds odds : tests) {
      units += OVERHEAD_UNITS + odds.cost(event);
    }
    return units;
  }
}

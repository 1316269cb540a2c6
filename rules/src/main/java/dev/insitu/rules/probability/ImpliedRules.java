package dev.insitu.rules.probability;

import dev.insitu.rules.Exact;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Predicate.ColumnRef;
import dev.insitu.rules.Predicate.EarlierRef;
import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.Predicate.Operator;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Bound;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.probability.totals.Count;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Finds simple conditions that hold in every world in which a {@link Rule.Compound} or a {@link
 * Rule.Sequence} does. Their filters then serve for the rule itself.
 */
public final class ImpliedRules {
  /** A filter needs no finer steps than this between nothing and a hit. */
  private static final long HIGHEST_NEED = 1 << 20;

  private ImpliedRules() {}

  /**
   * Lists of bounds, the most promising first. Whenever the body holds, some bound of every list is
   * reached. The filter of each bound includes the rule's WHERE.
   */
  public static List<List<Bound>> of(Schema stream, Rule.Body body) {
    if (body instanceof Rule.Compound compound) {
      return ofGoal(compound.where(), compound.goal());
    } else if (body instanceof Rule.Judged judged) {
      return of(
          stream,
          judged.exact() instanceof Exact.Steps steps ? steps.sequence() : judged.envelope());
    }
    Rule.Sequence sequence = (Rule.Sequence) body;
    List<Bound> bounds = new ArrayList<>();
    sequence.links().forEach(link -> addDistinctValues(stream, sequence.steps(), link, bounds));
    List<Predicate> tests = sequence.steps().stream().map(Rule.Step::predicate).toList();
    for (Predicate test : tests.stream().distinct().toList()) {
      Demand demand = new Demand(Aggregate.COUNT, 0, Collections.frequency(tests, test));
      bounds.add(
          new Bound(test, demand, "step " + sequence.steps().get(tests.indexOf(test)).name()));
    }
    return bounds.stream().distinct().map(List::of).toList();
  }

  /** The same bounds in smaller units, if any of them rounds fractions up. */
  public static Optional<List<Bound>> finer(List<Bound> bounds) {
    return bounds.stream().allMatch(bound -> bound.finer().isEmpty())
        ? Optional.empty()
        : Optional.of(bounds.stream().map(ImpliedRules::finer).toList());
  }

  private static Bound finer(Bound bound) {
    return bound
        .finer()
        .map(demand -> new Bound(bound.filter(), demand, bound.text() + ", in smaller units"))
        .orElse(bound);
  }

  /**
   * A count of the steps that pair off, such that the two of each pair must be at different sites.
   * It is empty if there is no such pair.
   */
  public static Optional<Bound> pairsAcrossSites(Rule.Sequence sequence) {
    List<Rule.Step> steps = sequence.steps();
    BitSet paired = new BitSet();
    List<String> names = new ArrayList<>();
    for (Rule.Link link : sequence.links()) {
      if (differing(link).contains(Count.SITE)
          && !paired.get(link.earlier())
          && !paired.get(link.step())) {
        paired.set(link.earlier());
        paired.set(link.step());
        names.add(steps.get(link.earlier()).name() + " and " + steps.get(link.step()).name());
      }
    }
    List<Predicate> tests =
        paired.stream().mapToObj(it -> steps.get(it).predicate()).distinct().toList();
    Demand all = new Demand(Aggregate.COUNT, 0, paired.cardinality());
    String text = "steps %s at different sites".formatted(String.join(", and ", names));
    return tests.stream()
        .filter(Predicate.Always.class::isInstance)
        .findAny()
        .or(() -> tests.stream().reduce(Predicate.Or::new))
        .map(any -> new Bound(any, all, text));
  }

  /** Whether every event that is relevant to the body passes the filter of this implied bound. */
  public static boolean countsAllEvents(Rule.Body body, Bound bound) {
    if (body instanceof Rule.Compound compound) {
      return bound.filter().equals(compound.where());
    }
    List<Predicate> passing =
        bound.filter() instanceof Predicate.Or either
            ? List.of(either, either.left(), either.right())
            : List.of(bound.filter());
    List<Predicate> relevant =
        body instanceof Rule.Judged judged
            ? judged.exact().relevance()
            : ((Rule.Sequence) body).steps().stream().map(Rule.Step::predicate).toList();
    return passing.contains(new Predicate.Always()) || passing.containsAll(relevant);
  }

  /** The rule that asks only for this bound. */
  public static Rule rule(Rule whole, Bound bound, double threshold) {
    return new Rule(
        whole.name(),
        whole.stream(),
        whole.sites(),
        whole.key(),
        whole.withinMs(),
        new Rule.Having(bound.filter(), List.of(bound.demand())),
        threshold,
        whole.quietMs(),
        whole.waitsForAllSites(),
        bound.text());
  }

  private static List<List<Bound>> ofGoal(Predicate where, Rule.Goal goal) {
    if (goal instanceof Bound bound) {
      Bound whole =
          new Bound(
              Predicate.both(where, bound.filter()),
              coarse(bound.demand()),
              bound.text(),
              bound.finer());
      return bound.demand().atLeast() == 0 ? List.of() : List.of(List.of(whole));
    }
    Rule.Junction junction = (Rule.Junction) goal;
    List<List<List<Bound>>> parts = junction.parts().stream().map(it -> ofGoal(where, it)).toList();
    if (junction.needsAll()) {
      return parts.stream()
          .flatMap(List::stream)
          .distinct()
          .sorted(Comparator.comparingLong(ImpliedRules::lowestNeed).reversed())
          .toList();
    }
    return parts.stream().anyMatch(List::isEmpty)
        ? List.of()
        : List.of(parts.stream().flatMap(part -> part.get(0).stream()).distinct().toList());
  }

  private static long lowestNeed(List<Bound> alternatives) {
    return alternatives.stream().mapToLong(it -> it.demand().atLeast()).min().orElseThrow();
  }

  /** A weaker demand with a small need. A large sum is counted in larger units, rounded up. */
  private static Demand coarse(Demand demand) {
    if (demand.atLeast() <= HIGHEST_NEED || demand.aggregate() != Aggregate.SUM) {
      return new Demand(
          demand.aggregate(), demand.value(), Math.min(HIGHEST_NEED, demand.atLeast()));
    }
    long unit = 10;
    while (demand.atLeast() / unit > HIGHEST_NEED) {
      unit *= 10;
    }
    Operand share =
        Expressions.call(
            ScalarFunction.DIVIDE, demand.value(), new Predicate.Literal(new Value.Int(unit)));
    return new Demand(
        Aggregate.SUM, Expressions.call(ScalarFunction.CEILING, share), demand.atLeast() / unit);
  }

  /** Two steps that must differ in a column need two values of it. */
  private static void addDistinctValues(
      Schema stream, List<Rule.Step> steps, Rule.Link link, List<Bound> bounds) {
    Rule.Step first = steps.get(link.earlier());
    Rule.Step second = steps.get(link.step());
    for (ColumnRef column : differing(link)) {
      String text =
          "steps %s and %s to differ in %s"
              .formatted(first.name(), second.name(), Expressions.text(column, stream));
      bounds.add(
          new Bound(
              new Predicate.Or(first.predicate(), second.predicate()),
              new Demand(Aggregate.COUNT_DISTINCT, column, 2),
              text));
    }
  }

  /** The columns in which the two events of a link can't be equal. */
  private static List<ColumnRef> differing(Rule.Link link) {
    List<ColumnRef> columns = new ArrayList<>();
    for (Predicate test : link.test().conjuncts().toList()) {
      if (test instanceof Predicate.Compare compare
          && List.of(Operator.NOT_EQUAL, Operator.LESS, Operator.GREATER)
              .contains(compare.operator())) {
        List<Operand> sides = List.of(compare.left(), compare.right());
        for (Operand side : sides) {
          if (side instanceof ColumnRef own && sides.contains(new EarlierRef(own.column()))) {
            columns.add(own);
          }
        }
      }
    }
    return columns;
  }
}

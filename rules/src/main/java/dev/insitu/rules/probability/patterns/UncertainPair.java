package dev.insitu.rules.probability.patterns;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.Predicate.Operator;
import dev.insitu.rules.Row;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.predicates.Columns;
import dev.insitu.rules.probability.predicates.Condition;
import dev.insitu.rules.probability.predicates.Odds;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates two compared steps of which the first is uncertain. That is #P-hard in general. But if
 * they are compared by one order and one inequality at most, a world need remember of all its first
 * steps only the best value, whose it is, and the best of anybody else.
 */
public final class UncertainPair {
  private static final int TRANSITION_UNITS = 150;
  private static final Operand ZERO = new Predicate.Literal(new Value.Int(0));
  private static final Operand ONE = new Predicate.Literal(new Value.Int(1));

  /** Beyond so many states, those go whose weights could not add up to a rounding error. */
  private static final int FEW_STATES = 64;

  private static final double NEGLIGIBLE = 1e-30;

  /**
   * A comparison with an expression of the first step's event on the left, and of the second's on
   * the right.
   */
  private record Sides(Operand first, Operator operator, Operand second) {}

  /** What a world remembers. A value is missing while no event has given one. */
  private record Best(Value value, Value owner, Value ofOthers) {
    static final Best NONE = new Best(Value.ABSENT, Value.ABSENT, Value.ABSENT);
  }

  /**
   * An event's sides of both comparisons, and its chance to suit neither step, the first, the
   * second or both.
   */
  private record Reading(Value offered, Value owner, Value asked, Value asker, double[] suits) {}

  private final List<Rule.Step> steps;
  private final Odds odds;
  private final Condition ofFirst;
  private final Sides order;
  private final Sides inequality;

  private UncertainPair(
      Schema stream,
      List<String> sites,
      List<Rule.Step> steps,
      Predicate ofFirst,
      Sides order,
      Sides inequality) {
    this.steps = steps;
    this.odds = PermutedSteps.odds(stream, sites, steps);
    this.ofFirst = Condition.of(ofFirst, true);
    this.order = order;
    this.inequality = inequality;
  }

  /**
   * It is empty unless the pattern is of this kind, and has about as many states as events. With
   * both comparisons that is so only for spans that overlap, since two open spans of different
   * owners are a match.
   */
  public static Optional<UncertainPair> of(Schema stream, List<String> sites, Rule.Sequence body) {
    List<Rule.Step> steps = body.steps();
    if (steps.size() != 2
        || body.links().isEmpty()
        || Columns.uncertain(stream, steps.get(0).predicate()).isEmpty()) {
      return Optional.empty();
    }
    Predicate ofFirst = new Predicate.Always();
    Sides order = null;
    Sides inequality = null;
    for (Predicate test : body.links().get(0).test().conjuncts().toList()) {
      Sides sides = test instanceof Predicate.Compare compare ? sidesOf(compare) : null;
      if (Expressions.operands(test).noneMatch(it -> reads(it, Predicate.ColumnRef.class))) {
        ofFirst = Predicate.both(ofFirst, test);
      } else if (sides == null
          || sides.operator() == Operator.EQUAL
          || (sides.operator() == Operator.NOT_EQUAL ? inequality : order) != null) {
        return Optional.empty();
      } else if (sides.operator() == Operator.NOT_EQUAL) {
        inequality = sides;
      } else {
        order = sides;
      }
    }
    if (order != null && inequality != null && !isOverlap(steps, order, inequality)) {
      return Optional.empty();
    }
    return Optional.of(
        new UncertainPair(
            stream,
            sites,
            steps,
            ofFirst,
            order != null ? order : new Sides(ONE, Operator.GREATER, ZERO),
            inequality != null ? inequality : new Sides(ONE, Operator.NOT_EQUAL, ZERO)));
  }

  private static boolean isOverlap(List<Rule.Step> steps, Sides order, Sides inequality) {
    return steps
            .get(1)
            .predicate()
            .conjuncts()
            .allMatch(
                test ->
                    test instanceof Predicate.Always
                        || steps.get(0).predicate().conjuncts().anyMatch(test::equals))
        && prefersHigh(order.operator())
        && order.second().equals(new Predicate.ColumnRef(Predicate.TIME))
        && inequality.second() instanceof Predicate.ColumnRef own
        && inequality.first().equals(new Predicate.EarlierRef(own.column()));
  }

  private static @Nullable Sides sidesOf(Predicate.Compare test) {
    if (!reads(test.left(), Predicate.ColumnRef.class)
        && !reads(test.right(), Predicate.EarlierRef.class)) {
      return new Sides(test.left(), test.operator(), test.right());
    } else if (reads(test.right(), Predicate.ColumnRef.class)
        || reads(test.left(), Predicate.EarlierRef.class)) {
      return null;
    }
    Operator mirrored =
        switch (test.operator()) {
          case LESS -> Operator.GREATER;
          case LESS_OR_EQUAL -> Operator.GREATER_OR_EQUAL;
          case GREATER -> Operator.LESS;
          case GREATER_OR_EQUAL -> Operator.LESS_OR_EQUAL;
          case EQUAL, NOT_EQUAL -> test.operator();
        };
    return new Sides(test.right(), mirrored, test.left());
  }

  private static boolean reads(Operand operand, Class<? extends Operand> kind) {
    return Expressions.leaves(operand).anyMatch(kind::isInstance);
  }

  /** It settles all that either step reads, since one event may suit both. */
  public Odds odds() {
    return odds;
  }

  /** It reads the events once, and holds those of one instant. */
  double probability(Iterable<Event> events, WorkBudget work) {
    List<Condition> tests = PermutedSteps.tests(steps, odds);
    Map<Best, Double> states = new LinkedHashMap<>(Map.of(Best.NONE, 1.0));
    List<Reading> instant = new ArrayList<>();
    long instantMs = 0;
    double matched = 0;
    for (Event event : events) {
      if (event.time() != instantMs) {
        matched += pass(instant, states, work);
        instant.clear();
        instantMs = event.time();
      }
      Row row = new Row.Pair(event, event);
      instant.add(
          new Reading(
              ofFirst.holds(row) ? Expressions.evaluate(order.first(), row) : Value.ABSENT,
              Expressions.evaluate(inequality.first(), row),
              Expressions.evaluate(order.second(), row),
              Expressions.evaluate(inequality.second(), row),
              PermutedSteps.suits(tests, odds, event, work)));
    }
    return Math.min(1, matched + pass(instant, states, work));
  }

  /**
   * Moves the states past the events of one instant, and returns the weight of the worlds that
   * match there.
   */
  private double pass(List<Reading> instant, Map<Best, Double> states, WorkBudget work) {
    Map<Best, Double> later = new LinkedHashMap<>();
    double matched = 0;
    for (Map.Entry<Best, Double> before : states.entrySet()) {
      Map<Best, Double> own = Map.of(before.getKey(), before.getValue());
      for (Reading event : instant) {
        work.charge((long) TRANSITION_UNITS * own.size());
        double[] suits = event.suits();
        boolean completes = completes(before.getKey(), event);
        Map<Best, Double> next = new LinkedHashMap<>();
        for (Map.Entry<Best, Double> state : own.entrySet()) {
          double weight = state.getValue();
          Best kept = withoutEnded(state.getKey(), event);
          matched += completes ? weight * (suits[2] + suits[3]) : 0;
          add(next, kept, weight * (suits[0] + (completes ? 0 : suits[2])));
          add(next, with(kept, event), weight * (suits[1] + (completes ? 0 : suits[3])));
        }
        own = pruned(next);
      }
      own.forEach((state, weight) -> add(later, state, weight));
    }
    states.clear();
    states.putAll(pruned(later));
    return matched;
  }

  private static void add(Map<Best, Double> states, Best state, double weight) {
    if (weight > 0) {
      states.merge(state, weight, Double::sum);
    }
  }

  private static Map<Best, Double> pruned(Map<Best, Double> states) {
    if (states.size() > FEW_STATES) {
      states.values().removeIf(weight -> weight < NEGLIGIBLE);
    }
    return states;
  }

  private boolean completes(Best best, Reading event) {
    return isPresent(event.asker())
        && satisfies(event.asker().equals(best.owner()) ? best.ofOthers() : best.value(), event);
  }

  private boolean satisfies(Value offered, Reading event) {
    boolean isStrict = order.operator() == Operator.GREATER || order.operator() == Operator.LESS;
    return isPresent(offered)
        && isPresent(event.asked())
        && (isStrict ? isBetter(offered, event.asked()) : !isBetter(event.asked(), offered));
  }

  /** Time only rises, so a value that it has passed is as good as none. */
  private Best withoutEnded(Best best, Reading event) {
    boolean ends =
        prefersHigh(order.operator())
            && order.second() instanceof Predicate.ColumnRef own
            && own.column() == Predicate.TIME;
    if (!ends || satisfies(best.ofOthers(), event)) {
      return best;
    }
    return satisfies(best.value(), event)
        ? new Best(best.value(), best.owner(), Value.ABSENT)
        : Best.NONE;
  }

  private Best with(Best best, Reading event) {
    if (!isPresent(event.offered()) || !isPresent(event.owner())) {
      return best;
    }
    boolean isOwner = event.owner().equals(best.owner());
    if (isBetter(event.offered(), best.value())) {
      return new Best(event.offered(), event.owner(), isOwner ? best.ofOthers() : best.value());
    }
    return !isOwner && isBetter(event.offered(), best.ofOthers())
        ? new Best(best.value(), best.owner(), event.offered())
        : best;
  }

  private boolean isBetter(Value present, Value other) {
    return !isPresent(other)
        || (prefersHigh(order.operator())
                ? Condition.order(present, other)
                : Condition.order(other, present))
            > 0;
  }

  private static boolean prefersHigh(Operator operator) {
    return operator == Operator.GREATER || operator == Operator.GREATER_OR_EQUAL;
  }

  private static boolean isPresent(Value value) {
    return !(value instanceof Value.Absent);
  }
}

package dev.insitu.rules;

import static dev.insitu.rules.Budgets.ample;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.rules.probability.Cost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Predicates that test several uncertain numbers against each other, in several places. */
class EntangledPredicateTest {
  private static final List<Schema> STREAMS =
      Script.parse(
              "CREATE STREAM s (k INT, x UNCERTAIN INT, y UNCERTAIN INT, z UNCERTAIN INT NULL,"
                  + " b UNCERTAIN BOOLEAN)")
          .streams();

  private final Random random = new Random(1);

  @Test
  void anEventsChanceIsTheWeightOfTheWorldsThatPass() {
    int accepted = 0;
    for (int trial = 0; trial < 400; trial++) {
      String having = random.nextBoolean() ? "COUNT(*) > 0" : "SUM(x) > 2";
      Evaluator evaluator;
      try {
        evaluator = Evaluator.of(rule(predicate(3), having));
      } catch (RuleException tooCostly) {
        continue;
      }
      accepted++;
      Value z = random.nextInt(8) == 0 ? Value.ABSENT : choice(1 + random.nextInt(5));
      Value b = new Value.Chance(random.nextDouble());
      List<Value> values = List.of(new Value.Int(0), choice(5), choice(4), z, b);
      assertThat(probability(evaluator, values))
          .isCloseTo(byWorlds(evaluator, new ArrayList<>(values), 1), within(1e-13));
    }
    assertThat(accepted).isGreaterThan(200);
  }

  @Test
  void aHundredClausesWithACommonPartAreCheap() {
    Rule rule = rule(anyOf(i -> "(x < y AND y < z AND x <> " + (100 + i) + ")"), "COUNT(*) > 0");
    Value any =
        new Value.Choice(
            IntStream.range(0, 64)
                .mapToObj(i -> new Value.Outcome(new Value.Int(i), 1. / 64))
                .toList());
    List<Value> values = List.of(new Value.Int(0), any, any, any, new Value.Chance(0));
    assertThat(probability(Evaluator.of(rule), values)).isEqualTo(64 * 63 * 62 / 6. / 64 / 64 / 64);
    assertThat(Cost.of(rule).units(new Event(0, "s0", values)))
        .isLessThan(WorkBudget.UNITS_PER_MILLISECOND / 3);
  }

  @Test
  void aHundredClausesWithoutOneAreRefused() {
    String where = anyOf(i -> "(x = %s AND y = %s AND z = %s)".formatted(i, i + 1, i + 2));
    assertThatExceptionOfType(RuleException.class)
        .isThrownBy(() -> rule(where, "COUNT(*) > 0"))
        .withMessageContaining("times the most that is allowed");
  }

  private static String anyOf(IntFunction<String> clause) {
    return IntStream.range(0, 100).mapToObj(clause).collect(Collectors.joining(" OR "));
  }

  private static Rule rule(String where, String having) {
    return Script.parseRule(
        "CREATE RULE r ON s PARTITION BY k WITHIN 1 HOUR WHERE %s HAVING %s WITH PROBABILITY >= 0.5"
            .formatted(where, having),
        STREAMS);
  }

  private static double probability(Evaluator evaluator, List<Value> values) {
    return evaluator.probability(List.of(new Event(0, "s0", values)), ample());
  }

  /** Settles the columns from this one on, and evaluates only events without any uncertainty. */
  private static double byWorlds(Evaluator evaluator, List<Value> values, int column) {
    if (column == values.size()) {
      return probability(evaluator, values);
    }
    Value value = values.get(column);
    List<Value.Outcome> outcomes = List.of(new Value.Outcome(value, 1));
    if (value instanceof Value.Choice choice) {
      outcomes = choice.outcomes();
    } else if (value instanceof Value.Chance chance) {
      outcomes =
          List.of(
              new Value.Outcome(new Value.Chance(1), chance.probability()),
              new Value.Outcome(new Value.Chance(0), 1 - chance.probability()));
    }
    double sum = 0;
    for (Value.Outcome outcome : outcomes) {
      values.set(column, outcome.value());
      sum += outcome.probability() * byWorlds(evaluator, values, column + 1);
    }
    values.set(column, value);
    return sum;
  }

  private Value choice(int outcomes) {
    double[] weights = random.doubles(outcomes).toArray();
    double total = Arrays.stream(weights).sum();
    return new Value.Choice(
        IntStream.range(0, outcomes)
            .mapToObj(i -> new Value.Outcome(new Value.Int(i), weights[i] / total))
            .toList());
  }

  private String predicate(int depth) {
    if (depth == 0 || random.nextInt(5) == 0) {
      return oneOf(
          "x < y", "y <= z", "z <> x", "x > 1", "y IN (0, 2)", "z IS NULL", "z = 1", "b", "k = 0");
    }
    return oneOf("(", "(", "NOT (")
        + predicate(depth - 1)
        + oneOf(" AND ", " OR ")
        + predicate(depth - 1)
        + ")";
  }

  private String oneOf(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}

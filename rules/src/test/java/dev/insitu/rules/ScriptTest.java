package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.insitu.rules.Predicate.ColumnRef;
import dev.insitu.rules.Predicate.Compare;
import dev.insitu.rules.Predicate.IsTrue;
import dev.insitu.rules.Predicate.Literal;
import dev.insitu.rules.Predicate.Not;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Demand;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptTest {
  private static final Predicate PREMIUM = new IsTrue(3);
  private static final Predicate ABROAD = new IsTrue(4);

  @Test
  void readsEveryClause() {
    String text =
        """
        create rule r on calls at sites (s0, 'o''s-1', s0) -- ; not the end 🙂
        partition by callee within 90 Seconds where premium
        having count(*) > 1 and sum(duration) >= 60 and count(distinct SITE) > -5
        with probability >= .5 quiet 1 minute wait for all sites""";
    List<Demand> demands =
        List.of(
            new Demand(Aggregate.COUNT, 0, 2),
            new Demand(Aggregate.SUM, 2, 60),
            new Demand(Aggregate.COUNT_DISTINCT, Predicate.SITE, 0));
    Predicate.Operand site = new Predicate.ColumnRef(Predicate.SITE);
    Predicate.Operand duration = new Predicate.ColumnRef(2);
    assertThat(Script.parseRule("-- 🙂\n" + text, Calls.EXAMPLES.streams()))
        .isEqualTo(
            new Rule(
                "r",
                Calls.EXAMPLES.streams().get(0),
                List.of("s0", "o's-1"),
                PartitionKey.of(Calls.EXAMPLES.streams().get(0), 1),
                90_000,
                new Rule.Having(PREMIUM, demands),
                0.5,
                60_000,
                true,
                text.replace("create", "CREATE") + ";",
                List.of(
                    new Total("COUNT(*)", Total.Kind.COUNT, PREMIUM, site, ">", 1),
                    new Total("SUM(duration)", Total.Kind.SUM, PREMIUM, duration, ">=", 60),
                    new Total(
                        "COUNT(distinct SITE)", Total.Kind.COUNT_DISTINCT, PREMIUM, site, ">", -5)),
                false,
                Optional.empty(),
                Optional.empty()));
  }

  @Test
  void notBindsTighterThanAndAndThatTighterThanOr() {
    assertThat(where("abroad OR NOT premium AND abroad"))
        .isEqualTo(new Predicate.Or(ABROAD, new Predicate.And(new Not(PREMIUM), ABROAD)));
  }

  @Test
  void readsEveryKindOfTest() {
    assertThat(where("premium = TRUE")).isEqualTo(PREMIUM);
    assertThat(where("FALSE = premium")).isEqualTo(new Not(PREMIUM));
    assertThat(where("premium <> TRUE")).isEqualTo(new Not(PREMIUM));
    assertThat(where("NOT NOT premium")).isEqualTo(PREMIUM);
    assertThat(where("callee NOT LIKE '+_8%'"))
        .isEqualTo(new Not(new Predicate.StartsWith(1, "+_8")));
    assertThat(where("callee LIKE '+8'")).isEqualTo(where("callee IN ('+8')"));
    assertThat(where("site NOT IN ('s0')"))
        .isEqualTo(new Not(new Predicate.In(Predicate.SITE, List.of(new Value.Text("s0")))));
    assertThat(where("-1 < duration"))
        .isEqualTo(
            new Compare(new Literal(new Value.Int(-1)), Predicate.Operator.LESS, new ColumnRef(2)));
  }

  @ParameterizedTest
  @CsvSource({"=,010", "<>,101", "!=,101", "<,100", "<=,110", ">,001", ">=,011"})
  void readsEveryComparison(String operator, String underAtAndOver) {
    Evaluator evaluator =
        Evaluator.of(Calls.rule("WHERE duration " + operator + " 1 HAVING COUNT(*) > 0", 1));
    for (int duration = 0; duration < 3; duration++) {
      assertThat(evaluator.isRelevant(Calls.premium("s0", duration, 1)))
          .isEqualTo(underAtAndOver.charAt(duration) == '1');
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HAVING COUNT(DISTINCT text) >= 50000",
        "HAVING SUM(count) > 10000000",
        "HAVING SUM(count) > 1000000 AND COUNT(DISTINCT site) >= 3",
        "HAVING COUNT(*) > 20 AND SUM(count) > 3600 AND COUNT(DISTINCT text) > 10",
        "HAVING SUM(count) > 2400 AND SUM(seconds) > 2400",
        "HAVING SUM(count) > 1000000 AND SUM(count) > 2000000",
        "HAVING COUNT(*) > 10000 AND COUNT(DISTINCT text) > 10000",
        "WHERE seconds > count HAVING SUM(seconds) >= 0",
        "PATTERN (wait rule) DEFINE wait AS TRUE, rule AS text <> site"
      })
  void accepts(String body) {
    String script =
        """
        CREATE STREAM stream (text TEXT, count INT, seconds UNCERTAIN INT);
        CREATE RULE r ON stream PARTITION BY count WITHIN 24 HOURS %s WITH PROBABILITY >= 1e-9;
        """;
    assertThatCode(() -> Filter.of(Script.parse(script.formatted(body)).rules().get(0)))
        .doesNotThrowAnyException();
  }

  private static Predicate where(String predicate) {
    return ((Rule.Having) Calls.rule("WHERE " + predicate + " HAVING COUNT(*) > 1", 1).body())
        .where();
  }
}

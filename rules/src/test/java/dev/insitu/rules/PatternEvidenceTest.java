package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.probability.patterns.PatternEvidence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PatternEvidenceTest {
  private static final String STEPS = "a AS kind = 0 AND odd, b AS kind = 1 AND odd, c AS kind = 2";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a b c) DEFINE " + STEPS,
        "(c a{12} b) DEFINE " + STEPS,
        "(PERMUTE(a, b) c a) DEFINE " + STEPS,
        "(a b c) DEFINE a AS kind = 0, b AS b.kind > a.kind AND b.site <> a.site, c AS odd"
      })
  void theFirstEventsHoldAMatchWheneverAllDo(String pattern) {
    Rule rule = rule(pattern);
    Evaluator evaluator = Evaluator.of(rule);
    PatternEvidence evidence = Objects.requireNonNull(PatternEvidence.of(rule, evaluator));
    SplittableRandom random = new SplittableRandom(1);
    int matches = 0;
    for (int trial = 0; trial < 200; trial++) {
      List<Event> window = new ArrayList<>();
      for (int count = random.nextInt(40), time = 0; count > 0; count--) {
        time += random.nextInt(3);
        int kind = Math.max(0, random.nextInt(-2, 3));
        window.add(event(time, "s" + random.nextInt(2), kind, 0.01 + 0.99 * random.nextDouble()));
      }
      List<Event> ranked =
          evidence.matchFirst(
              window, event -> event, WorkBudget.of(5 * WorkBudget.UNITS_PER_MILLISECOND));

      assertThat(ranked).containsExactlyInAnyOrderElementsOf(window);
      if (probability(evaluator, window) > 0) {
        matches++;
        assertThat(probability(evaluator, ranked.subList(0, evidence.steps()))).isPositive();
      }
    }
    assertThat(matches).isGreaterThan(20);
  }

  @Test
  void aWindowThatIsTooLargeToSearchStillShowsEachStep() {
    Rule rule = rule("(a b c) DEFINE " + STEPS);
    PatternEvidence evidence = Objects.requireNonNull(PatternEvidence.of(rule, Evaluator.of(rule)));
    List<Event> window = new ArrayList<>();
    for (int time = 0; time < 60_000; time++) {
      window.add(event(time, "s0", time / 20_000, 0.001));
    }

    assertThat(
            evidence
                .matchFirst(
                    window, event -> event, WorkBudget.of(5 * WorkBudget.UNITS_PER_MILLISECOND))
                .subList(0, 3))
        .extracting(event -> event.time() / 20_000)
        .containsExactly(0L, 1L, 2L);
  }

  private static double probability(Evaluator evaluator, List<Event> events) {
    return evaluator.probability(
        events.stream().sorted(Comparator.comparingLong(Event::time)).toList(), Budgets.ample());
  }

  private static Event event(long time, String site, int kind, double odd) {
    return new Event(
        time, site, List.of(new Value.Text("k"), new Value.Int(kind), new Value.Chance(odd)));
  }

  private static Rule rule(String pattern) {
    return Script.parse(
            """
            CREATE STREAM s (k TEXT, kind INT, odd UNCERTAIN BOOLEAN);
            CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE PATTERN %s WITH PROBABILITY >= 0.5;
            """
                .formatted(pattern))
        .rules()
        .get(0);
  }
}

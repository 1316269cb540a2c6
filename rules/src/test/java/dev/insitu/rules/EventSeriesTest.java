package dev.insitu.rules;

import static dev.insitu.rules.Budgets.ample;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.rules.probability.totals.EventSeries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventSeriesTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE premium HAVING COUNT(DISTINCT caller) >= 125",
        "WHERE premium HAVING COUNT(*) >= 150",
        "WHERE premium HAVING SUM(duration) > 3000",
        "WHERE abroad HAVING SUM(duration) > 150 AND COUNT(DISTINCT site) >= 4",
        "WHERE premium HAVING SUM(duration) > 3000 AND COUNT(DISTINCT site) >= 9",
        "WHERE abroad HAVING COUNT(DISTINCT caller) >= 8 AND COUNT(*) > 8 AND SUM(duration) > 99",
        "PATTERN (a b a a b) DEFINE a AS abroad AND duration > 9, b AS abroad AND premium"
      })
  void anyWalkOfWindowsHasTheProbabilitiesOfPlainListsEvenIfItIsInterrupted(String body) {
    List<Event> plain = new ArrayList<>();
    for (int i = 0; i < 900; i++) {
      String site = "s" + (int) Math.abs(3 * random.nextGaussian());
      String caller = "+" + random.nextInt(400);
      double premium = random.nextInt(20) == 0 ? random.nextInt(2) : random.nextDouble();
      plain.add(
          Calls.call(i / 3, site, caller, random.nextInt(40), premium, random.nextDouble(0.05)));
    }
    Evaluator evaluator = Evaluator.of(Calls.rule(body, 0.5));
    List<Event> series = EventSeries.of(plain);
    int from = 300;
    int until = 600;
    int inDoubt = 0;
    for (int trial = 0; trial < 150; trial++) {
      int reach = random.nextInt(10) == 0 ? 40 : 3;
      from = Math.max(0, Math.min(400, from + random.nextInt(-reach, reach + 1)));
      until = Math.max(from + 270, Math.min(from + 330, until + random.nextInt(-reach, reach + 1)));
      List<Event> window = series.subList(from, until);
      WorkBudget little = WorkBudget.of(random.nextInt(100_000));
      catchThrowableOfType(WorkBudget.Exceeded.class, () -> evaluator.probability(window, little));
      double expected = evaluator.probability(plain.subList(from, until), ample());
      assertThat(evaluator.isHit(window, ample())).isEqualTo(expected >= 0.5);
      assertThat(evaluator.probability(window, ample())).isCloseTo(expected, within(1e-13));
      inDoubt += expected > 0.001 && expected < 0.999 ? 1 : 0;
    }
    assertThat(inDoubt).isGreaterThan(50);
  }

  @Test
  void aWindowOnTheEdgeOfItsThresholdSlidesForAFractionOfItsCost() {
    List<Event> calls =
        IntStream.range(0, 9_000).mapToObj(i -> Calls.premium("s" + i % 3, 1, 0.4)).toList();
    WorkBudget once = ample();
    double probability = Evaluator.of(Calls.ROAMING).probability(calls.subList(0, 6_000), once);
    Evaluator evaluator =
        Evaluator.of(
            Calls.rule(
                "WHERE premium HAVING COUNT(DISTINCT site) >= 3 AND SUM(duration) > 2400",
                probability + 1e-10));
    List<Event> series = EventSeries.of(calls);
    WorkBudget work = WorkBudget.of(3_000 * once.spent() / 20);
    for (int from = 0; from < 3_000; from++) {
      assertThat(evaluator.isHit(series.subList(from, from + 6_000), work)).isFalse();
    }
  }

  @Test
  void aFewLargeAmountsNeedNoLargeTable() {
    Rule rule = Calls.rule("WHERE premium HAVING SUM(duration) > 16000000", 0.5);
    List<Event> calls =
        IntStream.range(0, 5)
            .mapToObj(i -> Calls.premium("s0", 5_400_001 + 7_919 * i, 0.5))
            .toList();
    assertThat(Evaluator.of(rule).probability(calls, WorkBudget.of(4_000_000))).isEqualTo(0.5);
  }

  @Test
  void aLargeWindowIsRuledOutOnlyIfTheUnseenCallsCannotCompleteIt() {
    Evaluator evaluator = Evaluator.of(Calls.HOT_NUMBER);
    Filter filter = Filter.of(Calls.HOT_NUMBER).get(0);
    List<Event> calls = calls(11_000, Integer.MAX_VALUE);
    int enough = 9_500;
    while (!evaluator.isHit(calls.subList(0, enough), ample())) {
      enough++;
    }
    for (int seen = 1_000; seen < enough; seen += 97) {
      List<Event> known = calls.subList(0, seen);
      double unseen = calls.subList(seen, enough).stream().mapToDouble(filter::weight).sum();
      assertThat(filter.mayHit(known, Map.of("s0", unseen), ample())).isTrue();
      assertThat(filter.mayHit(known, Map.of("s0", unseen / 4), ample())).isFalse();
    }
  }

  private List<Event> calls(int count, int callers) {
    return Stream.generate(() -> "+" + random.nextInt(callers))
        .limit(count)
        .map(caller -> Calls.call(0, "s0", caller, 60, random.nextDouble(), random.nextDouble()))
        .toList();
  }
}

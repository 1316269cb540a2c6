package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.probability.Crowd;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CrowdTest {
  private final Random random = new Random(1);

  @Test
  void anyStretchHasTheProbabilityOfThePlainList() {
    List<Event> plain = calls(2_000, 1_500);
    List<Event> crowd = Crowd.of(plain);
    List<Rule> rules =
        List.of(
            Calls.rule("WHERE premium HAVING COUNT(DISTINCT caller) >= 400", 0.8),
            Calls.rule("WHERE abroad HAVING COUNT(DISTINCT caller) >= 400", 0.8),
            Calls.rule("WHERE premium HAVING COUNT(*) >= 450", 0.8));
    for (int trial = 0; trial < 200; trial++) {
      int from = random.nextInt(1_000);
      int until = from + random.nextInt(850, 1_000);
      for (Rule rule : rules) {
        Evaluator evaluator = Evaluator.of(rule);
        assertThat(evaluator.probability(crowd.subList(from, until)))
            .isEqualTo(evaluator.probability(plain.subList(from, until)));
      }
    }
  }

  @Test
  void aLargeWindowIsRuledOutOnlyIfTheUnseenCallsCannotCompleteIt() {
    Evaluator evaluator = Evaluator.of(Calls.HOT_NUMBER);
    Filter filter = Filter.of(Calls.HOT_NUMBER).get(0);
    List<Event> calls = calls(11_000, Integer.MAX_VALUE);
    int enough = 9_500;
    while (!evaluator.isHit(calls.subList(0, enough))) {
      enough++;
    }
    for (int seen = 1_000; seen < enough; seen += 97) {
      List<Event> known = calls.subList(0, seen);
      double unseen = calls.subList(seen, enough).stream().mapToDouble(filter::weight).sum();
      assertThat(filter.mayHit(known, Map.of("s0", unseen))).isTrue();
      assertThat(filter.mayHit(known, Map.of("s0", unseen / 4))).isFalse();
    }
  }

  private List<Event> calls(int count, int callers) {
    return Stream.generate(() -> "+" + random.nextInt(callers))
        .limit(count)
        .map(caller -> Calls.call(0, "s0", caller, 60, random.nextDouble(), random.nextDouble()))
        .toList();
  }
}

package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** The exact sum of quotients grows longer with each divisor, and is needed only near a bound. */
class SumOfQuotientsTest {
  /** With a stands for the sum of quotients. Each is tried at ties, and a hair beside them. */
  private static final List<String> TESTS =
      List.of(
          "a > 20",
          "a >= 20",
          "a = 20",
          "a <> 20",
          "NOT (a < 20)",
          "a IN (3, 20)",
          "a BETWEEN 1 AND 20",
          "ABS(a - 20) > 0",
          "1 / (a - 20) IS NULL",
          "1 / (a - 20) > 0",
          "SQRT(a - 20) >= 0",
          "COALESCE(1 / (a - 20), 5) = 5",
          "a / COUNT(*) >= 20 / COUNT(*)",
          "a * a <= 400",
          "a > MAX(x) FILTER (WHERE x < -5000000000) OR a >= 20");

  @Example
  void eachWindowOfThousandsOfDivisorsTakesLittleWork() {
    SplittableRandom random = new SplittableRandom(1);
    List<Event> events =
        random.longs(20_000, 100_000, 100_000_000).mapToObj(y -> event(y * 19 / 10, y)).toList();
    WorkBudget work = WorkBudget.of(200 * WorkBudget.UNITS_PER_MILLISECOND);
    Judge.Series series = Judge.of(rule("AVG(x / y) > 1 AND SUM(x / y) > 5000")).over(events, work);

    assertThat(IntStream.rangeClosed(1, events.size()).filter(end -> series.isHit(0, end)).min())
        .hasValue(2_632);
  }

  /** The same test of a sum of whole numbers, which is never rounded, gives the right answer. */
  @Property(tries = 300, shrinking = ShrinkingMode.OFF)
  void aTieIsToldFromTheSmallestDifference(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Event> events = new ArrayList<>(List.of(event(1, 7), event(5, 1_000_000_007)));
    List<Event> rests = new ArrayList<>();
    for (long y : random.longs(20, 1L << 30, 1L << 31).toArray()) {
      long x = random.nextLong(y);
      events.add(event(x, y));
      rests.add(event(y - x, y));
    }
    events.addAll(rests);
    int hair = random.nextInt(-1, 2);
    events.add(event(hair, Long.MAX_VALUE));
    String test = TESTS.get(random.nextInt(TESTS.size()));
    Judge.Series series =
        Judge.of(rule(test.replace("a", "SUM(x / y)"))).over(events, Budgets.ample());
    String exact = "((SUM(y) * 0) + 20 + %d / %d)".formatted(hair, Long.MAX_VALUE);
    Judge expected = Judge.of(rule(test.replace("a", exact)));

    series.isHit(0, 30);

    assertThat(series.isHit(2, events.size()))
        .as("%s, with %d", test, hair)
        .isEqualTo(expected.probability(events.subList(2, events.size()), Budgets.ample()) == 1);
  }

  @Property(tries = 2000)
  void arithmeticOnFractionsGivesLowestTerms(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int most = random.nextBoolean() ? 13 : Integer.MAX_VALUE;
    BigInteger a = BigInteger.valueOf(random.nextInt(-most, most));
    BigInteger b = BigInteger.valueOf(random.nextInt(1, most));
    BigInteger c = BigInteger.valueOf(random.nextInt(-most, most));
    BigInteger d = BigInteger.valueOf(random.nextInt(1, most));
    Value left = Numbers.of(a, b);
    Value right = Numbers.of(c, d);

    assertThat(Numbers.add(left, right, 1))
        .isEqualTo(Numbers.of(a.multiply(d).add(c.multiply(b)), b.multiply(d)));
    assertThat(Numbers.add(left, right, -1))
        .isEqualTo(Numbers.of(a.multiply(d).subtract(c.multiply(b)), b.multiply(d)));
    assertThat(Numbers.multiply(left, right)).isEqualTo(Numbers.of(a.multiply(c), b.multiply(d)));
    assertThat(Numbers.divide(left, right)).isEqualTo(Numbers.of(a.multiply(d), b.multiply(c)));
  }

  private static Rule rule(String test) {
    return Script.parse(
            "CREATE STREAM s (x INT, y INT); CREATE RULE r ON s WITHIN 1 HOUR HAVING %s SETTLE 1 SECOND"
                .formatted(test))
        .rules()
        .get(0);
  }

  private static Event event(long x, long y) {
    return new Event(0, "s0", List.of(new Value.Int(x), new Value.Int(y)));
  }
}

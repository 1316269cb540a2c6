package dev.insitu.lab.worlds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.reference.Coins;
import dev.insitu.reference.Model.Bounds;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ReferenceTest {
  @Property(tries = 1500)
  void agreesWithAnEnumerationOfAllWorlds(@ForAll Random random) {
    Enumeration enumeration = new Enumeration(random);
    List<Event> window = Enumeration.events(random, random.nextInt(7), 4, 1);
    Reference reference = new Reference(enumeration.rule);

    double expected = enumeration.probability(window);

    assertThat(reference.probability(window)).isCloseTo(expected, within(1e-12));
    assertThat(reference.isHit(window))
        .isEqualTo(expected >= enumeration.rule.threshold() - Rule.TOLERANCE);
  }

  /** Each subset of the uncertain first steps was once a state of its own. */
  @Example
  void manyFirstStepsOfOneInstantThatCompareAlikeTakeNoRoom() {
    Rule rule =
        Script.parse(
                """
                CREATE STREAM s (k TEXT, n INT, shop TEXT, risky UNCERTAIN BOOLEAN);
                CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE PATTERN (a z NOT c)
                DEFINE a AS risky, z AS z.shop <> a.shop, c AS n < 0
                WITH PROBABILITY >= 0.5 SETTLE 3 SECONDS;
                """)
            .rules()
            .get(0);
    List<Event> window = new ArrayList<>();
    for (int n = 0; n <= 60; n++) {
      Value shop = new Value.Text(n < 60 ? "x" : "y");
      Value risky = new Value.Chance(n < 60 ? 0.02 : 0);
      window.add(
          new Event(n / 60, "s0", List.of(new Value.Text("k"), new Value.Int(n), shop, risky)));
    }

    assertThat(new Reference(rule).probability(window))
        .isCloseTo(1 - Math.pow(0.98, 60), within(1e-12));
  }

  @Property(tries = 300)
  void skipsNoWindowThatIsAHit(@ForAll Random random) {
    Rule rule = new Enumeration(random).rule;
    Reference reference = new Reference(rule);
    List<Event> events = new ArrayList<>(Enumeration.events(random, 150, 200, 3));
    events.sort(Comparator.comparingLong(Event::time));

    List<String> expected = new ArrayList<>();
    Map<String, Long> lastMs = new HashMap<>();
    for (Event end : events) {
      String key = rule.keyOf(end);
      List<Event> window =
          events.stream()
              .filter(event -> rule.keyOf(event).equals(key) && event.time() <= end.time())
              .filter(event -> event.time() > end.time() - rule.withinMs())
              .toList();
      if (reference.isRelevant(end)
          && end.time() - lastMs.getOrDefault(key, -1000L) >= rule.quietMs()
          && reference.probability(window) >= rule.threshold() - Rule.TOLERANCE) {
        lastMs.put(key, end.time());
        expected.add(key + "@" + end.time());
      }
    }

    assertThat(reference.alerts(events).stream().map(it -> it.key() + "@" + it.endMs()))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Property(tries = 100)
  void theEstimateForManyCoinsHoldsTheExactValue(
      @ForAll Random random, @ForAll @IntRange(min = 1, max = 3000) int count) {
    double[] coins = random.doubles(count, 0, random.nextDouble(0.01, 1)).toArray();
    double mean = Arrays.stream(coins).sum();
    long heads = Math.round(mean + random.nextGaussian() * Math.sqrt(mean));

    Bounds bounds = Coins.estimate(heads, coins);

    assertThat(Coins.atLeast(heads, coins)).isBetween(bounds.low(), bounds.high());
  }
}

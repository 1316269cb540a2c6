package dev.insitu.lab.worlds;

import static dev.insitu.lab.worlds.Budgets.ample;
import static dev.insitu.lab.worlds.FilterSoundnessTest.weightsBySite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.reference.Match;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Judge;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/** Rules with SETTLE, or with arithmetic on aggregates, against the possible worlds. */
@PropertyDefaults(tries = 2500, shrinking = ShrinkingMode.OFF)
class JudgedRulesTest {
  @Property
  void bothEvaluatorsGiveTheWeightOfTheWorldsInWhichTheRuleHolds(@ForAll long seed) {
    Trial trial = Trial.judged(seed, 10);
    Rule rule = trial.rule();
    List<Event> window = enumerable(trial);
    Assume.that(!window.isEmpty());
    // JoinMeaningTest has the worlds of a HAVING on several streams.
    Assume.that(!rule.text().contains("FILTER (ON"));
    double exact = PossibleWorlds.probability(rule, window);

    assertThat(
            List.of(
                Judge.of(rule).probability(window, ample()),
                new Reference(rule).probability(window)))
        .as("%s on %s", rule.text(), window)
        .allSatisfy(probability -> assertThat(probability).isCloseTo(exact, within(1e-12)));
  }

  @Property(tries = 500)
  void anEventIsRelevantIfItCountsInSomeWorld(@ForAll long seed) {
    Trial trial = Trial.judged(seed, 10);

    assertThat(trial.events().stream().filter(Evaluator.of(trial.rule())::isRelevant))
        .containsExactlyElementsOf(trial.relevant());
    assertThat(trial.events().stream().filter(new Reference(trial.rule())::isRelevant))
        .containsExactlyElementsOf(trial.relevant());
    assertThat(Script.parseRule(trial.rule().text(), trial.rule().stream().sources()))
        .isEqualTo(trial.rule());
  }

  /** The window is tried under the highest threshold that leaves it a hit. */
  @Property
  void noFilterRulesAHitOut(@ForAll long seed) {
    Trial trial = Trial.judged(seed, 8);
    List<Event> window = trial.relevant();
    double probability = Judge.of(trial.rule()).probability(window, ample());
    Assume.that(probability > 1e-9);

    for (Filter filter : Filter.of(trial.withThreshold(probability + 0.9 * Rule.TOLERANCE))) {
      assertThat(weightsBySite(filter, window).values().stream().mapToDouble(it -> it).sum())
          .as("%s: %s on %s", trial.rule().text(), filter.describe(), window)
          .isGreaterThanOrEqualTo(1);
      for (double unseenShare : new double[] {0, 0.2, 0.5, 1}) {
        Map<Boolean, List<Event>> byUnseen =
            window.stream()
                .collect(
                    Collectors.partitioningBy(any -> trial.random().nextDouble() < unseenShare));
        assertThat(
                filter.mayHit(
                    byUnseen.get(false), weightsBySite(filter, byUnseen.get(true)), ample()))
            .as("%s: %s on %s", trial.rule().text(), filter.describe(), byUnseen)
            .isTrue();
      }
    }
  }

  /** Both take short cuts from one window to the next, and the engine lacks the unread columns. */
  @Property(tries = 1500)
  void slidingWindowsHaveTheHitsThatEachHasByItself(@ForAll long seed) {
    Trial trial = Trial.judged(seed, 50);
    Rule rule = trial.rule();
    Reference reference = new Reference(rule);
    List<Event> events = trial.relevant();
    BitSet read = Evaluator.of(rule).columns();
    Judge judge = Judge.of(rule);
    Judge.Series series =
        judge.over(
            events.stream().map(event -> EngineEvaluatorTest.keepOnly(read, event)).toList(),
            ample());
    List<Long> alerted = new ArrayList<>();

    for (long endMs :
        events.stream()
            .filter(reference::makesWindow)
            .map(it -> it.time() + rule.leadMs())
            .distinct()
            .toList()) {
      int from = (int) events.stream().filter(it -> it.time() < rule.firstMs(endMs)).count();
      int until = (int) events.stream().filter(it -> it.time() <= rule.lastMs(endMs)).count();
      List<Event> window = events.subList(from, until);
      double probability = reference.probability(window);
      boolean isHit = probability >= rule.threshold() - Rule.TOLERANCE;

      assertThat(series.isHit(from, until)).as("%s on %s", rule.text(), window).isEqualTo(isHit);
      assertThat(series.probability(from, until))
          .as("%s on %s", rule.text(), window)
          .isCloseTo(probability, within(1e-12));
      if (isHit && rule.totals().isEmpty()) {
        List<Event> match =
            judge.match(window, ample()).stream().map(role -> window.get(role.position())).toList();
        assertThat(reference.probability(match)).as("%s on %s", rule.text(), window).isPositive();
      }
      if (isHit
          && (alerted.isEmpty() || endMs - alerted.get(alerted.size() - 1) >= rule.quietMs())) {
        alerted.add(endMs);
      }
    }
    if (events.stream().map(rule::keyOf).distinct().count() == 1) {
      assertThat(reference.alerts(events).stream().map(Match::endMs))
          .as("%s on %s", rule.text(), events)
          .containsExactlyElementsOf(alerted);
    }
  }

  /** Among many events, both rule windows out by the normal distribution. */
  @Property(tries = 12)
  void aBusyKeyHasTheHitsThatEachWindowHasByItself(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String test =
        List.of("> COUNT(*) / 2", "< COUNT(*) / 2", "BETWEEN 65 AND 85", "NOT BETWEEN 72 AND 78")
            .get(random.nextInt(4));
    Rule rule =
        Script.parse(
                ("CREATE STREAM s (b UNCERTAIN BOOLEAN); CREATE RULE r ON s WITHIN 150 MILLISECONDS"
                        + " HAVING COUNT(*) FILTER (WHERE b) %s WITH PROBABILITY >= 0.%d SETTLE 1 SECOND")
                    .formatted(test, random.nextInt(1, 10)))
            .rules()
            .get(0);
    List<Event> events =
        IntStream.range(0, 600)
            .mapToObj(
                time ->
                    new Event(
                        time,
                        "s0",
                        List.of(
                            new Value.Chance(
                                random.nextDouble(0.2, 0.8) + Math.sin(time / 60.0) / 8))))
            .toList();
    Reference reference = new Reference(rule);
    Judge.Series series = Judge.of(rule).over(events, ample());
    List<Integer> ends = IntStream.range(0, events.size()).boxed().toList();
    List<Integer> hits =
        ends.stream()
            .filter(end -> reference.isHit(events.subList(Math.max(0, end - 149), end + 1)))
            .toList();

    assertThat(ends.stream().filter(end -> series.isHit(Math.max(0, end - 149), end + 1)))
        .containsExactlyElementsOf(hits);
    assertThat(reference.alerts(events).stream().map(match -> (int) match.endMs()))
        .containsExactlyElementsOf(hits);
  }

  /** The relevant events, with as many of their uncertain values as can be enumerated quickly. */
  private static List<Event> enumerable(Trial trial) {
    BitSet read = trial.rule().columns();
    List<Event> window = new ArrayList<>();
    long worlds = 1;
    for (Event event : trial.events()) {
      List<Value> values = new ArrayList<>();
      for (Value value : event.values()) {
        long own = PossibleWorlds.count(new Event(0, "", List.of(value)));
        boolean stays =
            own == 1
                || (read.get(values.size())
                    && worlds * own <= 300
                    && trial.random().nextInt(4) > 0);
        worlds *= stays ? own : 1;
        values.add(
            stays
                ? value
                : value instanceof Value.Choice choice
                    ? choice.outcomes().get(0).value()
                    : new Value.Chance(trial.random().nextInt(2)));
      }
      window.add(new Event(event.time(), event.site(), values));
    }
    return window.stream().filter(event -> PossibleWorlds.isRelevant(trial.rule(), event)).toList();
  }
}

package dev.insitu.lab.worlds;

import static dev.insitu.lab.worlds.Budgets.ample;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Judge;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.rules.probability.patterns.PatternEvidence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window that is folded a page at a time gets the same answers as one that is held. */
class PagedEvaluatorTest {
  @Property(tries = 3000, shrinking = ShrinkingMode.OFF)
  void everyRuleHasTheSameProbability(@ForAll long seed) {
    Trial trial = Trial.of(seed, seed % 3 == 0 ? 80 : 16);
    List<Event> held = trial.relevant();
    int from = trial.random().nextInt(held.size() / 2 + 1);
    List<Event> window = held.subList(from, held.size());
    List<Event> paged = paged(held, trial.random()).subList(from, held.size());
    Evaluator evaluator = Evaluator.of(trial.rule());

    assertThat(evaluator.probability(paged, ample()))
        .as("%s on %s", trial.rule().text(), window)
        .isCloseTo(evaluator.probability(window, ample()), within(1e-12));
    boolean hit = evaluator.isHit(window, ample());
    assertThat(evaluator.isHit(paged, ample())).isEqualTo(hit);
    for (Filter filter : Filter.of(trial.rule())) {
      assertThat(!hit || filter.mayHit(paged, Map.of("s0", 0.01), ample())).isTrue();
    }
  }

  @Property(tries = 1000, shrinking = ShrinkingMode.OFF)
  void aPatternsEvidenceShowsEachStep(@ForAll long seed) {
    Trial trial = Trial.of(seed, 60);
    Evaluator evaluator = Evaluator.of(trial.rule());
    PatternEvidence pattern = PatternEvidence.of(trial.rule(), evaluator);
    if (pattern != null && evaluator.probability(trial.relevant(), ample()) > 0) {
      List<Event> paged = paged(trial.relevant(), trial.random());
      List<Event> shown =
          pattern.matchAmongFirst(pattern.steps(), paged, event -> event, ample()).stream()
              .limit(pattern.steps())
              .sorted(Comparator.comparingLong(Event::time))
              .toList();
      assertThat(evaluator.probability(shown, ample())).isPositive();
    }
  }

  @Property(tries = 1500, shrinking = ShrinkingMode.OFF)
  void everySlidingWindowWithSettleHasTheSameProbability(@ForAll long seed) {
    Trial trial = Trial.judged(seed, 24);
    assertJudgedAlike(trial.rule(), trial.relevant(), 12, trial.random());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COUNT(DISTINCT n) * 3 > 2 * COUNT(*)",
        "COUNT(DISTINCT n) = 30",
        "COUNT(DISTINCT n) FILTER (WHERE b) * 3 > COUNT(*)",
        "MAX(n + time) - MIN(n + time) > 80"
      })
  void totalsThatNeedEachValueAreTheSameWithRoomForAFew(String test) {
    SplittableRandom random = new SplittableRandom(1);
    Rule rule =
        Script.parse(
                ("CREATE STREAM s (n INT NULL, b UNCERTAIN BOOLEAN); CREATE RULE r ON s WITHIN 1 HOUR"
                        + " HAVING %s WITH PROBABILITY >= 0.5 SETTLE 1 SECOND")
                    .formatted(test))
            .rules()
            .get(0);
    List<Event> events = new ArrayList<>();
    for (int time = 0; time < 400; time++) {
      Value n = random.nextInt(20) == 0 ? Value.ABSENT : new Value.Int(random.nextInt(55));
      events.add(new Event(time, "s0", List.of(n, new Value.Chance(random.nextDouble()))));
    }

    assertThat(assertJudgedAlike(rule, events, 45, random)).hasSizeGreaterThan(1);
  }

  /** Returns the probabilities that occur. */
  private static Set<Double> assertJudgedAlike(
      Rule rule, List<Event> events, int length, SplittableRandom random) {
    Judge.Series held = Judge.of(rule).over(events, ample());
    Judge.Series paged = Judge.of(rule).over(paged(events, random), ample());
    Set<Double> found = new HashSet<>();
    for (int until = 1; until <= events.size(); until++) {
      int from = Math.max(0, until - length);
      found.add(held.probability(from, until));
      assertThat(paged.probability(from, until))
          .as("%s on %s", rule.text(), events.subList(from, until))
          .isCloseTo(held.probability(from, until), within(1e-12));
    }
    return found;
  }

  /** So few may be held that groups and partial matches take several passes. */
  private static List<Event> paged(List<Event> events, SplittableRandom random) {
    List<PagedList.Page<Event>> pages = new ArrayList<>();
    for (int from = 0, until; from < events.size(); from = until) {
      until = Math.min(events.size(), from + random.nextInt(1, 6));
      List<Event> page = events.subList(from, until);
      pages.add(new PagedList.Page<>(page.get(0).time(), page.size(), () -> page));
    }
    return PagedList.of(pages, random.nextInt(1, 7));
  }
}

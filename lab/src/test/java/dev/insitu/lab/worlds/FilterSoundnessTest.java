package dev.insitu.lab.worlds;

import static dev.insitu.lab.worlds.Budgets.ample;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.FilterChoice;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Unseen;
import dev.insitu.rules.probability.numbers.Moments;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/**
 * No filter rules a hit out. Each window is tried under the highest threshold that leaves it a hit,
 * where a filter has the least room.
 */
@PropertyDefaults(tries = 4000, shrinking = ShrinkingMode.OFF)
class FilterSoundnessTest {
  @Property
  void everyHitWeighsAtLeastOne(@ForAll long seed) {
    Trial trial = Trial.of(seed, 12);
    List<Event> window = trial.relevant();
    for (Filter filter : filtersOf(barelyHit(trial, window))) {
      assertThat(weightsBySite(filter, window).values().stream().mapToDouble(it -> it).sum())
          .as("%s: %s on %s", trial.rule().text(), filter.describe(), window)
          .isGreaterThanOrEqualTo(1);
      assertThat(window.stream().map(filter::weight))
          .allMatch(weight -> weight >= 0 && weight <= filter.heaviest());
    }
  }

  @Property
  void aHitMayHitWhicheverOfItsEventsAreUnseen(@ForAll long seed) {
    Trial trial = Trial.of(seed, 12);
    List<Event> window = trial.relevant();
    for (Filter filter : filtersOf(barelyHit(trial, window))) {
      for (double unseenShare : new double[] {0, 0.1, 0.2, 0.3, 0.5, 0.8, 1}) {
        List<Event> known = new ArrayList<>();
        List<Event> hidden = new ArrayList<>();
        for (Event event : window) {
          if (trial.random().nextDouble() < unseenShare) {
            hidden.add(event);
          } else {
            known.add(event);
          }
        }
        Map<String, Double> unseen = weightsBySite(filter, hidden);
        assertThat(filter.mayHit(known, unseen, ample()))
            .as("%s: %s on %s and %s", trial.rule().text(), filter.describe(), known, unseen)
            .isTrue();
      }
    }
  }

  @Property
  void theEventsThatCompleteAHitUseUpTheHeadroomOfTheOthers(@ForAll long seed) {
    Trial trial = Trial.of(seed, 12);
    List<Event> window = trial.relevant();
    for (Filter filter : filtersOf(barelyHit(trial, window))) {
      for (int split = 0; split < 16; split++) {
        List<Event> known = new ArrayList<>();
        List<Event> hidden = new ArrayList<>();
        double further = 0;
        for (Event event : window) {
          if (trial.random().nextInt(8) < split / 4) {
            hidden.add(event);
          } else if (trial.random().nextInt(8) < split % 4) {
            further += filter.chance(event);
          } else {
            known.add(event);
          }
        }
        double unseen = weightsBySite(filter, hidden).values().stream().mapToDouble(it -> it).sum();
        assertThat(filter.headroom(known, ample()).beside(unseen, ample()))
            .as("%s: %s on %s and %s", trial.rule().text(), filter.describe(), known, unseen)
            .isBetween(0.0, further);
      }
    }
  }

  @Property
  void aHitMayHitByTheMomentsOfItsKnownEvents(@ForAll long seed) {
    Trial trial = Trial.of(seed, 12);
    List<Event> window = trial.relevant();
    for (Filter filter : filtersOf(barelyHit(trial, window))) {
      for (int split = 0; split < 16; split++) {
        Moments known = Moments.NONE;
        List<Event> hidden = new ArrayList<>();
        for (Event event : window) {
          if (trial.random().nextInt(16) < split) {
            hidden.add(event);
          } else {
            known = known.plus(filter.moments(event, ample()));
          }
        }
        double unseen = weightsBySite(filter, hidden).values().stream().mapToDouble(it -> it).sum();
        assertThat(filter.mayHit(known, unseen))
            .as("%s: %s on %s and %s", trial.rule().text(), filter.describe(), known, unseen)
            .isTrue();
      }
    }
  }

  @Property(tries = 1000)
  void withNothingUnseenMayHitIsIsHit(@ForAll long seed) {
    Trial trial = Trial.of(seed, 12);
    List<Event> window = trial.relevant();
    for (Filter filter : filtersOf(trial.rule())) {
      assertThat(filter.mayHit(window, Map.of(), ample()))
          .isEqualTo(Evaluator.of(trial.rule()).isHit(window, ample()));
    }
  }

  /** A lane's rule hears only of levels, and of the heaviest of each site's totals. */
  @Property
  void aHitMayHitUnderTheLowestCeilingsThatItsSitesCouldKeep(@ForAll long seed) {
    Trial trial = Trial.of(seed, 12);
    List<Event> window = trial.relevant();
    Rule hit = barelyHit(trial, window);
    LaneRule rule =
        new LaneRule(
            new LaneSpec.Member(
                0,
                hit.text(),
                1,
                new FilterChoice(
                        trial.random().nextInt(filtersOf(hit).size()),
                        trial.random().nextBoolean() ? 0 : trial.random().nextInt(16))
                    .number(),
                Time.MIN_TIME,
                Time.MAX_TIME,
                false),
            hit);
    List<Event> known = new ArrayList<>();
    List<Event> hidden = new ArrayList<>();
    double unseenShare = trial.random().nextDouble();
    window.forEach(
        event -> (trial.random().nextDouble() < unseenShare ? hidden : known).add(event));
    Map<String, Integer> levels = new HashMap<>();
    for (int filter = 0; filter < rule.filters().size(); filter++) {
      double share = rule.share(filter);
      weightsBySite(rule.filters().get(filter), hidden)
          .forEach(
              (site, weight) -> levels.merge(site, WeightLevel.atLeast(weight * share), Math::max));
    }
    Map<String, Double> unseen = new HashMap<>();
    levels.forEach((site, level) -> unseen.put(site, WeightLevel.weight(level)));

    assertThat(rule.mayHit(known, Unseen.of(unseen), ample()))
        .as("%s on %s and %s", hit.text(), known, levels)
        .isTrue();
    assertThat(
            known.stream().mapToDouble(rule::partOfHit).sum()
                + levels.values().stream().mapToDouble(rule::partOfHit).sum())
        .as("%s on %s and %s", hit.text(), known, levels)
        .isGreaterThanOrEqualTo(1);
  }

  static List<Filter> filtersOf(Rule rule) {
    return Stream.concat(Filter.of(rule).stream(), Filter.further(rule).stream()).toList();
  }

  static Map<String, Double> weightsBySite(Filter filter, List<Event> events) {
    return events.stream()
        .collect(
            Collectors.groupingBy(
                Event::site, Collectors.collectingAndThen(Collectors.toList(), filter::weight)));
  }

  private static Rule barelyHit(Trial trial, List<Event> window) {
    double probability = Evaluator.of(trial.rule()).probability(window, ample());
    Rule rule = trial.withThreshold(probability + 0.99 * Rule.TOLERANCE);
    Assume.that(Evaluator.of(rule).isHit(window, ample()));
    return rule;
  }
}

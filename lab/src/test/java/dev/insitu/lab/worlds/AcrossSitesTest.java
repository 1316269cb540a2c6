package dev.insitu.lab.worlds;

import static dev.insitu.lab.worlds.Budgets.ample;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.FilterChoice;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.rules.ColumnRange;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Unseen;
import dev.insitu.rules.Value;
import dev.insitu.rules.filters.StepComparison;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.statistics.Statistics;

/** What rules out patterns whose steps must be at different sites never rules out a match. */
class AcrossSitesTest {
  private static final List<String> SITES = List.of("s0", "s1", "s2");
  private static final long EPOCH_MS = 1_800_000_000_000L;

  @Property(tries = 3000, shrinking = ShrinkingMode.OFF)
  void aMatchOfTwoStepsMayMatchUnderTheLowestCeilings(@ForAll long seed) {
    SplittableRandom dice = new SplittableRandom(seed);
    Map<String, List<ColumnRange>> ranges = new HashMap<>();
    for (String site : SITES) {
      int low = dice.nextInt(-3, 3);
      ranges.put(
          site, List.of(new ColumnRange(1, low, low + dice.nextInt(3)), new ColumnRange(2, -1, 2)));
    }
    LaneRule rule = member("(a b) DEFINE b AS b.site <> a.site AND " + test(dice, 2), ranges);
    for (int pair = 0; pair < 40; pair++) {
      List<Event> match = events(dice, 2);
      if (rule.evaluator().isHit(match, ample())) {
        int known = dice.nextInt(3);
        List<StepComparison.Box> unseen = new ArrayList<>();
        for (int step = 0; step < 2; step++) {
          Event event = match.get(step);
          if (step != known) {
            unseen.add(
                rule.unseenAt(
                    event.site(),
                    event.time() - dice.nextInt(2),
                    event.time() + dice.nextInt(2),
                    WeightLevel.atLeast(rule.weight(event))));
          }
        }
        Statistics.collect(unseen.stream().noneMatch(box -> box.ranges().isEmpty()));
        assertThat(
                rule.comparison()
                    .mayMatch(unseen, match.subList(known, Math.min(2, known + 1)), ample()))
            .as("%s on %s in %s", rule.rule().text(), match, unseen)
            .isTrue();
      }
    }
    Statistics.coverage(covered -> covered.check(true).count(count -> count > 500));
  }

  @Property(tries = 1000, shrinking = ShrinkingMode.OFF)
  void aMatchOfManyStepsMayHitWhicheverOfItsEventsAreUnseen(@ForAll long seed) {
    SplittableRandom dice = new SplittableRandom(seed);
    LaneRule rule =
        member(
            "(a b c d) DEFINE a AS x > %d, b AS b.site <> a.site, c AS c.site %s b.site, d AS x < %d AND d.site %s c.site"
                .formatted(
                    dice.nextInt(-4, 2),
                    oneOf(dice, "<>", "=", ">"),
                    dice.nextInt(5),
                    oneOf(dice, "<>", "<", "<=")),
            Map.of());
    for (int window = 0; window < 20; window++) {
      List<Event> all = events(dice, 6);
      List<Event> known = new ArrayList<>();
      Map<String, List<Event>> hidden = new HashMap<>();
      all.forEach(
          event ->
              (dice.nextBoolean()
                      ? known
                      : hidden.computeIfAbsent(event.site(), site -> new ArrayList<>()))
                  .add(event));
      Map<String, Double> unseen = new HashMap<>();
      for (int filter = 0; filter < rule.filters().size(); filter++) {
        for (Map.Entry<String, List<Event>> site : hidden.entrySet()) {
          unseen.merge(
              site.getKey(),
              rule.filters().get(filter).weight(site.getValue()) * rule.share(filter),
              Math::max);
        }
      }
      boolean isHit = rule.evaluator().isHit(all, ample());
      Statistics.collect(isHit);
      assertThat(!isHit || rule.mayHit(known, Unseen.of(unseen), ample()))
          .as("%s on %s and %s", rule.rule().text(), known, hidden)
          .isTrue();
    }
    Statistics.coverage(covered -> covered.check(true).count(count -> count > 500));
  }

  @Example
  void aBusyHomeAndOneStrayEventAreNoWayBackAndForth() {
    LaneRule rule =
        member(
            "(a b c d) DEFINE b AS b.site <> a.site, c AS c.site <> b.site, d AS d.site <> c.site",
            Map.of());
    double oneEvent = WeightLevel.weight(Lane.STANDARD_CLAIM);

    assertThat(rule.mayHit(List.of(), Unseen.of(Map.of("s0", 100.0, "s1", oneEvent)), ample()))
        .isFalse();
    assertThat(rule.mayHit(List.of(), Unseen.of(Map.of("s0", 100.0, "s1", 2 * oneEvent)), ample()))
        .isTrue();
  }

  private static LaneRule member(String pattern, Map<String, List<ColumnRange>> ranges) {
    Rule rule =
        Script.parse(
                "CREATE STREAM s (k TEXT, x INT, y DECIMAL(6, 1) NULL); CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE PATTERN "
                    + pattern
                    + ";")
            .rules()
            .get(0);
    int filter = FilterChoice.first(rule, FeatureLevel.V10).number();
    return new LaneRule(
        new LaneSpec.Member(0, rule.text(), 1, filter, Time.MIN_TIME, Time.MAX_TIME, false, ranges),
        rule);
  }

  private static List<Event> events(SplittableRandom dice, int count) {
    List<Event> events = new ArrayList<>();
    for (long timeMs = EPOCH_MS; events.size() < count; timeMs += dice.nextInt(4)) {
      Value y = dice.nextInt(8) == 0 ? Value.ABSENT : new Value.Int(dice.nextInt(-1, 4));
      events.add(
          new Event(
              timeMs,
              SITES.get(dice.nextInt(3)),
              List.of(new Value.Text("k"), new Value.Int(dice.nextInt(-3, 4)), y)));
    }
    return events;
  }

  private static String test(SplittableRandom dice, int depth) {
    return switch (depth == 0 ? 0 : dice.nextInt(6)) {
      case 1 -> "NOT " + test(dice, depth - 1);
      case 2, 3 ->
          "(" + test(dice, depth - 1) + oneOf(dice, " AND ", " OR ") + test(dice, depth - 1) + ")";
      case 4 ->
          "(a.y + "
              + number(dice, 1)
              + oneOf(dice, " IS NULL)", " IN (0, 1))", " BETWEEN 0 AND 2)");
      default ->
          "("
              + number(dice, 2)
              + oneOf(dice, " < ", " <= ", " > ", " >= ", " = ", " <> ")
              + number(dice, 1)
              + ")";
    };
  }

  private static String number(SplittableRandom dice, int depth) {
    return switch (depth == 0 ? 0 : dice.nextInt(5)) {
      case 1 -> oneOf(dice, "ABS(", "SQRT(") + number(dice, depth - 1) + ")";
      case 2, 3 ->
          "("
              + number(dice, depth - 1)
              + oneOf(dice, " + ", " - ", " * ", " / ")
              + oneOf(dice, number(dice, depth - 1), "3", "0.1")
              + ")";
      default ->
          oneOf(
              dice,
              "a.x",
              "b.x",
              "a.y",
              "b.y",
              "(b.time - a.time)",
              "(a.time - b.time)",
              "COALESCE(b.y, 9)");
    };
  }

  private static String oneOf(SplittableRandom dice, String... choices) {
    return choices[dice.nextInt(choices.length)];
  }
}

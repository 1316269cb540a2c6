package dev.insitu.lab.worlds;

import static dev.insitu.lab.worlds.Budgets.ample;
import static dev.insitu.lab.worlds.FilterSoundnessTest.weightsBySite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.simulator.Replay;
import dev.insitu.lab.simulator.Usage;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Judge;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleNotes;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.Assume;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** The filters of sums whose amounts are fractions. */
class FinerSumsTest {
  private static final List<String> SITES = List.of("s0", "s1", "s2");

  @Property(tries = 1500, shrinking = ShrinkingMode.OFF)
  void noneRulesAHitOut(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Rule rule = script(randomTest(random)).rules().get(0);
    List<Event> window =
        IntStream.range(0, random.nextInt(1, 8))
            .mapToObj(turn -> call(turn, "+1", random.nextInt(-1, 4), random.nextInt(0, 8)))
            .toList();
    Assume.that(Judge.of(rule).probability(window, ample()) == 1);

    assertThat(Filter.finer(rule)).as(rule.text()).isNotEmpty();
    for (Filter filter : Filter.finer(rule).values()) {
      int known = random.nextInt(window.size());
      List<Event> unseen = window.subList(known, window.size());
      assertThat(filter.weight(window))
          .as("%s on %s", rule.text(), window)
          .isGreaterThanOrEqualTo(1);
      assertThat(filter.mayHit(window.subList(0, known), weightsBySite(filter, unseen), ample()))
          .as("%s on %s, of which %d are known", rule.text(), window, known)
          .isTrue();
    }
  }

  @Example
  void smallQuotientsStayAtTheirSitesAndStillAddUp() {
    List<Event> calls = new ArrayList<>();
    for (int turn = 0; turn < 2_000; turn++) {
      calls.add(call(turn, "+" + turn % 21, 1, 10_000));
      if (turn % 500 == 0) {
        calls.add(call(turn, "spender", turn == 1_500 ? 26 : 25, 100));
      }
    }
    Script script = script("SUM(charge / credit) > 1");
    List<Command.Published> records = new ArrayList<>();

    Replay.Outcome outcome =
        new Replay(
                script,
                script.streams().get(0),
                SITES,
                Replay.Settings.of(Plan.ADAPTIVE),
                records::add)
            .play(calls.iterator());

    assertThat(records)
        .singleElement()
        .isInstanceOfSatisfying(
            Command.Alert.class, alert -> assertThat(alert.endMs()).isEqualTo(15_000));
    assertThat(Usage.sum(outcome.minutes()).records).isLessThan(100);
  }

  @Example
  void theyAlsoStayBesideACountThatEveryPhoneReaches() {
    List<Event> calls = new ArrayList<>();
    for (int turn = 0; turn < 2_000; turn++) {
      calls.add(call(30 * turn, "+" + turn % 21, 1, 10_000));
    }
    calls.add(call(60_000, "+1", 60, 100));
    Script script =
        script("SUM(charge / credit) + SUM(charge / (credit + 1)) > 0.5 AND COUNT(*) >= 2");
    List<Command.Published> records = new ArrayList<>();

    Replay.Outcome outcome =
        new Replay(
                script,
                script.streams().get(0),
                SITES,
                Replay.Settings.of(Plan.ADAPTIVE),
                records::add)
            .play(calls.iterator());

    assertThat(records)
        .singleElement()
        .isInstanceOfSatisfying(
            Command.Alert.class, alert -> assertThat(alert.endMs()).isEqualTo(600_000));
    assertThat(Usage.sum(outcome.minutes().subList(4, 10)).records).isLessThan(100);
  }

  @Example
  void aBoundUnderOneGetsNoWarningThatAllIsSent() {
    assertThat(RuleNotes.warnings(script("SUM(charge / credit) > 0.5").rules().get(0))).isEmpty();
    assertThat(RuleNotes.warnings(script("SUM(charge / credit) > 0").rules().get(0))).hasSize(1);
  }

  /** Many windows meet these bounds exactly. */
  private static String randomTest(SplittableRandom random) {
    List<String> sums =
        List.of(
            "SUM(charge / credit)",
            "SUM(charge / credit) / 3",
            "SUM(charge / credit) FILTER (WHERE charge > 1)",
            "SUM(charge / credit) + SUM(charge / (credit + 1))",
            "SUM(charge / credit) - COUNT(*) / 7");
    List<String> bounds = List.of(">= 1", "> 1", ">= 1 / 3", "> 0.5", ">= 0.0001", ">= 2");
    List<String> rests = List.of("", " AND COUNT(*) >= 2", " OR COUNT(*) >= 6");
    return "%s %s%s SETTLE 1 MINUTE"
        .formatted(
            sums.get(random.nextInt(sums.size())),
            bounds.get(random.nextInt(bounds.size())),
            rests.get(random.nextInt(rests.size())));
  }

  private static Script script(String having) {
    return Script.parse(
        "CREATE STREAM cdr (phone TEXT, charge INT, credit INT);"
            + " CREATE RULE spend ON cdr PARTITION BY phone WITHIN 1 HOUR HAVING %s;"
                .formatted(having));
  }

  private static Event call(int turn, String phone, int charge, int credit) {
    return new Event(
        10L * turn,
        SITES.get((turn + turn / 500) % SITES.size()),
        List.of(new Value.Text(phone), new Value.Int(charge), new Value.Int(credit)));
  }
}

package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.World;
import dev.insitu.lab.traffic.CarrierRules;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import dev.insitu.site.WorkLimits;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The busiest site of {@code benchmarks/many-rules put}, with a hundredth of its phones. It takes a
 * hundred times as long for the work that it counts. See journal/many-rules.md.
 */
class ManyRulesTest {
  private static final int SCALE = 100;

  /** A real leader spends half of its thread on the new events. */
  private static final int SLOWDOWN = 2 * SCALE;

  private static final long SLICE_UNITS = 8 * WorkBudget.UNITS_PER_MILLISECOND / SCALE;
  private static final double CALLS_PER_SECOND = 3 * 4_220.0 / SCALE;
  private static final int RULES = 197;
  private static final int HISTORY_SECONDS = 600;

  /** A put that was turned away is sent again, and one in three must be taken. */
  private static final int MOST_SECONDS = HISTORY_SECONDS + 3 * RULES + 60;

  /** So many rules are taken without lag, which is what the limit on preparations has gained. */
  private static final int SURE_RULES = 180;

  @Test
  @ExpectedToFail(
      value = "Beside 170 live rules, a site needs over a minute for twenty new ones.",
      withExceptions = KnownBug.class)
  void rulesThatArePutOneASecondDoNotLag() throws IOException {
    Stage stage =
        new Stage(
            Files.readString(Path.of("../examples/rules.sql")),
            1,
            Plan.ADAPTIVE,
            new Hardware(1, 10, List.of(60), 4, 1, false),
            ManyRulesTest::slowSitesDown);
    int phones = TrafficSpec.phonesFor(CALLS_PER_SECOND);
    Iterator<Event> calls =
        new Traffic(TrafficSpec.of(Scenario.ORDINARY, 1, 3, phones, (MOST_SECONDS + 2) * 1_000L))
            .atSite(0, 0);
    List<Rule> rules = CarrierRules.of(1, RULES);
    long startMs = stage.active().nowMs();

    int taken = 0;
    int mostLagging = 0;
    for (int second = 0, lastSecond = MOST_SECONDS; second < lastSecond; second++) {
      save(stage, calls, startMs, second * 1_000L);
      boolean puts = second >= HISTORY_SECONDS && taken < RULES;
      if (puts) {
        Command put = new Command.PutRule(rules.get(taken).text(), stage.active().nowMs());
        stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
      }
      stage.pass(1_000);
      mostLagging = Math.max(mostLagging, lagging(stage).size());
      if (mostLagging > (taken < SURE_RULES ? 1 : 2)) {
        throw new IllegalStateException(lagging(stage) + " lag already in second " + second);
      }
      if (puts && named(stage).containsKey(rules.get(taken).name()) && ++taken == RULES) {
        lastSecond = Math.min(MOST_SECONDS, second + 61);
      }
    }
    if (taken < RULES || named(stage).values().stream().anyMatch(rule -> rule.current() == null)) {
      throw new IllegalStateException("not all rules are live, and " + taken + " were taken");
    }

    int laggedAtOnce = mostLagging;
    KnownBug.breaks(() -> assertThat(laggedAtOnce).isZero());
  }

  private static Map<String, NamedRule> named(Stage stage) {
    return stage.active().coordinator().alertLog().ruleSet().named();
  }

  private static void slowSitesDown(World world) {
    WorkLimits usual = WorkLimits.USUAL;
    world.catchUpSlowdown = SLOWDOWN;
    world.workLimits =
        new WorkLimits(
            usual.mostItems(), usual.mostPageBytes(), SLICE_UNITS, usual.strategyBeats());
  }

  private static void save(Stage stage, Iterator<Event> calls, long startMs, long untilMs) {
    List<Event> events = new ArrayList<>();
    for (long timeMs = 0; timeMs <= untilMs; ) {
      Event call = calls.next();
      timeMs = call.time();
      events.add(new Event(startMs + timeMs, "s0", call.values()));
    }
    Batch batch = new Batch(stage.world.script.streams().get(0), null, 0, events);
    stage.world.sites.get("s0").get(0).save(BatchCodec.encode(batch));
  }

  private static List<String> lagging(Stage stage) {
    return stage.active().coordinator().ruleStatuses(stage.active().nowMs()).orElseThrow().stream()
        .filter(status -> status.lagMs() > 0)
        .map(RuleStatus::name)
        .toList();
  }
}

package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.RuleStatus;
import dev.insitu.lab.traffic.CarrierRules;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.wire.CommandCodec;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import dev.insitu.site.Batch;
import dev.insitu.site.BatchCodec;
import dev.insitu.site.WorkLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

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
  private static final int SECONDS = HISTORY_SECONDS + RULES + 60;

  @Test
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
        new Traffic(TrafficSpec.of(Scenario.ORDINARY, 1, 3, phones, (SECONDS + 2) * 1_000L))
            .atSite(0, 0);
    Iterator<Rule> rules = CarrierRules.of(1, RULES).iterator();
    long startMs = stage.active().nowMs();

    for (int second = 0; second < SECONDS; second++) {
      save(stage, calls, startMs, second * 1_000L);
      if (second >= HISTORY_SECONDS && rules.hasNext()) {
        Command put = new Command.PutRule(rules.next().text(), stage.active().nowMs());
        stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
      }
      stage.pass(1_000);
      assertThat(lagging(stage)).as("in second %d", second).hasSizeLessThanOrEqualTo(1);
    }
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

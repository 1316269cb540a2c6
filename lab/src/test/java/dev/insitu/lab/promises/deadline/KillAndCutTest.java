package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.PlannedFault;
import dev.insitu.lab.simulator.PlannedFault.Action;
import dev.insitu.lab.simulator.RecoveryReport;
import dev.insitu.lab.simulator.RecoveryRun;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The run of {@code RunningClusterTest} on a simulated clock, where no other program can slow it.
 * So here a late alert or a wrongly named site has no excuse.
 */
class KillAndCutTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyPromiseHolds(long seed) throws IOException {
    TrafficSpec traffic =
        TrafficSpec.of(Scenario.ORDINARY, seed, 3, 2_000, 30_000).withFraudsPerMinute(60, 1_000);
    RecoveryRun.Settings settings =
        new RecoveryRun.Settings(
            Script.parse(Files.readString(Path.of("../examples/rules.sql"))),
            List.of(traffic),
            3,
            3,
            new Hardware(1, 10, List.of(60, 90, 120), 2, 1, false, true),
            Long.MAX_VALUE,
            List.of(
                new PlannedFault(Action.KILL, "s1", 5_000, 4_000),
                new PlannedFault(Action.CUT, "s2", 14_000, 4_000)),
            List.of(),
            true);

    RecoveryReport report = new RecoveryRun(settings).run(1, step -> {});

    assertThat(report.violations()).isEmpty();
    assertThat(report.allDelays()).isNotEmpty();
  }
}

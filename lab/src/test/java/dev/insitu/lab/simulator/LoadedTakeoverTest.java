package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.history.Violation;
import dev.insitu.lab.simulator.PlannedFault.Action;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The small form of {@code insitu recovery}. The coordinators are so slow that work on all keys
 * takes them many seconds, although a storm alone leaves them idle most of the time.
 */
class LoadedTakeoverTest {
  private static final int PHONES = 16_000;
  private static final int SLOWDOWN = 100;

  @Test
  void noAlertIsLateWhenTheActiveLocationKeepsDying() throws IOException {
    RecoveryReport report =
        run(
            100_000,
            new PlannedFault(Action.KILL, "active-location", 60_000, 10_000),
            new PlannedFault(Action.KILL, "active-location", 72_000, 10_000),
            new PlannedFault(Action.KILL, "active-location", 84_000, 10_000));

    assertThat(report.violations()).isEmpty();
  }

  @Test
  void afterAllCoordinatorsRestartNoAlertIsLostAndNewMatchesAreOnTime() throws IOException {
    RecoveryReport report = restartOfAll();

    assertThat(report.violations()).allMatch(it -> it.kind() == Violation.Kind.LATE);
    RecoveryReport.CatchUp catchUp = report.catchUpAfter(report.faults().get(0));
    assertThat(catchUp.onTimeMs()).isZero();
    assertThat(catchUp.outageAlertedMs()).isLessThanOrEqualTo(15_000);
  }

  @Test
  @ExpectedToFail(
      value = "Slow coordinators need over 5 s to replay the keys of the outage.",
      withExceptions = AssertionError.class)
  void noAlertIsLateAfterAllCoordinatorsRestart() throws IOException {
    RecoveryReport report = restartOfAll();

    assertThat(report.violations()).isEmpty();
    assertThat(report.catchUpAfter(report.faults().get(0)).outageAlertedMs())
        .isLessThanOrEqualTo(5_000);
  }

  private static RecoveryReport restartOfAll() throws IOException {
    return run(60_000, new PlannedFault(Action.KILL, "all-coordinators", 30_000, 5_000));
  }

  private static RecoveryReport run(long spanMs, PlannedFault... faults) throws IOException {
    TrafficSpec traffic =
        TrafficSpec.of(Scenario.MIXED, 1, 4, PHONES, spanMs)
            .withOnset(0, 1)
            .withFraudsPerMinute(120, 1_000);
    RecoveryReport report =
        new RecoveryRun(
                new RecoveryRun.Settings(
                    Script.parse(Files.readString(Path.of("../examples/rules.sql"))),
                    List.of(traffic),
                    50,
                    6,
                    new Hardware(1, 10, List.of(60, 90, 120), 4, SLOWDOWN, false),
                    Long.MAX_VALUE,
                    List.of(faults),
                    List.of(),
                    true))
            .run(1, step -> {});
    assertThat(report.faults()).noneMatch(RecoveryReport.Inflicted::skipped);
    assertThat(report.sum(RecoveryReport.Step::refusals)).isZero();
    return report;
  }
}

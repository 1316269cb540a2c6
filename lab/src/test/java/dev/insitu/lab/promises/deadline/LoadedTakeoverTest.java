package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.history.Violation;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.PlannedFault;
import dev.insitu.lab.simulator.PlannedFault.Action;
import dev.insitu.lab.simulator.RecoveryReport;
import dev.insitu.lab.simulator.RecoveryRun;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The small form of {@code insitu recovery}. The coordinators are so slow that work on all keys
 * takes them many seconds, although a storm alone leaves them idle most of the time.
 */
class LoadedTakeoverTest {
  private static final int PHONES = 16_000;
  private static final int SLOWDOWN = 100;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noAlertIsLateWhenTheActiveLocationKeepsDying(boolean hasStandby) throws IOException {
    RecoveryReport report =
        run(
            hasStandby,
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
  void noAlertIsLateAfterAllCoordinatorsRestart() throws IOException {
    RecoveryReport report = restartOfAll();

    assertThat(report.violations()).isEmpty();
    assertThat(report.catchUpAfter(report.faults().get(0)).outageAlertedMs())
        .isLessThanOrEqualTo(5_000);
  }

  /** No owner lives long enough for the whole replay. */
  @Test
  void ownersThatKeepDyingFinishTheReplayOfALongOutage() throws IOException {
    RecoveryRun run =
        prepare(
            225_000,
            new PlannedFault(Action.KILL, "all-coordinators", 10_000, 100_000),
            new PlannedFault(Action.KILL, "active-location", 135_000, 10_000),
            new PlannedFault(Action.KILL, "active-location", 160_000, 10_000),
            new PlannedFault(Action.KILL, "active-location", 185_000, 10_000),
            new PlannedFault(Action.KILL, "active-location", 210_000, 10_000));
    RecoveryReport report = run.run(1, step -> {});

    assertThat(report.violations()).allMatch(it -> it.kind() == Violation.Kind.LATE);
    assertThat(report.catchUpAfter(report.faults().get(0)).outageAlertedMs()).isLessThan(20_000);
    CoordinatorMachine reader = run.world().coordinators.get(0);
    long outageEndBeat = reader.topology.beatOf(reader.nowMs() - 125_000);
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      assertThat(reader.coordinator().alertLog().checkpointOf(shard).beat())
          .isGreaterThan(outageEndBeat);
    }
  }

  private static RecoveryReport restartOfAll() throws IOException {
    return run(true, 60_000, new PlannedFault(Action.KILL, "all-coordinators", 30_000, 5_000));
  }

  private static RecoveryReport run(boolean hasStandby, long spanMs, PlannedFault... faults)
      throws IOException {
    RecoveryRun run = prepare(spanMs, faults);
    run.world().hasStandby = hasStandby;
    RecoveryReport report = run.run(1, step -> {});
    assertThat(report.faults()).noneMatch(RecoveryReport.Inflicted::skipped);
    assertThat(report.sum(RecoveryReport.Step::refusals)).isZero();
    return report;
  }

  private static RecoveryRun prepare(long spanMs, PlannedFault... faults) throws IOException {
    TrafficSpec traffic =
        TrafficSpec.of(Scenario.MIXED, 1, 4, PHONES, spanMs)
            .withOnset(0, 1)
            .withFraudsPerMinute(120, 1_000);
    return new RecoveryRun(
        new RecoveryRun.Settings(
            Script.parse(Files.readString(Path.of("../examples/rules.sql"))),
            List.of(traffic),
            50,
            6,
            new Hardware(1, 10, List.of(60, 90, 120), 4, SLOWDOWN, false),
            Long.MAX_VALUE,
            List.of(faults),
            List.of(),
            true));
  }
}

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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tests the benchmark itself: that its limits bind, and that its check notices when they do. */
@Tag("slow")
class RecoveryRunTest {
  private static final long SPAN_MS = 30_000;

  @Test
  void ampleHardwareKeepsEveryPromiseAndThreadsChangeNothing() throws IOException {
    List<PlannedFault> faults =
        List.of(
            new PlannedFault(Action.KILL, "s1", 5_000, 4_000),
            new PlannedFault(Action.CUT, "s2", 12_000, 4_000),
            new PlannedFault(Action.KILL, "active-last", 24_000, 4_000));
    RecoveryReport report = run(1, 1, faults, 1);

    assertThat(report.violations()).isEmpty();
    assertThat(report.faults()).noneMatch(RecoveryReport.Inflicted::skipped);
    assertThat(report.delays()).hasSizeGreaterThan(20);
    assertThat(run(1, 1, faults, 2).steps()).isEqualTo(report.steps());
  }

  @Test
  void theAlertsOfEveryVersionAreChecked() throws IOException {
    RecoveryReport report =
        run(1, 1, List.of(), PlannedChange.routine(script(), 5_000, SPAN_MS), 1);

    assertThat(report.violations()).isEmpty();
    assertThat(report.changes().outcomes()).hasSize(4).allMatch(it -> it.preparation().activated());
    assertThat(report.changes().lags()).isEmpty();
    assertThat(report.sum(RecoveryReport.Step::alerts))
        .isGreaterThan(run(1, 1, List.of(), 1).sum(RecoveryReport.Step::alerts));
  }

  @Test
  void aNarrowLineIsFilledAndMakesAlertsLate() throws IOException {
    RecoveryReport report = run(0.002, 1, List.of(), 1);

    // The line takes 2,500 bytes in a step.
    assertThat(report.steps())
        .allSatisfy(step -> assertThat(step.mostFromSite()).isBetween(2_490L, 2_510L));
    assertThat(report.count(Violation.Kind.LATE) + report.count(Violation.Kind.MISSED))
        .isPositive();
  }

  @Test
  void slowCoordinatorsAreBusyAndMakeAlertsLate() throws IOException {
    RecoveryReport report = run(1, 1_000, List.of(), 1);

    assertThat(report.steps()).anyMatch(step -> step.load() > 0.9);
    assertThat(report.count(Violation.Kind.LATE) + report.count(Violation.Kind.MISSED))
        .isPositive();
  }

  @Test
  void theLogAndTheStoreTakeProcessorTime() throws IOException {
    RecoveryReport free = run(hardware(false), List.of(), List.of(), 1);
    RecoveryReport charged = run(hardware(true), List.of(), List.of(), 1);

    assertThat(charged.violations()).isEmpty();
    assertThat(totalLoad(charged)).isGreaterThan(1.05 * totalLoad(free));
  }

  private static Hardware hardware(boolean chargesStorage) {
    return new Hardware(1, 10, List.of(80), 2, 10, false, chargesStorage);
  }

  private static double totalLoad(RecoveryReport report) {
    return report.steps().stream().mapToDouble(RecoveryReport.Step::load).sum();
  }

  private static RecoveryReport run(
      double siteMbits, double slowdown, List<PlannedFault> faults, int threads)
      throws IOException {
    return run(siteMbits, slowdown, faults, List.of(), threads);
  }

  private static RecoveryReport run(
      double siteMbits,
      double slowdown,
      List<PlannedFault> faults,
      List<PlannedChange> changes,
      int threads)
      throws IOException {
    return run(
        new Hardware(siteMbits, 10, List.of(80), 4, slowdown, false), faults, changes, threads);
  }

  private static RecoveryReport run(
      Hardware hardware, List<PlannedFault> faults, List<PlannedChange> changes, int threads)
      throws IOException {
    TrafficSpec traffic =
        TrafficSpec.of(Scenario.MIXED, 1, 4, 4_000, SPAN_MS).withFraudsPerMinute(120, 1_000);
    return new RecoveryRun(
            new RecoveryRun.Settings(
                script(), List.of(traffic), 50, 6, hardware, Long.MAX_VALUE, faults, changes, true))
        .run(threads, step -> {});
  }

  private static Script script() throws IOException {
    return Script.parse(Files.readString(Path.of("../examples/rules.sql")));
  }
}

package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.bench.Bench;
import dev.insitu.lab.bench.BenchReport;
import dev.insitu.lab.bench.FaultPlan;
import dev.insitu.lab.bench.FaultPlan.Aim;
import dev.insitu.lab.bench.FaultPlan.Harm;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.history.Violation.Kind;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Time;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class EndToEndTest {
  /** A machine that is slow enough breaks these without any bug. */
  private static final Set<Kind> MATTERS_OF_SPEED = Set.of(Kind.LATE, Kind.UNHEARD, Kind.STATUS);

  @Test
  @Timeout(600)
  void realProcessesLoseNothingAndAlertOnceThroughAKillAndACut(@TempDir Path folder)
      throws Exception {
    ClusterSpec shape = new ClusterSpec(3, Path.of("../examples/rules.sql"), Plan.ADAPTIVE);
    TrafficSpec traffic =
        TrafficSpec.of(Scenario.ORDINARY, 1, 3, 2_000, Time.FOREVER).withFraudsPerMinute(60, 1_000);
    FaultPlan faults = new FaultPlan(List.of(Harm.KILL, Harm.CUT), Aim.SITE_LEADER, 2, 4_000);

    try (LocalCluster cluster = LocalCluster.up(folder, shape, System.err::println)) {
      BenchReport report =
          Bench.run(
              cluster, new Bench.Spec(traffic, 20_000, 2_000, 0, faults), System.err::println);

      assertThat(report.violations()).allMatch(it -> MATTERS_OF_SPEED.contains(it.kind()));
      assertThat(report.checkedAlerts()).isPositive();
      assertThat(report.perThousandEvents().records()).isPositive();
    }
  }
}

package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One fault strikes at each moment of an alert's way, with round trips of 150 ms everywhere. The
 * match is completed just after a beat, and needs a pull. docs/timing.md adds up the times.
 */
class SlackTest {
  private static final String SLACK_LASTS =
      "The timeouts have the slack that the stall has earned.";

  enum Fault {
    NONE,
    OWNER,
    LOCATION,
    SITE_LEADER,
    OTHER_SITE,
    LOG_LEADER
  }

  @ParameterizedTest
  @EnumSource
  @Tag("slow")
  void anAlertHasTimeToSpare(Fault fault) {
    assertThat(timeAlerts(fault, true)).allMatch(ms -> ms <= 2_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"OWNER", "LOCATION"})
  @Tag("slow")
  void soItHasWithoutAStandby(Fault fault) {
    assertThat(timeAlerts(fault, false)).allMatch(ms -> ms <= 2_000);
  }

  @Test
  @Tag("slow")
  void soItHasIfALocationFailsAfterAShortStall() {
    assertThat(timeAlertsAfterAStall(Fault.LOCATION, true)).allMatch(ms -> ms <= 2_000);
  }

  @Test
  @Tag("slow")
  @ExpectedToFail(value = SLACK_LASTS, withExceptions = KnownBug.class)
  void soItHasIfALocationWithoutAStandbyFailsAfterAShortStall() {
    List<Long> tookMs = timeAlertsAfterAStall(Fault.LOCATION, false);
    KnownBug.breaks(() -> assertThat(tookMs).allMatch(ms -> ms <= 2_000));
  }

  @Test
  @Tag("slow")
  @ExpectedToFail(value = SLACK_LASTS, withExceptions = KnownBug.class)
  void soItHasIfASiteFailsAfterAShortStall() {
    List<Long> tookMs = timeAlertsAfterAStall(Fault.OTHER_SITE, true);
    KnownBug.breaks(() -> assertThat(tookMs).allMatch(ms -> ms <= 2_000));
  }

  private static List<Long> timeAlerts(Fault fault, boolean hasStandby) {
    return LongStream.range(0, 25)
        .map(step -> timeAlert(farStage(hasStandby), fault, 5 + 40 * step))
        .boxed()
        .toList();
  }

  private static List<Long> timeAlertsAfterAStall(Fault fault, boolean hasStandby) {
    List<Long> tookMs = new ArrayList<>();
    for (long afterMs = 5; afterMs < 1_000; afterMs += 160) {
      Stage stage = farStage(hasStandby);
      stage.world.coordinators.forEach(Machine::pause);
      stage.pass(250);
      stage.world.coordinators.forEach(Machine::resume);
      stage.pass(750);
      tookMs.add(timeAlert(stage, fault, afterMs));
    }
    return tookMs;
  }

  private static Stage farStage(boolean hasStandby) {
    Hardware far = new Hardware(1, 100, List.of(150), 4, 1, false, true);
    return new Stage(Stage.RULES, 2, Plan.ADAPTIVE, far, world -> world.hasStandby = hasStandby);
  }

  private static long timeAlert(Stage stage, Fault fault, long afterMs) {
    stage.call("s0", 3, 0.001);
    stage.pass(2_010);
    long savedMs = stage.active().nowMs();
    stage.call("s0", 1, 0.9);
    stage.call("s1", 1, 0.9);
    stage.pass(afterMs);
    victims(stage, fault).forEach(Machine::pause);
    stage.pass(3_000 - afterMs);
    assertThat(stage.alerts()).hasSize(1);
    return stage.servedMs(stage.alerts().get(0)) - savedMs;
  }

  private static List<? extends Machine> victims(Stage stage, Fault fault) {
    return switch (fault) {
      case NONE -> List.of();
      case OWNER ->
          stage.world.coordinators.stream()
              .filter(it -> Shards.contains(it.coordinator().ownedShards(), Shards.of("+1")))
              .toList();
      case LOCATION ->
          stage.world.coordinators.stream().filter(it -> it.coordinator().isActive()).toList();
      case SITE_LEADER -> List.of(stage.world.sites.get("s0").get(0).log.leader());
      case OTHER_SITE -> stage.world.sites.get("s2");
      case LOG_LEADER -> List.of(stage.world.alertLog.leader());
    };
  }
}

package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.state.PageStore;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.site.lane.FloodLimits;
import dev.insitu.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A phone has flooded s0 with more calls than a coordinator holds of one key, and its disk is full.
 */
class PausedKeyTest {
  private static final long MINUTE_MS = 60_000;

  private PageStore disk = PageStore.FULL;

  private final Stage stage =
      new Stage(
          """
          CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
          CREATE RULE two_sites ON calls PARTITION BY caller WITHIN 10 MINUTES WHERE premium
          HAVING COUNT(DISTINCT site) >= 2 WITH PROBABILITY >= 0.8 QUIET 10 MINUTES;
          """,
          1,
          world -> {
            world.eventsOfOneKey = 300;
            world.pageStore = page -> disk.write(page);
            world.floodLimits = new FloodLimits(64, 1_024);
          });

  @ParameterizedTest
  @ValueSource(ints = {12, 30})
  void aLaterMatchIsAlertedOnTime(int minutesAfterFlood) {
    flood(minutesAfterFlood);

    long endMs = callTwice("s0", "s1", 0);
    stage.pass(Timeouts.ALERT_DEADLINE_MS);

    assertThat(stage.alerts()).map(Command.Alert::endMs).containsExactly(endMs);
    assertThat(stage.pending(stage.active(), 10)).map(PendingWindow::key).containsExactly("+1");
  }

  @Test
  void aLaterMatchIsAlertedByANewOwnerThatMeetsItWithTheFlood() {
    flood(30);
    stage.world.coordinators.forEach(Machine::kill);
    long endMs = callTwice("s0", "s1", 0);
    stage.world.coordinators.forEach(Machine::start);
    stage.pass(20_000);

    assertThat(stage.alerts()).map(Command.Alert::endMs).containsExactly(endMs);
  }

  @Test
  void theGapNamesTheSitesOfAMatchThatWaitedBehindTheFlood() {
    flood(45);
    long endMs = callTwice("s1", "s2", 45);
    stage.pass(25 * MINUTE_MS);

    assertThat(stage.alerts()).isEmpty();
    assertThat(stage.gaps())
        .filteredOn(gap -> gap.fromMs() <= endMs && endMs <= gap.untilMs())
        .map(Command.Gap::site)
        .contains("s0", "s1", "s2");
  }

  @Test
  @ExpectedToFail(
      value = "No window is judged once it is over an hour old.",
      withExceptions = KnownBug.class)
  void thatMatchIsAlertedOnceTheDiskHasRoomAgain() {
    theGapNamesTheSitesOfAMatchThatWaitedBehindTheFlood();
    disk = PageStore.SIMULATED;
    stage.pass(2 * MINUTE_MS);

    KnownBug.breaks(() -> assertThat(stage.alerts()).isNotEmpty());
  }

  @Test
  void theFloodGetsItsVerdictOnceTheDiskHasRoomAgain() {
    flood(1);
    stage.pass(5 * MINUTE_MS);
    disk = PageStore.SIMULATED;
    stage.pass(2 * MINUTE_MS);

    assertThat(stage.alerts()).singleElement().matches(alert -> alert.unheard().isEmpty());
    assertThat(stage.pending(stage.active(), 10)).isEmpty();
  }

  /** One call at s1 may complete a match, which only all of the flood can decide. */
  private void flood(int minutesAgo) {
    long startMs = nowMs() - minutesAgo * MINUTE_MS;
    for (int batch = 0; batch < 100; batch++) {
      stage.call("s0", 10, 0.9, startMs + 10 * batch);
      stage.pass(10);
    }
    stage.call("s1", 1, 0.85, startMs + 1_000);
    stage.pass(20_000);
    assertThat(stage.alerts()).isEmpty();
  }

  private long callTwice(String site, String other, int minutesAgo) {
    long endMs = nowMs() - minutesAgo * MINUTE_MS;
    stage.call(site, 1, 0.9, endMs - 1);
    stage.call(other, 1, 0.9, endMs);
    return endMs;
  }

  private long nowMs() {
    return stage.world.sites.get("s0").get(0).nowMs();
  }
}

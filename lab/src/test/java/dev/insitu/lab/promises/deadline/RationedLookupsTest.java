package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A takeover in a storm whose keys are too many to look up. See journal/rationed-lookups.md. */
class RationedLookupsTest {
  private static final int NEED = 30;
  private static final int BATCH = 150;

  private Stage stage;
  private final List<String> storm = phones("+1", 3_000);

  /** Each lacks one call. */
  private final List<String> near = phones("+2", 200);

  private final List<String> completed = new ArrayList<>();
  private int batches;

  @Test
  void theLoadEndsAndEveryMatchIsAlertedOnceThroughASecondTakeover() {
    takeOver();
    storm(3_000, 8);
    stage.active().kill();
    stage.world.coordinators.stream().filter(it -> !it.isRunning()).forEach(Machine::start);
    storm(30_000, 2);

    assertThat(stage.active().coordinator().loadingShards()).isZero();
    assertThat(parkedKeys()).isZero();
    stage.pass(1_500);
    assertThat(stage.alerts())
        .extracting(it -> it.key())
        .containsExactlyInAnyOrderElementsOf(completed);
  }

  @Test
  void matchesThatGotNoLookupAreHeldForASiteThatIsCutOffDuringTheLoad() {
    takeOver();
    assertHeldForASiteThatIsCutOff();
  }

  private void assertHeldForASiteThatIsCutOff() {
    stage.cut("s0");
    storm(2_000, 50);
    storm(25_000, 0);

    assertThat(stage.alerts()).isEmpty();
    assertThat(stage.pending(stage.active(), 5_000)).extracting(it -> it.key()).containsAll(near);
    stage.heal("s0");
    stage.pass(40_000);
    assertThat(stage.alerts()).extracting(it -> it.key()).containsExactlyInAnyOrderElementsOf(near);
  }

  /** A lost, false or double alert is not expected, and so fails the test. */
  @Test
  @ExpectedToFail(
      value = "A match waits for its turn while lookups are rationed.",
      withExceptions = KnownBug.class)
  void matchesDuringTheLoadAreAlertedWithinTwoSeconds() {
    takeOver();
    storm(500, 8);
    storm(1_500, 0);
    int inTime = stage.alerts().size();
    storm(30_000, 0);

    List<?> alerted = stage.alerts().stream().map(it -> it.key()).sorted().toList();
    if (!alerted.equals(completed)) {
      throw new IllegalStateException("the alerts are for " + alerted);
    }
    KnownBug.breaks(() -> assertThat(inTime).isEqualTo(completed.size()));
  }

  @Test
  void aWarmStandbyAlertsThemWithinTwoSecondsAndParksNoKey() {
    killInAStorm(true);
    storm(500, 8);
    storm(1_500, 0);

    assertThat(stage.alerts()).map(it -> it.key()).containsExactlyInAnyOrderElementsOf(completed);
    assertThat(parkedKeys()).isZero();
  }

  @Test
  void itHoldsThemForASiteThatIsCutOffJustAfterItsPromotion() {
    killInAStorm(true);
    storm(1_500, 0);
    assertHeldForASiteThatIsCutOff();
  }

  private void killInAStorm(boolean hasStandby) {
    stage =
        new Stage(
            Stage.RULES.replace(">= 2 ", ">= " + NEED + " "),
            1,
            Plan.CENTRAL,
            new Hardware(10, 100, List.of(60, 90, 120), 4, 25, false),
            world -> {
              world.hasStandby = hasStandby;
              world.pieceLimits =
                  new PieceLimits(Integer.MAX_VALUE, 16 << 10, Long.MAX_VALUE, Long.MAX_VALUE);
            });
    for (int call = 1; call < NEED; call++) {
      call(call % 2 == 0 ? "s0" : "s1", near);
    }
    storm(20_000, 0);
    stage.active().kill();
  }

  private void takeOver() {
    killInAStorm(false);
    storm(1_500, 0);
    for (int second = 0; second < 15 && parkedKeys() == 0; second++) {
      storm(1_000, 0);
    }
    assertThat(parkedKeys()).as("keys without a lookup").isPositive();
  }

  private void storm(long spanMs, int matchesPerBeat) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += 500) {
      int first = batches++ * BATCH % storm.size();
      stage.world.sites.keySet().forEach(site -> call(site, storm.subList(first, first + BATCH)));
      List<String> matches = near.subList(completed.size(), completed.size() + matchesPerBeat);
      if (completed.addAll(matches)) {
        call("s2", matches);
      }
      stage.pass(500);
    }
  }

  private long parkedKeys() {
    return stage.active().coordinator().stats().stream().mapToLong(ShardStats::parkedKeys).sum();
  }

  private void call(String site, List<String> callers) {
    stage.save(site, callers, 1, stage.world.sites.get(site).get(0).nowMs());
  }

  private static List<String> phones(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + (100_000 + i)).toList();
  }
}

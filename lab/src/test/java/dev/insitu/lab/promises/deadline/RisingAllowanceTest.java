package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A site takes up its allowance while a new owner is loading the snapshots. A key is so near a hit
 * that an event under that allowance completes it, and the site has no reason to report the event.
 */
class RisingAllowanceTest {
  private Stage stage;
  private int phones;
  private boolean allows;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatHasBeenLookedUpIsAlertedInTime(boolean hasStandby) {
    takeOver(hasStandby, () -> {});
    comeNearAHit();

    assertALightCallCompletesTheMatch();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsAKeyThatOnlyTheLastOwnerKnew(boolean hasStandby) {
    takeOver(hasStandby, this::comeNearAHit);

    assertALightCallCompletesTheMatch();
  }

  /** Its calls are at the site whose snapshot is slow. */
  @Test
  void soIsAKeyThatNoSnapshotHasBroughtYet() {
    takeOver(false, () -> stage.call("s1", 2, 0.774));

    assertALightCallCompletesTheMatch();
  }

  @Test
  @ExpectedToFail(
      value = "Only the keys with the most sent events are looked up.",
      withExceptions = KnownBug.class)
  void soIsOneAmongManyBusierKeys() {
    takeOverAmongBusierKeys(false);

    List<Command.Alert> inTime = alertsInTimeAfterALightCall();
    KnownBug.breaks(() -> assertThat(inTime).hasSize(1));
  }

  @Test
  void aWarmStandbyAlertsThatOneInTimeToo() {
    takeOverAmongBusierKeys(true);

    assertALightCallCompletesTheMatch();
  }

  private void takeOverAmongBusierKeys(boolean hasStandby) {
    List<String> busier =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "+386" + i)
            .filter(key -> Shards.of(key) == Shards.of("+1"))
            .limit(20)
            .toList();
    takeOver(
        hasStandby,
        () -> {
          stage.call("s1", 2, 0.774);
          for (int call = 0; call < 3; call++) {
            stage.save("s1", busier, 0.55, nowMs());
          }
        });
  }

  private void takeOver(boolean hasStandby, Runnable before) {
    stage =
        new Stage(
            Stage.RULES,
            1,
            world -> {
              world.hasStandby = hasStandby;
              world.pieceLimits = new PieceLimits(2, 16, Long.MAX_VALUE, Long.MAX_VALUE);
            });
    stage.save("s1", newPhones(3_000), 0.3, nowMs());
    // The pulls for another key make the sites give up their allowances.
    stage.save("s0", List.of("+2", "+2"), 0.774, nowMs());
    stage.pass(5_000);
    before.run();
    stage.pass(70_000);
    stage.active().kill();
    stage.pass(3_000);
  }

  private void comeNearAHit() {
    stage.call("s0", 2, 0.774);
    stage.pass(2_000);
  }

  private void assertALightCallCompletesTheMatch() {
    assertThat(alertsInTimeAfterALightCall()).hasSize(1);
  }

  private List<Command.Alert> alertsInTimeAfterALightCall() {
    stage.world.fabric.tap(
        (atMs, from, to, message) ->
            allows |=
                from.startsWith("s2")
                    && message instanceof Message.Reports reports
                    && reports.statements().stream().anyMatch(RisingAllowanceTest::allows));
    for (int turn = 0; turn < 200 && !allows; turn++) {
      stage.save("s2", newPhones(100), 0.001, nowMs());
      stage.pass(500);
    }
    stage.pass(500);
    stage.call("s2", 1, 0.01);
    stage.pass(2_000);
    List<Command.Alert> inTime = stage.alerts();
    boolean loading = stage.active().coordinator().loadingShards() != Shards.NONE;
    stage.pass(200_000);

    if (!allows || loading == stage.world.hasStandby || stage.alerts().size() != 1) {
      throw new IllegalStateException(
          "allows: %s, loading: %s, alerts: %s".formatted(allows, loading, stage.alerts()));
    }
    return inTime;
  }

  private static boolean allows(Statement statement) {
    return statement instanceof Statement.Allowance allowance
        && allowance.level().highest(Time.MIN_TIME, Time.MAX_TIME) > WeightLevel.NONE;
  }

  private List<String> newPhones(int count) {
    return IntStream.range(0, count).mapToObj(i -> "+385" + phones++).toList();
  }

  private long nowMs() {
    return stage.active().nowMs();
  }
}

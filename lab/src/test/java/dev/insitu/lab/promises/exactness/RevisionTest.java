package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.SavedRecord;
import dev.insitu.protocol.proto.SavedRecords;
import dev.insitu.rules.Event;
import dev.insitu.site.log.Batch;
import dev.insitu.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An alert leaves out s0 and counts s1, and s1 is cut off before s0 returns. */
class RevisionTest {
  private static final String COSTLY_RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES
      WHERE premium HAVING COUNT(*) >= 4000 WITH PROBABILITY >= 0.4 QUIET 10 MINUTES;
      """;

  enum Takeover {
    NONE,
    BY_THE_STANDBY,
    BY_A_RESTART
  }

  private Stage stage = new Stage(Stage.RULES);

  @ParameterizedTest
  @EnumSource
  void aRevisionWaitsForAllThatItsSiteCameBackWith(Takeover takeover) {
    Stage cuts = new Stage(Stage.RULES.replace("0.6;", "0.6 QUIET 20 MINUTES;"));
    cuts.cut("s2");
    long thenMs = cuts.active().nowMs();
    cuts.call("s2", 1, 0.1, thenMs);
    cuts.pass(3_000);
    cuts.call("s0", 1, 0.8, thenMs + 2_000);
    cuts.call("s1", 1, 0.8, thenMs + 2_000);
    cuts.pass(5_000);
    cuts.cut("s1");
    cuts.pass(5_000);
    cuts.call("s2", 1, 0.9, thenMs + 1_000);
    cuts.pass(2_000);
    cuts.heal("s2");
    cuts.pass(20_000);
    if (takeover == Takeover.BY_THE_STANDBY) {
      cuts.active().kill();
      cuts.pass(10_000);
    } else if (takeover == Takeover.BY_A_RESTART) {
      cuts.restartCoordinators();
      cuts.pass(10_000);
    }
    cuts.heal("s1");
    cuts.pass(30_000);

    Command.Alert last = cuts.alerts().get(cuts.alerts().size() - 1);
    assertThat(last.unheard()).isEmpty();
    assertThat(last.probability()).isCloseTo(0.9348, within(1e-9));
  }

  @Test
  @ExpectedToFail(
      value = "Only s1 knows whether it has saved more of the window since it was cut off.",
      withExceptions = KnownBug.class)
  void aRevisionComesWhileASecondSiteOfItsWindowIsAway() {
    stage = new Stage(Stage.RULES.replace("0.6;", "0.6 QUIET 20 MINUTES;"));
    stage.cut("s2");
    long thenMs = stage.active().nowMs();
    stage.pass(3_000);
    stage.call("s0", 1, 0.8, thenMs + 2_000);
    stage.call("s1", 1, 0.8, thenMs + 2_000);
    stage.pass(5_000);
    stage.cut("s1");
    stage.pass(5_000);
    stage.call("s2", 1, 0.9, thenMs + 1_000);
    stage.pass(2_000);
    stage.heal("s2");
    stage.pass(20_000);
    List<Command.Alert> whileAway = stage.alerts();
    stage.heal("s1");
    stage.pass(30_000);

    assertThat(stage.alerts()).extracting(Command.Alert::revision).containsExactly(false, true);
    KnownBug.breaks(() -> assertThat(whileAway).hasSize(2));
  }

  /** The log has the window as of the first return of s2, the only one that the next owner sees. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnerThatMissedASecondCutWaitsForAllThatTheSiteCameBackWith(boolean hasStandby) {
    stage =
        new Stage(
            Stage.RULES.replace("0.6;", "0.6 QUIET 20 MINUTES;"),
            1,
            world -> world.hasStandby = hasStandby);
    stage.cut("s2");
    long thenMs = stage.active().nowMs();
    stage.call("s2", 1, 0.1, thenMs);
    stage.pass(3_000);
    stage.call("s0", 1, 0.8, thenMs + 2_000);
    stage.call("s1", 1, 0.8, thenMs + 2_000);
    stage.pass(5_000);
    stage.cut("s1");
    stage.pass(5_000);
    stage.call("s2", 1, 0.9, thenMs + 1_000);
    stage.pass(2_000);
    stage.heal("s2");
    stage.pass(10_000);
    CoordinatorMachine next = stage.world.coordinators.get(1);
    next.pause();
    stage.pass(3_000);
    stage.cut("s2");
    stage.call("s2", 1, 0.5, thenMs + 1_500);
    stage.pass(5_000);
    stage.heal("s2");
    stage.pass(10_000);
    next.resume();
    stage.pass(10_000);
    if (hasStandby) {
      // The third team has become the standby, and gives that part back.
      stage.world.coordinators.get(2).kill();
      stage.pass(10_000);
      stage.world.coordinators.get(2).start();
      stage.pass(10_000);
    }
    stage.cut("s0");
    stage.pass(3_000);
    stage.active().kill();
    stage.pass(10_000);
    assertThat(stage.active()).isSameAs(next);
    stage.heal("s1");
    stage.pass(10_000);
    stage.heal("s0");
    stage.pass(10_000);

    Command.Alert last = stage.alerts().get(stage.alerts().size() - 1);
    assertThat(last.unheard()).isEmpty();
    assertThat(last.probability()).isCloseTo(0.9656, within(1e-9));
  }

  /** The rule's watermark at s0 has passed the alert, but not the event that s0 saved after it. */
  @Test
  void anOwnerThatMissedAReturnWaitsForTheSitesBacklog() {
    stage =
        new Stage(
            Stage.RULES.replace("0.6;", "0.6 QUIET 20 MINUTES;"), 1, Plan.CENTRAL, world -> {});
    long thenMs = stage.active().nowMs();
    stage.cut("s0");
    stage.pass(3_000);
    stage.call("s1", 2, 0.9);
    stage.pass(5_000);
    stage.world.coordinators.forEach(Machine::kill);
    stage.heal("s0");
    stage.pauseRule("s0", 0, 1_000);
    stage.call("s0", 1, 0.9, thenMs);
    stage.pauseRule("s0", 0, 2_000);
    stage.world.coordinators.forEach(Machine::start);
    stage.pauseRule("s0", 0, 15_000);
    stage.pass(15_000);

    assertRevised();
  }

  /** The alert stands for all other windows, so only the revision can call for the gap. */
  @ParameterizedTest
  @CsvSource({"s0, NONE", "s0, BY_A_RESTART", "s1, NONE", "s1, BY_A_RESTART"})
  @Tag("slow")
  void aGapStandsForARevisionThatWaitsForASiteForOverAnHour(String away, Takeover takeover) {
    stage = new Stage(Stage.RULES.replace("0.6;", "0.6 QUIET 20 MINUTES;"));
    long earlyMs = stage.active().nowMs();
    stage.cut("s0");
    stage.pass(3_000);
    stage.call("s1", 2, 0.9);
    stage.pass(300_000);
    if (away.equals("s1")) {
      stage.cut("s1");
      stage.pass(300_000);
    }
    stage.call("s0", 1, 0.9, earlyMs);
    stage.pass(300_000);
    if (away.equals("s1")) {
      stage.heal("s0");
      stage.pass(300_000);
    }
    if (takeover == Takeover.BY_A_RESTART) {
      takeOver();
    }
    stage.pass(Time.LATEST_MS);
    stage.heal(away);
    stage.pass(60_000);

    assertThat(stage.alerts()).hasSize(1);
    long endMs = stage.alerts().get(0).endMs();
    assertThat(stage.gaps())
        .anyMatch(
            gap -> gap.site().equals(away) && gap.fromMs() <= endMs && endMs <= gap.untilMs());
  }

  @Test
  void aRevisionOutlivesATakeoverBetweenTheReturnsOfItsTwoSites() {
    alertAndLoseTheSecondSite();
    returnBriefly("s0");
    takeOver();
    stage.heal("s1");
    stage.pass(10_000);

    assertRevised();
  }

  @Test
  void anOwnerThatNeverHeardBothSitesAtOnceRevisesAsSoonAsItHasHeardEach() {
    alertAndLoseTheSecondSite();
    takeOver();
    returnBriefly("s0");
    stage.heal("s1");
    stage.pass(10_000);

    assertRevised();
  }

  @Test
  void aLateEventRevisesAnAlertAlthoughNoOwnerEverHeardBothSites() {
    stage = new Stage(Stage.RULES.replace("0.6;", "0.6 QUIET 20 MINUTES;"));
    long earlyMs = stage.active().nowMs();
    stage.cut("s0");
    stage.pass(3_000);
    stage.call("s1", 2, 0.9);
    stage.pass(5_000);
    stage.call("s0", 1, 0.9, earlyMs);
    stage.cut("s1");
    takeOver();
    returnBriefly("s0");
    takeOver();
    stage.heal("s1");
    stage.pass(10_000);

    assertRevised();
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "200, 0.02", "3000, 0.0015", "3000, 0.9"})
  void anOwnerThatNeverHeardASiteCountsItsEventsFromTheLog(int calls, double premium) {
    stage = new Stage(Stage.RULES.replace("0.6;", "0.6 QUIET 20 MINUTES;"));
    stage.cut("s0");
    stage.call("s0", 1, 0.9);
    stage.pass(3_000);
    stage.call("s1", calls, premium);
    stage.pass(5_000);
    stage.cut("s1");
    takeOver();
    stage.heal("s0");
    stage.pass(10_000);

    assertThat(stage.alerts())
        .extracting(Command.Alert::unheard)
        .containsExactly(List.of("s0"), List.of());
    double justOne = calls * premium * Math.pow(1 - premium, calls - 1);
    assertThat(stage.alerts().get(1).probability())
        .isCloseTo(1 - Math.pow(1 - premium, calls) - 0.1 * justOne, within(1e-9));
  }

  /** Only a few hundred events go along with an alert. The others would have followed it. */
  @ParameterizedTest
  @CsvSource({"200, 0.02", "600, 0.006", "1500, 0.003"})
  void soItDoesIfTheLastOwnerWasLostJustAfterTheAlert(int calls, double premium) {
    stage = new Stage(Stage.RULES.replace("0.6;", "0.6 QUIET 20 MINUTES;"), 1, Stage.NO_STANDBY);
    stage.cut("s0");
    stage.call("s0", 1, 0.9);
    stage.pass(3_000);
    List<Event> events =
        IntStream.range(0, calls)
            .mapToObj(call -> stage.batch("s1", List.of("+1"), premium + call * 1e-9, 2_000))
            .map(batch -> batch.events().get(0))
            .toList();
    assertThat(stage.offer("", new Batch(stage.world.script.streams().get(0), null, 0, events)))
        .isTrue();
    for (int step = 0; step < 5_000 && stage.alerts().isEmpty(); step++) {
      stage.pass(1);
    }
    stage.cut("s1");
    stage.restartCoordinators();
    stage.pass(10_000);

    stage.heal("s0");
    stage.pass(10_000);

    assertThat(stage.alerts())
        .extracting(Command.Alert::unheard)
        .containsExactly(List.of("s0"), List.of());
  }

  @Test
  void anAlertMayReferToEventsWhoseBlocksARestoredLogHadLost() {
    stage = new Stage(Stage.RULES.replace("0.6;", "0.6 QUIET 20 MINUTES;"));
    stage.pass(5_000);
    int length = stage.world.alertLog.length();
    stage.cut("s0");
    stage.call("s0", 1, 0.9);
    stage.pass(3_000);
    stage.call("s1", 200, 0.02);
    stage.pass(60_000);
    stage.restoreLog(length);
    stage.pass(60_000);
    assertThat(stage.active().coordinator().alertLog().counted().of(stage.alerts().get(0)))
        .singleElement()
        .satisfies(whole -> assertThat(whole.inBlocks()).hasSize(1));
    stage.cut("s1");
    takeOver();
    stage.heal("s0");
    stage.pass(10_000);

    assertThat(stage.alerts())
        .extracting(Command.Alert::unheard)
        .containsExactly(List.of("s0"), List.of());
  }

  @Test
  void aRevisionThatWaitsForASiteIsNotEvaluatedAgainMeanwhile() {
    stage = new Stage(COSTLY_RULES);
    stage.cut("s0");
    long earlyMs = stage.active().nowMs();
    stage.pass(3_000);
    stage.call("s1", 8_000, 0.5);
    stage.pass(10_000);
    // These are saved after the alert, so the events that the log has of s1 are too old to count.
    IntStream.range(0, 100).forEach(batch -> stage.call("s0", 80, 0.48 + batch * 1e-4, earlyMs));
    stage.cut("s1");
    takeOver();
    stage.heal("s0");
    stage.pass(20_000);
    long before = costlyTasks();
    stage.pass(30_000);

    assertThat(stage.alerts()).hasSize(1);
    assertThat(costlyTasks()).isPositive().isEqualTo(before);

    stage.heal("s1");
    stage.pass(20_000);
    assertThat(stage.alerts()).last().matches(last -> last.revision() && last.unheard().isEmpty());
  }

  /** Of a certain alert the log has only the evidence, which is too little once s1 is back. */
  @ParameterizedTest
  @CsvSource({"0.5, 2000", "0.5, 4000", "0.49, 2000"})
  void aCostlyRevisionIsWorkedOutAnewIfASecondSiteReturnsMeanwhile(double premium, int apartMs) {
    stage = new Stage(COSTLY_RULES);
    stage.cut("s0");
    IntStream.range(0, 100).forEach(batch -> stage.call("s0", 80, premium + batch * 1e-5));
    stage.pass(3_000);
    stage.call("s1", 4_000, 1);
    stage.pass(10_000);
    stage.cut("s1");
    takeOver();
    stage.active().backgroundSlowdown = 500;
    stage.heal("s0");
    stage.pass(apartMs);
    stage.heal("s1");
    stage.pass(300_000);

    assertThat(stage.alerts()).extracting(Command.Alert::probability).containsExactly(1.0, 1.0);
    assertThat(stage.alerts().get(1).unheard()).isEmpty();
  }

  /** The log loses the alert and can't raise it again, since s1 is cut off by then. */
  @Test
  void anAlertFromABackupIsRevised() {
    int copy = stage.world.alertLog.length();
    alertAndLoseTheSecondSite();
    List<SavedRecord> backup = stage.active().coordinator().alertLog().records().saved(0, 9, 9_999);
    stage.restoreLog(copy);
    stage.pass(5_000);
    append(new Command.Restored(copy, stage.active().nowMs()));
    // This alert takes the owner past the offset that the restored one gets.
    long otherMs = stage.active().nowMs() - 30 * 60_000;
    stage.call("s2", 2, 0.9, otherMs);
    stage.pass(5_000);

    append(
        new Command.Envelope(
            CommandBody.newBuilder()
                .setRestoreRecords(SavedRecords.newBuilder().addAllRecords(backup))
                .build()));
    stage.heal("s0");
    stage.heal("s1");
    stage.pass(10_000);

    assertThat(stage.alerts()).extracting(Command.Alert::revision).containsExactly(false, true);
    assertThat(stage.alerts().get(0).endMs()).isEqualTo(otherMs);
    assertThat(stage.alerts().get(1).probability()).isCloseTo(0.972, within(1e-9));
  }

  private void append(Command command) {
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
    stage.pass(2_000);
  }

  private void alertAndLoseTheSecondSite() {
    stage.cut("s0");
    stage.call("s0", 1, 0.9);
    stage.pass(3_000);
    stage.call("s1", 2, 0.9);
    stage.pass(300_000);
    stage.cut("s1");
    stage.pass(3_000);
  }

  private void returnBriefly(String site) {
    stage.heal(site);
    stage.pass(10_000);
    stage.cut(site);
    stage.pass(3_000);
  }

  private void takeOver() {
    stage.restartCoordinators();
    stage.pass(10_000);
  }

  private long costlyTasks() {
    return stage.world.coordinators.stream().mapToLong(CoordinatorMachine::costlyTasks).sum();
  }

  private void assertRevised() {
    assertThat(stage.alerts())
        .extracting(Command.Alert::unheard)
        .containsExactly(List.of("s0"), List.of());
    assertThat(stage.alerts().get(1).probability()).isCloseTo(0.972, within(1e-9));
  }
}

package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.log.SavedBatch;
import dev.insitu.site.store.SavedEvent;
import dev.insitu.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A site loses the end of its log, or all of it, while the coordinators remember. */
class LostSiteLogTest {
  private Stage stage = new Stage(Stage.RULES);

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 10000", "2, 0", "2, 10000"})
  void anAcceptedLossLeavesAGapAndNoNumberIsUsedAgain(int teamSize, long downMs) {
    stage = new Stage(Stage.RULES, teamSize);
    long kept = save("s2", "+kept", 0.9);
    int copy = member().log.length();
    long lostMs = member().nowMs();
    long lost = save("s2", "+lost", 0.9);
    stage.pass(8_000);

    restart(member().log::forceRestore, copy, downMs);
    long next = save("s2", "+new", 0.9);
    assertThat(next).isGreaterThan(lost);
    assertOneGapAround(lostMs);
    assertThat(read(0)).containsExactly(kept, next);
    assertThat(read(lost)).containsExactly(next);

    for (String caller : List.of("+kept", "+lost", "+new")) {
      save("s0", caller, 0.9);
    }
    assertThat(stage.alerts()).extracting(Command.Alert::key).containsExactly("+kept", "+new");
    assertThat(stage.alerts()).allMatch(alert -> alert.unheard().isEmpty());
    assertThat(stage.alerts().get(1).evidence()).extracting(Command.Exhibit::seq).contains(next);

    restart(length -> {}, 0, 0);
    stage.restartCoordinators();
    stage.pass(10_000);
    assertThat(save("s2", "+later", 0.9)).isEqualTo(next + 1);
    assertOneGapAround(lostMs);
  }

  /** The coordinators rely on the site to send this key's events, and the site has forgotten. */
  @Test
  void aForgottenPromiseHidesNoMatch() {
    int copy = member().log.length();
    save("s0", "+1", 0.99);
    save("s1", "+1", 0.58);
    assertThat(stage.alerts()).isEmpty();

    restart(member().log::forceRestore, copy, 0);
    save("s2", "+1", 0.1);
    assertThat(stage.alerts()).extracting(Command.Alert::key).containsExactly("+1");
  }

  @Test
  void aSiteWithoutAnyDiskStaysOutUntilTheLossIsAccepted() {
    long lostMs = member().nowMs();
    long lost = save("s2", "+lost", 0.9);
    restart(member().log::restore, 0, 0);
    assertThat(member().site().catalog().streams()).isEmpty();
    assertThat(stage.gaps()).isEmpty();
    save("s0", "+other", 0.9);
    save("s1", "+other", 0.9);
    assertThat(stage.alerts()).extracting(Command.Alert::unheard).containsExactly(List.of("s2"));

    byte[] acceptance = member().site().entryToAcceptLoss().orElseThrow();
    for (int times = 0; times < 2; times++) {
      member().log.append(member(), acceptance);
      stage.pass(5_000);
    }
    assertOneGapAround(lostMs);
    assertThat(save("s2", "+new", 0.9)).isGreaterThan(lost);
    save("s0", "+lost", 0.9);
    save("s0", "+new", 0.9);
    assertThat(stage.alerts())
        .filteredOn(alert -> !alert.revision())
        .extracting(Command.Alert::key)
        .containsExactly("+other", "+new");
  }

  @ParameterizedTest
  @CsvSource({"' WAIT FOR ALL SITES', 0, 2", "'', 1, 1", "'', 1, 2"})
  void aWindowThatWaitsForAnotherSiteStaysListedThroughALoss(
      String clause, int callsBeforeTheCut, int callsElsewhere) {
    stage = new Stage(Stage.RULES.replace("0.6;", "0.6" + clause + ";"));
    stage.call("s1", callsBeforeTheCut, 0.9);
    stage.pass(3_000);
    stage.cut("s1");
    stage.call("s0", callsElsewhere, 0.9);
    stage.pass(5_000);
    List<PendingWindow> listed = stage.pending(stage.active(), 10);
    assertThat(listed).hasSize(1);

    stage.world.sites.get("s2").forEach(Machine::kill);
    member().log.forceRestore(member().log.length());
    stage.world.sites.get("s2").forEach(Machine::start);
    List<List<PendingWindow>> pages = new ArrayList<>();
    for (int asked = 0; asked < 100; asked++) {
      var unused =
          stage
              .active()
              .coordinator()
              .pending("", PendingWindow.Cursor.START, 10, stage.active().nowMs())
              .thenAccept(pages::add);
      stage.pass(100);
    }

    assertThat(stage.gaps()).extracting(Command.Gap::site).containsExactly("s2");
    assertThat(pages)
        .hasSizeGreaterThan(90)
        .allSatisfy(
            page ->
                assertThat(page)
                    .extracting(PendingWindow::cursor)
                    .containsExactlyElementsOf(
                        listed.stream().map(PendingWindow::cursor).toList()));
    assertThat(stage.pending(stage.active(), 10)).isEqualTo(listed);
    assertThat(stage.alerts()).isEmpty();
  }

  /** What the coordinators still know when the site returns. */
  enum Witness {
    MEMORY,
    /** They restart along with the site, long after its disks were copied. */
    CHECKPOINT,
    /** They restart along with the site, and have just published an alert on a lost event. */
    ALERT,
    /** They restart a moment after the site has fallen silent. */
    SILENCE
  }

  @ParameterizedTest
  @EnumSource
  void aSiteThatIsRolledBackStaysOutUntilTheLossIsAccepted(Witness witness) {
    long kept = save("s2", "+kept", 0.9);
    save("s0", "+alerted", 0.9);
    int copy = member().log.length();
    long lostMs = member().nowMs();
    long lost = save("s2", witness == Witness.ALERT ? "+alerted" : "+lost", 0.9);
    stage.pass(witness == Witness.CHECKPOINT ? 15_000 : 0);
    stage.world.sites.get("s2").forEach(Machine::kill);
    stage.pass(witness == Witness.SILENCE ? 2_000 : 0);
    if (witness != Witness.MEMORY) {
      stage.restartCoordinators();
    }
    restart(member().log::restore, copy, 1_000);
    restart(length -> {}, 0, 3_000);
    assertThat(member().site().hasSavedSinceLoss()).isFalse();

    member().log.append(member(), member().site().entryToAcceptLoss().orElseThrow());
    stage.pass(5_000);
    assertOneGapAround(lostMs);
    long next = save("s2", "+new", 0.9);
    assertThat(next).isGreaterThan(lost);
    assertThat(read(0)).containsExactly(kept, next);
    save("s0", "+new", 0.9);
    assertThat(stage.alerts()).extracting(Command.Alert::key).endsWith("+new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteThatRestartsCutOffSavesAndIsCheckedWhenItReturns(boolean rolledBack) {
    int copy = member().log.length();
    save("s2", "+first", 0.9);
    stage.cut("s2");
    restart(rolledBack ? member().log::restore : length -> {}, copy, 3_000);
    stage.pass(20_000);
    save("s2", "+meanwhile", 0.9);
    restart(length -> {}, 0, 3_000);
    stage.heal("s2");
    stage.pass(10_000);

    assertThat(member().site().entryToAcceptLoss().isPresent()).isEqualTo(rolledBack);
    assertThat(member().site().hasSavedSinceLoss()).isEqualTo(rolledBack);
    save("s0", "+meanwhile", 0.9);
    assertThat(stage.alerts()).hasSize(rolledBack ? 0 : 1);
  }

  @Test
  void aShortRollbackIsNoticedEvenIfTheGatewayStopsAlongWithTheSite() {
    int entries = stage.world.alertLog.length();
    while (stage.world.alertLog.length() == entries) {
      stage.pass(100);
    }
    int copy = member().log.length();
    save("s2", "+lost", 0.1);
    stage.restartCoordinators();
    restart(member().log::restore, copy, 1_000);

    assertThat(member().site().entryToAcceptLoss()).isPresent();
  }

  @Test
  void aRollbackToBeforeTheFirstStreamIsNoticed() {
    long lostMs = member().nowMs();
    long lost = save("s2", "+lost", 0.9);
    restart(member().log::restore, 1, 1_000);
    assertThat(member().site().entryToAcceptLoss()).isPresent();

    member().log.append(member(), member().site().entryToAcceptLoss().orElseThrow());
    stage.pass(5_000);
    assertOneGapAround(lostMs);
    assertThat(save("s2", "+new", 0.9)).isGreaterThan(lost);
  }

  /** A known issue where the machines' memory is gone too: see journal/rollback-in-place.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aRollbackOfTheLastMomentBeforeAStopIsNoticed() {
    stage.pass(200);
    int copy = member().log.length();
    Receipt.Saved lost = receiptAfter(50);
    restart(member().log::restore, copy, 1_000);

    assertThat(read(0)).doesNotContain(lost.firstSeq());
    assertThat(stage.gaps()).isEmpty();
    KnownBug.breaks(() -> assertThat(member().site().entryToAcceptLoss()).isPresent());
  }

  /** A known issue: see journal/losses-that-look-like-restarts.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aSiteThatIsRolledBackWhileCutOffUsesNoNumberAgain() {
    int copy = member().log.length();
    long lost = save("s2", "+lost", 0.9);
    stage.cut("s2");
    restart(member().log::restore, copy, 3_000);
    stage.pass(20_000);
    long next = save("s2", "+meanwhile", 0.9);

    KnownBug.breaks(() -> assertThat(next).isGreaterThan(lost));
  }

  /** A known issue: see journal/losses-that-look-like-restarts.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void theLossOfAllDisksOfASiteAndOfTheCoordinatorsIsNoticed() {
    save("s2", "+lost", 0.9);
    stage.world.sites.get("s2").forEach(Machine::kill);
    stage.restoreLog(0);
    restart(member().log::restore, 0, 0);
    stage.pass(10_000);

    KnownBug.breaks(() -> assertThat(member().site().entryToAcceptLoss()).isPresent());
  }

  /** No coordinator has heard of the batch, so only its receipt can show it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollbackOfTheLastMomentBeforeAStopIsNoticedByTheSender(boolean numberIsUsedAgain) {
    Receipt.Saved kept = receiptAfter(200);
    int copy = member().log.length();
    Receipt.Saved lost = receiptAfter(50);
    restart(member().log::restore, copy, 1_000);
    assertThat(member().site().entryToAcceptLoss()).isEmpty();
    if (numberIsUsedAgain) {
      assertThat(receiptAfter(2_000).firstSeq()).isEqualTo(lost.firstSeq());
    }
    assertThat(lacks(kept)).isFalse();
    assertThat(lacks(lost)).isTrue();

    for (int tries = 0; tries < 3; tries++) {
      member()
          .site()
          .entryOnLostBatch(lost.savedAtMs())
          .ifPresent(entry -> member().log.append(member(), entry));
      stage.pass(330);
    }
    assertThat(member().site().hasSavedSinceLoss()).isEqualTo(numberIsUsedAgain);
    member().log.append(member(), member().site().entryToAcceptLoss().orElseThrow());
    stage.pass(5_000);
    assertOneGapAround(lost.savedAtMs());
    assertThat(lacks(lost)).isFalse();
    assertThat(save("s2", "+new", 0.9)).isGreaterThan(lost.firstSeq());
  }

  @Test
  @Tag("slow")
  void aReceiptOutlivesRestartsAndItsBatchWithoutShowingALoss() {
    Receipt.Saved receipt = receiptAfter(200);
    for (int minutes = 0; minutes < 90; minutes += 30) {
      stage.pass(30 * 60_000);
      assertThat(lacks(receipt)).isFalse();
      restart(length -> {}, 0, 1_000);
      assertThat(lacks(receipt)).isFalse();
    }
    assertThat(read(0)).isEmpty();
  }

  private boolean lacks(Receipt.Saved receipt) {
    return member().site().lacks(SavedBatch.of(receipt, null));
  }

  private Receipt.Saved receiptAfter(long waitMs) {
    CompletableFuture<Receipt> receipt =
        member().save(BatchCodec.encode(stage.batch("s2", List.of("+1"), 0.1, member().nowMs())));
    stage.pass(waitMs);
    assertThat(receipt).isCompleted();
    return (Receipt.Saved) receipt.join();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void killsAndCutsAtAnyInstantAreNotTakenForARollback(int seed) {
    Random random = new Random(seed);
    stage = new Stage(Stage.RULES, 1 + seed % 2);
    for (int fault = 0; fault < 10; fault++) {
      stage.save("s2", List.of("+" + fault), 0.9, member().nowMs());
      stage.save("s0", List.of("+" + fault), 0.9, member().nowMs());
      stage.pass(random.nextInt(1_500));
      boolean cut = random.nextInt(3) == 0;
      if (cut) {
        stage.cut("s2");
      }
      stage.world.sites.get("s2").forEach(Machine::kill);
      stage.pass(random.nextInt(2_000));
      stage.save("s1", List.of("+" + fault), 0.9, stage.world.sites.get("s1").get(0).nowMs());
      if (random.nextInt(3) == 0) {
        stage.restartCoordinators();
      }
      restart(length -> {}, 0, random.nextInt(6_000));
      if (cut) {
        stage.heal("s2");
      }
      stage.pass(random.nextInt(5_000));
      assertThat(member().site().entryToAcceptLoss()).isEmpty();
    }
    assertThat(stage.gaps()).isEmpty();
  }

  private void assertOneGapAround(long timeMs) {
    assertThat(stage.gaps()).extracting(Command.Gap::site).containsExactly("s2");
    assertThat(timeMs).isBetween(stage.gaps().get(0).fromMs(), stage.gaps().get(0).untilMs());
  }

  private SiteMachine member() {
    return stage.world.sites.get("s2").get(0);
  }

  private void restart(IntConsumer restore, int length, long downMs) {
    stage.world.sites.get("s2").forEach(Machine::kill);
    stage.pass(downMs);
    restore.accept(length);
    stage.world.sites.get("s2").forEach(Machine::start);
    stage.pass(5_000);
  }

  private List<Long> read(long fromSeq) {
    return member().site().read("calls", fromSeq, 9).events().stream()
        .map(SavedEvent::seq)
        .toList();
  }

  /** Returns the event's number, two seconds later. */
  private long save(String site, String caller, double premium) {
    SiteMachine member = stage.world.sites.get(site).get(0);
    Event call =
        new Event(member.nowMs(), site, List.of(new Value.Text(caller), new Value.Chance(premium)));
    CompletableFuture<Receipt> receipt =
        member.save(
            BatchCodec.encode(
                new Batch(stage.world.script.streams().get(0), null, 0, List.of(call))));
    stage.pass(2_000);
    assertThat(receipt).isCompleted();
    return ((Receipt.Saved) receipt.join()).firstSeq();
  }
}

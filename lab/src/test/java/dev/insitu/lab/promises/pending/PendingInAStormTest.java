package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.testing.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lost site has sent events of so many keys that slow coordinators take long to look them up. */
class PendingInAStormTest {
  private static final int PHONES = 20_000;
  private static final int BATCH = 500;
  private static final int PAGE = 500;
  private static final int MATCHES = 300;

  private final List<String> phones =
      IntStream.range(0, PHONES).mapToObj(i -> "+3859" + (100_000 + i)).toList();
  private int batches;

  @ParameterizedTest(name = "standby: {0}")
  @ValueSource(booleans = {false, true})
  void theWholeListIsAnsweredSoonAfterATakeoverDuringACut(boolean standby) {
    Stage stage =
        new Stage(Stage.RULES, 1, Plan.ADAPTIVE, hardware(40), world -> world.hasStandby = standby);
    for (int first = 0; first < PHONES; first += BATCH) {
      for (String site : List.of("s0", "s1")) {
        stage.save(site, phones.subList(first, first + BATCH), 0.7, stage.active().nowMs());
      }
      stage.pass(500);
    }
    stage.pass(5_000);
    stage.cut("s0");
    stage.pass(5_000);
    stage.save("s2", phones.subList(0, MATCHES), 0.9, stage.active().nowMs());
    stage.pass(5_000);
    List<PendingWindow> before = firstPage(stage);
    assertThat(before).hasSize(MATCHES);
    stage.active().kill();
    stage.pass(2_000);

    assertThat(firstPage(stage)).isEqualTo(before);
    assertThat(stage.alerts()).isEmpty();
  }

  /** No owner lasts long enough for a checkpoint, so the last has half a minute to replay. */
  @ParameterizedTest(name = "standby: {0}")
  @ValueSource(booleans = {false, true})
  @Tag("slow")
  void theListDoesNotWaitForTheLookupsOfALongReplay(boolean standby) {
    Stage stage =
        new Stage(
            Stage.RULES.replace(">= 2 ", ">= 20 "),
            1,
            Plan.CENTRAL,
            hardware(6),
            world -> world.hasStandby = standby);
    storm(stage, 30_000);
    // A standby that got warm again would replay nothing, and know that none of these can be a hit.
    stage.world.fabric.lose(
        (to, message) -> message instanceof Message.Envelope it && it.body().hasCopyPiece());
    for (int takeover = 1; takeover <= 6; takeover++) {
      CoordinatorMachine owner = stage.active();
      owner.kill();
      storm(stage, 1_000);
      if (takeover == 5) {
        stage.cut("s0");
      }
      storm(stage, 2_000);
      owner.start();
      storm(stage, 2_000);
    }
    CompletableFuture<List<PendingWindow>> page = ask(stage);
    storm(stage, 2_500);

    assertThat(page).isCompletedWithValueMatching(windows -> windows.size() == PAGE);
  }

  /** Each phone calls at every site once in 20 s, and a client keeps asking for the list. */
  private void storm(Stage stage, long spanMs) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += 500) {
      int first = batches++ * BATCH % PHONES;
      stage.world.sites.forEach(
          (site, members) ->
              stage.save(site, phones.subList(first, first + BATCH), 0.7, members.get(0).nowMs()));
      if (batches % 2 == 1) {
        ask(stage);
      }
      stage.pass(500);
    }
  }

  private static CompletableFuture<List<PendingWindow>> ask(Stage stage) {
    CoordinatorMachine reader =
        stage.world.coordinators.stream()
            .filter(CoordinatorMachine::isReady)
            .findFirst()
            .orElseThrow();
    return reader.coordinator().pending("", PendingWindow.Cursor.START, PAGE, reader.nowMs());
  }

  private static Hardware hardware(int slowdown) {
    return new Hardware(1, 10, List.of(60, 90, 120), 4, slowdown, false);
  }

  private static List<PendingWindow> firstPage(Stage stage) {
    CompletableFuture<List<PendingWindow>> page = ask(stage);
    stage.pass(2_000);
    assertThat(page).as("answered within two seconds").isCompleted();
    return page.join();
  }

  @Test
  @ExpectedToFail(
      value = "The shards have yet to read reports that are seconds old.",
      withExceptions = KnownBug.class)
  void coordinatorsThatAreShortOfProcessorTimeAnswerTheListDuringACut() {
    if (answersDuringACut(6, false) == 0) {
      throw new IllegalStateException("faster coordinators don't answer either");
    }

    int answers = answersDuringACut(100, false);
    KnownBug.breaks(() -> assertThat(answers).as("answers to four questions in 20 s").isPositive());
  }

  @Test
  void withAStandbyTheyDoAnswerIt() {
    assertThat(answersDuringACut(100, true)).as("answers to four questions in 20 s").isPositive();
  }

  private int answersDuringACut(int slowdown, boolean standby) {
    Stage stage =
        new Stage(
            Stage.RULES.replace(">= 2 ", ">= 20 "),
            1,
            Plan.CENTRAL,
            hardware(slowdown),
            world -> world.hasStandby = standby);
    storm(stage, 5_000);
    stage.cut("s0");
    storm(stage, 5_000);
    int answers = 0;
    for (int question = 0; question < 4; question++) {
      CompletableFuture<List<PendingWindow>> page = ask(stage);
      storm(stage, 5_000);
      answers += page.isDone() && !page.isCompletedExceptionally() ? 1 : 0;
    }
    return answers;
  }
}

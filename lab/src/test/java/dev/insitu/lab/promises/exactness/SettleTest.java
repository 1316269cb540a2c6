package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Replay;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A window with SETTLE is judged once, when it falls due, on the events that were saved by then.
 */
class SettleTest {
  private static final String HEAD =
      "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);";
  private static final String RULE =
      "CREATE RULE r ON calls PARTITION BY caller WITHIN %s %s WITH PROBABILITY >= 0.7 SETTLE %s;";
  private static final String JUST_TWO = "WHERE premium HAVING COUNT(*) = 2";
  private static final String UNANSWERED =
      "PATTERN (dear NOT cheap) DEFINE dear AS premium, cheap AS NOT premium";

  private static Stage stage(String within, String body, String settle) {
    Stage stage = new Stage(HEAD + RULE.formatted(within, body, settle));
    stage.pass(5_123);
    return stage;
  }

  private static void assertOneAlertOnTime(Stage stage, long endMs, long dueMs) {
    assertThat(stage.alerts()).extracting(Command.Alert::endMs).containsExactly(endMs);
    Command.Alert alert = stage.alerts().get(0);
    assertThat(alert.asOfMs()).isEqualTo((dueMs + 499) / 500 * 500);
    assertThat(stage.servedMs(alert)).isBetween(dueMs, dueMs + 2_000);
    assertThat(stage.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {9_000, 11_000})
  void aLateEventUndoesAMatchOnlyBeforeItFallsDue(int lateMs) {
    Stage stage = stage("1 MINUTE", JUST_TWO, "10 SECONDS");
    long endMs = stage.active().nowMs();
    stage.call("s0", 1, 0.9, endMs - 100);
    stage.call("s1", 1, 0.9, endMs);
    stage.pass(lateMs);
    stage.call("s2", 1, 0.9, endMs);
    stage.pass(30_000);

    if (lateMs < 10_000) {
      assertThat(stage.alerts()).isEmpty();
    } else {
      assertOneAlertOnTime(stage, endMs, endMs + 10_000);
      assertThat(stage.alerts().get(0).probability()).isCloseTo(0.81, within(1e-12));
    }
  }

  @Test
  void aLateEventMakesNoMatchOfAWindowThatHasBeenJudged() {
    Stage stage = stage("1 MINUTE", JUST_TWO, "2 SECONDS");
    long endMs = stage.active().nowMs();
    stage.call("s0", 1, 1, endMs);
    stage.pass(4_000);
    stage.call("s1", 1, 1, endMs - 100);
    stage.pass(10_000);

    assertThat(stage.alerts()).isEmpty();
  }

  @Test
  void aCutHoldsTheVerdictAndANewOwnerGivesItAsOfItsOwnBeat() {
    Stage stage = stage("1 MINUTE", JUST_TWO, "2 SECONDS");
    stage.cut("s2");
    long endMs = stage.active().nowMs();
    stage.call("s0", 2, 1, endMs);
    stage.pass(6_000);
    stage.call("s2", 1, 1, endMs);
    assertThat(stage.pending(stage.active(), 10))
        .containsExactly(new PendingWindow("r", "+1", endMs, 1, List.of("s2")));
    stage.active().kill();
    stage.pass(20_000);
    assertThat(stage.alerts()).isEmpty();

    stage.heal("s2");
    stage.pass(5_000);

    assertThat(stage.alerts())
        .extracting(Command.Alert::asOfMs)
        .containsExactly((endMs + 2_499) / 500 * 500);
    assertThat(stage.pending(stage.active(), 10)).isEmpty();
  }

  /** No site says a word of the key between its event and its verdict. */
  @ParameterizedTest
  @CsvSource({"5, 30, 300", "5, 30, 20000", "5, 30, 200000", "1, 900, 400000", "100, 0, 600000"})
  @Tag("slow")
  void anAbsenceIsAlertedOnTimeByAnOwnerThatCameLater(
      int minutes, int settleSeconds, int killedAheadMs) {
    Stage stage = stage(minutes + " MINUTES", UNANSWERED, settleSeconds + " SECONDS");
    long startMs = stage.active().nowMs();
    long endMs = startMs + 60_000L * minutes;
    long dueMs = endMs + 1_000L * settleSeconds;
    stage.save("s0", List.of("+1", "answered here", "answered there"), 1, startMs);
    stage.call("s1", 1, 0, startMs);
    stage.save("s0", List.of("answered here"), 0, startMs + 1);
    stage.save("s2", List.of("answered there"), 0, startMs + 1);
    stage.pass(dueMs - startMs - killedAheadMs);
    stage.active().kill();
    stage.pass(killedAheadMs + 10_000);

    assertOneAlertOnTime(stage, endMs, dueMs);
    assertThat(stage.alerts().get(0).summary().steps())
        .containsExactlyInAnyOrder("dear", "NOT cheap (same time)");
  }

  @Test
  void aWindowThatFallsDueDuringALongLoadIsAlertedOnTime() {
    Stage stage = stage("1 MINUTE", JUST_TWO, "80 SECONDS");
    long endMs = stage.active().nowMs();
    stage.call("s0", 2, 1, endMs);
    stage.pass(10_000);
    stage.world.fabric.lose(
        (to, message) -> message instanceof Message.Scan scan && !scan.isUrgent());
    stage.active().kill();
    stage.pass(80_000);
    stage.world.fabric.lose((to, message) -> false);
    stage.pass(60_000);

    assertOneAlertOnTime(stage, endMs, endMs + 80_000);
  }

  @Test
  void theNextEventOfABusyKeyCostsAboutAsMuchAsThatOfAQuietOne() {
    assertThat(workOfAnEventAfter(3_000)).isLessThan(3 * workOfAnEventAfter(100));
  }

  /** The count wanders about its bound while the window slides, and a few calls come too late. */
  @ParameterizedTest
  @ValueSource(strings = {"", "WHERE premium"})
  void aBusyKeyHasJustItsHitsAlerted(String where) {
    record Call(long timeMs, long savedMs) {}
    Stage stage = stage("20 SECONDS", where + " HAVING COUNT(*) = 400", "2 SECONDS");
    SplittableRandom random = new SplittableRandom(7);
    List<Call> calls = new ArrayList<>();
    for (int step = 0; step < 1_200; step++) {
      long nowMs = stage.active().nowMs();
      for (int call = random.nextInt(5); call > 0; call--) {
        calls.add(new Call(nowMs - call - (random.nextInt(300) == 0 ? 7_010 : 0), nowMs));
        stage.call("s" + call % 2, 1, 1, calls.get(calls.size() - 1).timeMs());
      }
      stage.pass(100);
    }
    stage.pass(10_000);

    List<Long> hits = new ArrayList<>();
    for (Call end : calls) {
      long asOfMs = (Math.max(end.timeMs() + 2_000, end.savedMs()) + 499) / 500 * 500;
      if (calls.stream()
              .filter(
                  it ->
                      it.savedMs() <= asOfMs
                          && it.timeMs() <= end.timeMs()
                          && it.timeMs() > end.timeMs() - 20_000)
              .count()
          == 400) {
        hits.add(end.timeMs());
      }
    }
    assertThat(hits).hasSizeGreaterThan(5);
    assertThat(stage.alerts())
        .extracting(Command.Alert::endMs)
        .containsExactlyInAnyOrderElementsOf(hits);
  }

  /**
   * While the rule lags at s1, that site sends the late calls only with the other rule's column.
   */
  @Test
  void aBusyKeyCountsAnEventWhoseColumnComesLater() {
    String rule =
        "CREATE RULE %s ON calls PARTITION BY caller WITHIN 10 MINUTES %s SETTLE 2 SECONDS;";
    Stage stage =
        new Stage(
            "CREATE STREAM calls (caller TEXT, cents INT, seconds INT);"
                + rule.formatted("other", "HAVING COUNT(*) >= 200 AND AVG(seconds) < 1"));
    Command put =
        new Command.PutRule(
            rule.formatted("r", "HAVING COUNT(*) >= 100 AND SUM(cents) - 2 * COUNT(*) = -500"),
            stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(70_000);
    long firstMs = stage.active().nowMs();
    callForACent(stage, "s0", 200, firstMs);
    callForACent(stage, "s1", 200, firstMs);
    for (int second = 0; second < 70; second++) {
      if (second >= 20 && second < 30) {
        stage.pauseRule("s1", 1, 1_000);
      } else {
        stage.pass(1_000);
      }
      callForACent(stage, "s0", 1, firstMs + 1_000L * (second + 1));
      if (second == 23) {
        callForACent(stage, "s1", 40, firstMs + 1);
      }
    }

    assertThat(stage.alerts()).extracting(Command.Alert::endMs).containsExactly(firstMs + 60_000);
  }

  private static void callForACent(Stage stage, String site, int count, long timeMs) {
    Event call =
        new Event(timeMs, site, List.of(new Value.Text("+1"), new Value.Int(1), new Value.Int(60)));
    Batch batch =
        new Batch(stage.world.script.streams().get(0), null, 0, Collections.nCopies(count, call));
    stage.world.sites.get(site).get(0).save(BatchCodec.encode(batch));
  }

  private static long workOfAnEventAfter(int events) {
    Stage stage = stage("1 HOUR", "HAVING COUNT(*) BETWEEN 10 AND 20", "1 SECOND");
    LongSupplier work =
        () ->
            stage.active().coordinator().stats().stream()
                .mapToLong(shard -> shard.workByRule().getOrDefault("r", 0L))
                .sum();
    stage.call("s0", events, 1);
    stage.pass(20_000);
    long before = work.getAsLong();
    stage.call("s0", 1, 1);
    stage.pass(5_000);
    return work.getAsLong() - before;
  }

  @Test
  void aStepIsShownFromACrowdedInstant() {
    Stage stage = stage("10 SECONDS", UNANSWERED, "1 SECOND");
    long startMs = stage.active().nowMs();
    stage.call("s0", 200, 0, startMs);
    stage.call("s0", 200, 0.01, startMs);
    stage.pass(20_000);

    assertOneAlertOnTime(stage, startMs + 10_000, startMs + 11_000);
    Command.Alert alert = stage.alerts().get(0);
    List<String> steps = Objects.requireNonNull(alert.summary()).steps();
    assertThat(alert.evidence()).hasSameSizeAs(steps).hasSize(2);
    assertThat(steps).filteredOn(step -> step.matches("NOT .* \\(same time\\)")).hasSize(1);
    assertThat(alert.evidence().get(steps.get(0).startsWith("NOT") ? 1 : 0).event().value(1))
        .isEqualTo(new Value.Chance(0.01));
  }

  @Test
  void aReplacedVersionStillJudgesItsWindowsAndHoldsUpNoneOfTheNext() {
    Stage stage = stage("10 SECONDS", JUST_TWO, "1 MINUTE");
    long firstMs = stage.active().nowMs();
    stage.call("s0", 2, 1, firstMs);
    Command put = new Command.PutRule(RULE.formatted("10 SECONDS", JUST_TWO, "1 SECOND"), firstMs);
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(20_000);
    long secondMs = stage.active().nowMs();
    stage.call("s0", 2, 1, secondMs);
    stage.pass(5_000);
    assertOneAlertOnTime(stage, secondMs, secondMs + 1_000);

    stage.pass(37_000);

    assertThat(stage.alerts()).extracting(Command.Alert::endMs).containsExactly(secondMs, firstMs);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 2, 0, MATCH",
    "false, 3, 0, CLEAR",
    "true, 1, 0, PENDING",
    "true, 1, 1, CLEAR"
  })
  void aKeysStatusCountsWhatUndoesAMatch(
      boolean absence, int dear, int cheap, KeyStatus.Verdict verdict) {
    Stage stage = stage("1 MINUTE", absence ? UNANSWERED : JUST_TWO, "10 SECONDS");
    IntStream.range(0, dear + cheap)
        .forEach(i -> stage.call("s" + i, 1, i < dear ? 1 : 0, stage.active().nowMs() + i));
    stage.pass(1_000);
    CompletableFuture<KeyStatus> status =
        stage.active().coordinator().keyStatus("r", "+1", stage.active().nowMs());
    stage.pass(2_000);

    assertThat(status).isCompletedWithValueMatching(it -> it.verdict() == verdict);
  }

  @Test
  void aSimulationSkipsNoVerdictInASilenceAndRunsOnUntilTheLast() {
    Script script = Script.parse(HEAD + RULE.formatted("2 DAYS", UNANSWERED, "1 HOUR"));
    List<Event> events =
        LongStream.of(1_000, 500_000_000)
            .mapToObj(
                timeMs ->
                    new Event(timeMs, "s0", List.of(new Value.Text("+1"), new Value.Chance(1))))
            .toList();
    List<Command.Published> records = new ArrayList<>();

    Replay.Outcome outcome =
        new Replay(
                script,
                script.streams().get(0),
                List.of("s0", "s1"),
                Replay.Settings.of(Plan.ADAPTIVE),
                records::add)
            .play(events.iterator());

    assertThat(records)
        .extracting(it -> ((Command.Alert) it).endMs())
        .containsExactly(172_801_000L, 672_800_000L);
    assertThat(outcome.slowestAlertMs()).isBetween(0L, 2_000L);
  }
}

package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.owed.PendingRows;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pending list is whole whatever an owner has in its memory, and its rows don't outlive it. */
class PendingListTest {
  private static final long MINUTE_MS = 60_000;
  private static final String TWENTY =
      Stage.RULES.replace(">= 2 ", ">= 20 ").replace("0.6;", "0.6 QUIET 10 MINUTES;");
  private static final String WAITING = Stage.RULES.replace("0.6;", "0.6 WAIT FOR ALL SITES;");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysThatWereParkedForWantOfMemoryAreListed(boolean takeover) {
    Stage stage = new Stage(Stage.RULES, 1, world -> world.budgetBytes = 300_000);
    List<String> phones = phones(2_000);
    stage.save("s0", phones, 0.9, nowMs(stage));
    stage.pass(10_000);
    stage.cut("s0");
    stage.pass(3_000);
    stage.save("s1", phones, 0.9, nowMs(stage));
    if (takeover) {
      stage.pass(700);
      stage.active().kill();
    }
    stage.pass(10_000);

    assertThat(listedKeys(stage)).hasSameSizeAs(phones);
    stage.heal("s0");
    stage.pass(MINUTE_MS);
    assertThat(rows(stage)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 400})
  void theHeldMatchesOfABusyKeyAreListedOrOneSaysThatItStandsForThem(int callsInABatch) {
    Stage stage = new Stage(WAITING);
    stage.pass(2 * MINUTE_MS);
    stage.cut("s2");
    stage.pass(3_000);
    long firstMs = nowMs(stage) - MINUTE_MS;
    for (int call = 0; call < 400; call++) {
      stage.offer("sender", stage.batch("s0", List.of("+1"), 1, firstMs + 100L * call));
      stage.pass((call + 1) % callsInABatch == 0 ? 100 : 0);
    }
    stage.pass(5_000);

    List<PendingWindow> listed = stage.pending(stage.active(), 1_000);
    assertThat(listed).hasSizeBetween(255, 398).last().matches(PendingWindow::evaluating);
    assertThat(listed).filteredOn(PendingWindow::evaluating).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWindowThatLiesAheadIsListedOnlyByTheVersionThatWillAnswerForIt(boolean readsItsEvents) {
    Stage stage = new Stage(WAITING);
    stage.pass(5_000);
    stage.cut("s2");
    stage.pass(3_000);
    stage.call("s0", 2, 1, nowMs(stage) + 50_000);
    stage.pass(3_000);
    assertThat(listedKeys(stage)).containsExactly("+1");

    String rule = WAITING.substring(WAITING.indexOf("CREATE RULE")).strip();
    String edited =
        readsItsEvents
            ? rule.replace("0.6", "0.7")
            : rule.replace("WHERE premium", "WHERE NOT premium");
    stage.world.alertLog.append(
        stage.active(), CommandCodec.encode(List.of(new Command.PutRule(edited, nowMs(stage)))));
    stage.pass(15_000);
    assertThat(stage.active().coordinator().alertLog().rules().get(0).version()).isEqualTo(2);
    assertThat(listedKeys(stage)).hasSize(readsItsEvents ? 1 : 0);
    stage.restartCoordinators();
    stage.pass(15_000);
    assertThat(listedKeys(stage)).hasSize(readsItsEvents ? 1 : 0);
  }

  @Test
  void aWindowThatTheLastOwnerListsAfterTheTakeoverDoesNotStay() {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    long endMs = nowMs(stage);
    stage.pass(5_000);
    PendingWindow late = new PendingWindow("busy", "+1", endMs, 0.5, List.of("s2"));
    stage.world.alertLog.append(
        stage.active(), CommandCodec.encode(List.of(new Command.Pending(List.of(late)))));
    stage.pass(15_000);

    assertThat(listedKeys(stage)).isEmpty();
    assertThat(rows(stage)).isEmpty();
  }

  /** An owner may log a restated event again, and the stream may have gained a column by then. */
  @Test
  void anEventThatWasLoggedBeforeAndAfterItsStreamGrewCountsOnce() {
    Stage stage = new Stage(Stage.RULES, 1, Plan.CENTRAL, world -> {});
    long timeMs = nowMs(stage) - 100_000;
    List<Value> row = List.of(new Value.Text("+2"), new Value.Chance(0.9));
    List<Value> wider = List.of(row.get(0), row.get(1), Value.ABSENT);
    List<SentEvent> twice =
        Stream.of(row, wider)
            .map(
                values ->
                    new SentEvent("calls", new Event(timeMs, "s0", values), Projection.of(row)))
            .toList();
    stage.world.alertLog.append(
        stage.active(), CommandCodec.encode(List.of(new Block(0, false, twice, List.of()))));
    stage.pass(1_500);
    stage.cut("s0");
    stage.restartCoordinators();
    stage.pass(15_000);
    stage.save("s1", List.of("+2"), 0.9, nowMs(stage));
    stage.pass(2_000);

    assertThat(stage.pending(stage.active(), 10))
        .filteredOn(window -> window.key().equals("+2"))
        .map(PendingWindow::atLeast)
        .anyMatch(known -> known > 0.8)
        .allMatch(known -> known < 0.82);
  }

  /** The new owner knows those calls only from the log, and they are all alike. */
  @ParameterizedTest
  @ValueSource(longs = {2_000, 30_000, 5 * MINUTE_MS})
  void aMatchThatNeedsTheMarkedEventsIsListed(long ageMs) {
    Stage stage = new Stage(TWENTY);
    stage.call("s0", 19, 1);
    stage.pass(2_000);
    stage.active().coordinator().keyStatus("busy", "+1", nowMs(stage));
    stage.pass(ageMs);
    stage.cut("s0");
    stage.restartCoordinators();
    stage.pass(15_000);
    stage.call("s1", 1, 0.7);
    stage.pass(2_000);

    assertThat(listedKeys(stage)).containsExactly("+1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("slow")
  void aLateEventMakesAMatchWithOneThatWasEvicted(boolean takeover) {
    Stage stage = new Stage(Stage.RULES.replace("10 MINUTES", "1 MINUTE"));
    long thenMs = nowMs(stage);
    stage.call("s0", 1, 0.9);
    stage.pass(20 * MINUTE_MS);
    stage.cut("s0");
    stage.pass(5_000);
    if (takeover) {
      stage.active().kill();
      stage.pass(10_000);
    }
    stage.call("s1", 1, 0.9, thenMs + 1_000);
    stage.pass(2_000);

    assertThat(listedKeys(stage)).containsExactly("+1");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300, 600, 900, 1_500, 3_000})
  void theOwnerDiesWhileTheSiteIsBeingMissed(long delayMs) {
    Stage stage = new Stage(WAITING);
    List<String> phones = phones(300);
    stage.save("s1", phones, 0.9, nowMs(stage));
    stage.pass(15_000);
    stage.cut("s0");
    stage.save("s2", phones, 0.9, nowMs(stage));
    stage.pass(delayMs);
    stage.active().kill();
    stage.pass(2_500);

    assertThat(listedKeys(stage)).hasSameSizeAs(phones);
  }

  /** The site still answers probes, so it takes long to be left out. */
  @Test
  void noPageLacksAWindowWhileItsSiteIsOverdue() {
    Stage stage = new Stage(WAITING);
    for (Machine member : stage.world.sites.get("s0")) {
      for (Machine coordinator : stage.world.coordinators) {
        stage.world.fabric.loseBetween(
            member.name, coordinator.name, message -> !(message instanceof Message.ProbeAck));
      }
    }
    stage.call("s1", 2, 0.9);
    stage.pass(2_000);
    List<Integer> sizes = new ArrayList<>();
    for (int turn = 0; turn < 40; turn++) {
      CoordinatorMachine reader = stage.active();
      reader
          .coordinator()
          .pending("", PendingWindow.Cursor.START, 10, reader.nowMs())
          .thenAccept(page -> sizes.add(page.size()));
      stage.pass(500);
    }

    assertThat(sizes).containsOnly(1);
  }

  @Test
  void theWindowsOfAReplacedRuleStayListedThroughATakeover() {
    Stage stage = new Stage(WAITING);
    stage.cut("s0");
    stage.call("s1", 2, 0.9);
    stage.pass(5_000);
    String stricter = Script.parse(WAITING.replace(">= 2 ", ">= 9 ")).rules().get(0).text();
    stage.world.alertLog.append(
        stage.active(), CommandCodec.encode(List.of(new Command.PutRule(stricter, nowMs(stage)))));
    stage.pass(20_000);
    stage.active().kill();
    stage.pass(20_000);

    assertThat(listedKeys(stage)).containsExactly("+1");
  }

  @Test
  @Tag("slow")
  void theRowsOfWindowsThatHaveExpiredAreRemoved() {
    Stage stage = new Stage(WAITING);
    stage.cut("s0");
    stage.call("s1", 2, 0.9);
    stage.pass(5_000);
    assertThat(rows(stage)).hasSize(1);
    stage.pass(Time.KEPT_MS + 15 * MINUTE_MS);
    assertThat(listedKeys(stage)).isEmpty();
    stage.heal("s0");
    stage.pass(MINUTE_MS);

    assertThat(rows(stage)).isEmpty();
  }

  private static List<String> listedKeys(Stage stage) {
    return stage.pending(stage.active(), 500).stream().map(PendingWindow::key).distinct().toList();
  }

  private static List<PendingWindow> rows(Stage stage) {
    PendingRows rows = stage.active().coordinator().alertLog().pending();
    return IntStream.range(0, Shards.COUNT)
        .boxed()
        .flatMap(shard -> rows.read(shard, PendingWindow.Cursor.START, null, 10).stream())
        .toList();
  }

  private static long nowMs(Stage stage) {
    return stage.active().nowMs();
  }

  private static List<String> phones(int count) {
    return IntStream.range(0, count).mapToObj(number -> "+" + number).toList();
  }
}

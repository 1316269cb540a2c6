package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.Replay;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActingRuleTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT); CREATE LIST barred;
      CREATE RULE each ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 1 -- 😀
      THEN ADD KEY TO LIST barred;
      CREATE RULE again ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE caller IN LIST barred HAVING COUNT(*) >= 1;
      """;

  private static final String BARRING =
      Stage.RULES.replaceFirst("(CREATE RULE[^;]*);", "$1 THEN ADD KEY TO LIST barred;")
          + "CREATE LIST barred;";

  @Test
  void aSimulationNeverActs() {
    Script script = Script.parse(RULES);
    List<Command.Published> records = new ArrayList<>();
    Stream<Event> calls =
        Stream.of(0, 20_000)
            .map(ms -> new Event(1_799_000_000_000L + ms, "s0", List.of(new Value.Text("+1"))));

    new Replay(
            script,
            script.streams().get(0),
            List.of("s0"),
            Replay.Settings.of(Plan.ADAPTIVE),
            records::add)
        .play(calls.iterator());

    assertThat(records)
        .hasSize(2)
        .allMatch(
            it ->
                it instanceof Command.Alert alert
                    && alert.rule().equals("each")
                    && alert.action() == null);
  }

  /** A member that restarts meanwhile has only the log to tell that the list may be tested. */
  @ParameterizedTest
  @CsvSource({"20 MINUTES, false", "20 MINUTES, true", "7 DAYS, false", "7 DAYS, true"})
  void theFirstBarMakesNoRuleBeginAnew(String window, boolean isHeldUp) {
    Stage stage =
        new Stage(
            BARRING
                .replace("10 MINUTES", window)
                .replace("WHERE premium", "WHERE premium AND caller NOT IN LIST barred"));
    stage.save("s1", List.of("+2"), 1, stage.active().nowMs());
    stage.pass(5_000);
    List<LaneSpec> lanes = stage.active().coordinator().alertLog().catalog().lanes();
    stage.world.fabric.lose(
        (to, message) ->
            isHeldUp && message instanceof Message.Envelope it && it.body().hasListUpdate());

    stage.save("s0", List.of("+1", "+1"), 1, stage.active().nowMs());
    stage.pass(isHeldUp ? 11 * 60_000 : 3_000);
    stage.world.sites.get("s1").forEach(Machine::kill);
    stage.world.sites.get("s1").forEach(Machine::start);
    stage.pass(10_000);
    stage.save("s1", List.of("+2"), 1, stage.active().nowMs());
    stage.pass(2_000);
    assertThat(stage.alerts()).extracting(Command.Alert::key).containsExactly("+1", "+2");
    assertThat(stage.active().coordinator().alertLog().catalog().lanes()).isEqualTo(lanes);

    stage.world.fabric.lose((to, message) -> false);
    stage.pass(20_000);
    assertThat(isBarredEverywhere(stage, "+2")).isTrue();
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void aSteadyFlowOfBarsReachesEverySiteInTimeInFewUpdates() {
    Stage stage = new Stage(BARRING);
    stage.pass(10_000);
    for (int phone = 0; phone < 200; phone++) {
      for (int call = 0; call < 3; call++) {
        stage.save("s" + call % 2, List.of("+" + phone), 1, stage.active().nowMs());
      }
      stage.pass(50);
      int due = phone - 3_000 / 50;
      assertThat(due < 0 || isBarredEverywhere(stage, "+" + due)).isTrue();
    }

    assertThat(stage.world.sites.get("s1").get(0).site().lists().versions("barred"))
        .hasSizeBetween(10, 15);
  }

  /** Their versions share a date, and a site must take each for later than the one before. */
  @Test
  void barsReachEverySiteWhileTheListsDateStandsStill() {
    Stage stage = new Stage(BARRING);
    stage.pass(10_000);
    ListEntry early = ListEntry.newBuilder().setText("dated ahead").setPresent(true).build();
    long aheadMs = stage.active().nowMs() + 60_000;
    var unused =
        stage.world.alertLog.append(
            stage.active(),
            CommandCodec.encode(List.of(ListCommands.edit("barred", early, aheadMs))));
    for (int phone = 0; phone < 3; phone++) {
      for (int call = 0; call < 3; call++) {
        stage.save("s" + call % 2, List.of("+" + phone), 1, stage.active().nowMs());
      }
      stage.pass(3_000);
      assertThat(isBarredEverywhere(stage, "+" + phone)).isTrue();
    }

    assertThat(stage.world.sites.get("s1").get(0).site().lists().versions("barred"))
        .allMatch(held -> held.version().getChangedMs() == aheadMs);
  }

  @Test
  void aTrickleOfBarsCostsASiteFewBytes() {
    long plain = bytesOfATrickle(new Stage(Stage.RULES));
    long acting = bytesOfATrickle(new Stage(BARRING));

    assertThat((acting - plain) / 60 / 3).as("bytes a second for each site").isBetween(50L, 270L);
  }

  private static long bytesOfATrickle(Stage stage) {
    stage.pass(10_000);
    trickle(stage, 0, 20, phone -> {});
    long before = stage.world.wireBytes();
    trickle(stage, 20, 200, phone -> {});
    return stage.world.wireBytes() - before;
  }

  @Test
  void theLogHearsSeldomOfATrickleButSoonOfItsEnd() {
    Stage stage = new Stage(BARRING);
    stage.pass(10_000);
    trickle(stage, 0, 10, phone -> {});
    Set<ListVersion> logged = new HashSet<>();
    ListHandler lists = stage.active().coordinator().alertLog().lists();

    trickle(stage, 10, 100, phone -> logged.add(lists.heldBy("s2", "barred")));
    stage.pass(3_500);

    assertThat(logged).hasSizeBetween(5, 8);
    assertThat(lists.heldBy("s2", "barred")).isEqualTo(lists.head("barred").getVersion());
  }

  @Test
  void aBarIsInTimeAlthoughEveryThirdUpdateIsLost() {
    Stage stage = new Stage(BARRING);
    stage.pass(10_000);
    int[] updates = {0};
    stage.world.fabric.lose(
        (to, message) ->
            to.startsWith("s2/")
                && message instanceof Message.Envelope envelope
                && envelope.body().hasListUpdate()
                && ++updates[0] % 3 == 0);

    trickle(
        stage,
        0,
        90,
        phone -> assertThat(phone < 7 || isBarredEverywhere(stage, "+" + (phone - 7))).isTrue());

    assertThat(updates[0]).isGreaterThan(30);
  }

  /** Three matches a second. Each number is told a third of a second after its match. */
  private static void trickle(Stage stage, int from, int until, IntConsumer afterEach) {
    for (int phone = from; phone < until; phone++) {
      for (int call = 0; call < 3; call++) {
        stage.save("s" + call % 2, List.of("+" + phone), 1, stage.active().nowMs());
      }
      stage.pass(333);
      afterEach.accept(phone);
    }
  }

  private static boolean isBarredEverywhere(Stage stage, String phone) {
    return stage.world.sites.values().stream()
        .flatMap(List::stream)
        .allMatch(member -> member.site().lists().find("barred", phone, false).entry().isPresent());
  }
}

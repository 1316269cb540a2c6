package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.Site;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.store.SavedEvent;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Streams with LATE UP TO, whose events outlive the sites' logs. */
@Tag("slow")
class LateRecordsTest {
  private static final long MINUTE = 60_000;
  private static final String STREAM =
      "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN)";
  private static final String LATE = STREAM + " LATE UP TO 100 MINUTES;";
  private static final String RULE =
      "CREATE RULE two ON calls PARTITION BY caller WITHIN 5 MINUTES WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6 QUIET 5 MINUTES;";

  private Stage stage;

  @Test
  void aLateEventCompletesAMatchWithEventsThatTheLogsHaveDropped() {
    stage = new Stage(LATE + RULE);
    long atMs = nowMs();
    stage.call("s0", 1, 0.9, atMs);
    stage.call("s2", 1, 0.001, atMs);
    stage.pass(90 * MINUTE);
    assertThat(site("s0").heldEvents()).isZero();
    stage.world.machines().forEach(Machine::kill);
    stage.world.machines().forEach(Machine::start);
    stage.pass(MINUTE);

    stage.call("s1", 1, 0.9, atMs + MINUTE);
    stage.pass(2_000);

    assertThat(stage.alerts())
        .singleElement()
        .satisfies(
            alert -> {
              assertThat(alert.probability()).isCloseTo(0.81 + 0.18 * 0.001, within(1e-12));
              assertThat(alert.evidence()).hasSize(3);
            });

    stage.call("s0", 1, 0.9, atMs + 2 * MINUTE);
    stage.pass(20 * MINUTE);
    stage.call("s0", 1, 0.9, atMs + 3 * MINUTE);
    stage.pass(5 * MINUTE);
    assertThat(site("s0").savedEvents()).isEqualTo(2);
    assertThat(stage.alerts()).hasSize(1);
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void aCutGetsAGapOnlyForWhatHasOutlastedTheLateness() {
    stage = new Stage(LATE + RULE);
    stage.pass(5 * MINUTE);
    stage.cut("s1");
    long lostMs = nowMs();
    stage.save("s1", List.of("+2", "+2"), 0.9, lostMs);
    stage.pass(20 * MINUTE);
    long keptMs = nowMs();
    stage.call("s0", 1, 0.9);
    stage.call("s1", 1, 0.9);
    stage.pass(95 * MINUTE);
    stage.heal("s1");
    stage.pass(3 * MINUTE);

    assertThat(stage.alerts()).extracting(Command.Alert::key).containsExactly("+1");
    assertThat(stage.gaps())
        .singleElement()
        .satisfies(
            gap -> {
              assertThat(gap.fromMs()).isBetween(lostMs - 3 * MINUTE, lostMs);
              assertThat(gap.untilMs()).isBetween(lostMs, keptMs);
            });
  }

  /** The sites' first reports come before they know of any stream. */
  @Test
  void aCutJustAfterTheStartGetsNoGapWithinTheLateness() {
    stage = new Stage(LATE + RULE);
    stage.cut("s1");
    stage.call("s0", 1, 0.9);
    stage.call("s1", 1, 0.9);
    stage.pass(80 * MINUTE);
    stage.heal("s1");
    stage.pass(MINUTE);

    assertThat(stage.alerts()).hasSize(1);
    assertThat(stage.gaps()).isEmpty();
  }

  /** A gateway then greets the owners with a stretch of its own, which has no reports. */
  @Test
  void norDoesOneDuringWhichAnotherSiteChangesItsLeader() {
    stage = new Stage(LATE + RULE);
    stage.pass(MINUTE);
    stage.cut("s1");
    stage.pass(3_000);
    stage.call("s0", 1, 0.9);
    stage.call("s1", 1, 0.9);
    stage.pass(100);
    for (int change = 0; change < 5; change++) {
      Machine leader = stage.world.sites.get("s0").get(0).log.leader();
      leader.kill();
      stage.pass(1_000);
      leader.start();
      stage.pass(3_100);
    }
    stage.pass(MINUTE);
    stage.world.machines().forEach(Machine::pause);
    stage.pass(80 * MINUTE);
    stage.world.machines().forEach(Machine::resume);
    stage.pass(5_000);
    stage.heal("s1");
    stage.pass(MINUTE);

    assertThat(stage.alerts()).hasSize(1);
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void eventsThatTheLogHasDroppedAreShownAndServedWhole() {
    stage = new Stage(LATE + RULE);
    stage.pass(MINUTE);
    String wider = LATE.replace("BOOLEAN", "BOOLEAN, cell TEXT NULL");
    put(wider);
    stage.pass(MINUTE);
    long atMs = nowMs();
    Event event =
        new Event(
            atMs, "s0", List.of(new Value.Text("+1"), new Value.Chance(0.9), new Value.Text("A7")));
    List<Event> others =
        IntStream.range(0, 300)
            .mapToObj(
                i ->
                    new Event(
                        atMs,
                        "s0",
                        List.of(new Value.Text("+2" + i), new Value.Chance(0.01), Value.ABSENT)))
            .toList();
    for (List<Event> events : List.of(others, List.of(event))) {
      Batch batch = new Batch(Script.parseStream(wider), null, 0, events);
      stage.world.sites.get("s0").get(0).save(BatchCodec.encode(batch));
    }
    stage.pass(1_000);
    List<SavedEvent> saved = site("s0").read("calls", 0, 1000).events();
    stage.pass(90 * MINUTE);
    stage.world.machines().forEach(Machine::kill);
    stage.world.machines().forEach(Machine::start);
    stage.pass(MINUTE);
    assertThat(site("s0").heldEvents()).isZero();

    stage.call("s1", 1, 0.9, atMs + MINUTE);
    stage.pass(2_000);

    assertThat(stage.alerts().get(0).evidence()).contains(new Command.Exhibit(300, event));
    assertThat(site("s0").read("calls", 0, 1000).events()).hasSize(301).isEqualTo(saved);
    assertThat(site("s0").read("calls", 127, 3).events()).isEqualTo(saved.subList(127, 130));
    stage.pass(40 * MINUTE);
    assertThat(site("s0").read("calls", 0, 1000).events()).isEmpty();
  }

  @Test
  void aRaiseTakesOnlyTheEventsWhoseWindowsAreWhole() {
    stage = new Stage(STREAM + ";" + RULE);
    long earlierMs = nowMs();
    stage.pass(5 * MINUTE);
    put(LATE);
    stage.pass(1_000);
    long keptMs = nowMs();
    stage.call("s0", 1, 0.9, keptMs);
    stage.pass(60 * MINUTE);

    stage.call("s1", 2, 0.9, earlierMs);
    stage.pass(30 * MINUTE);
    assertThat(site("s1").savedEvents()).isZero();
    assertThat(site("s0").heldEvents()).isZero();
    stage.call("s1", 1, 0.9, keptMs + MINUTE);
    stage.pass(2_000);

    assertThat(stage.alerts()).hasSize(1);
    assertThat(stage.gaps()).isEmpty();
  }

  private void put(String stream) {
    Command put = new Command.PutStream(Script.parseStream(stream), stage.active().nowMs());
    var unused = stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
  }

  private long nowMs() {
    return stage.active().nowMs();
  }

  private Site site(String name) {
    return stage.world.sites.get(name).get(0).site();
  }
}

package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.catalog.FilterChoice;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RaiseLevel;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Entry;
import dev.insitu.site.log.EntryCodec;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds that are looked up for each key, whose filters all print alike. Both limits are 100. */
class BoundsForEachKeyTest {
  private static final String HEAD =
      """
      CREATE STREAM calls (caller TEXT, charge INT, seconds INT);
      CREATE TABLE subs (phone TEXT PRIMARY KEY, credit INT, airtime INT);
      """;
  private static final String CREDIT = "SUM(charge) > %s * MAX(LOOKUP(subs.credit, caller))";
  private static final String AIRTIME = "SUM(seconds) > MAX(LOOKUP(subs.airtime, caller))";

  private Stage stage;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eachOfTwoIsWeighedByItsOwnColumn(int filter) {
    begin(rule("1 HOUR", CREDIT.formatted(1) + " AND " + AIRTIME), FeatureLevel.NEWEST);
    LaneSpec lane = stage.active().coordinator().alertLog().catalog().lanes().get(0);
    long fromMs = stage.active().nowMs() + Time.EARLIEST_MS;
    append(new Command.Refilter(lane.id(), 0, new FilterChoice(filter, 0).number(), fromMs));
    stage.pass(Time.EARLIEST_MS + 5_000);

    call("s1", 0, 99);
    call("s2", 99, 0);
    call("s0", 2, 2);

    assertOneAlert();
  }

  @Test
  void aTighterOneTakesNoCeilingsFromTheVersionBefore() {
    begin(rule("1 DAY", CREDIT.formatted(1)), FeatureLevel.NEWEST);
    call("s1", 10, 0);
    append(new Command.PutRule(rule("1 DAY", CREDIT.formatted(0.11)), stage.active().nowMs()));
    stage.pass(10_000);

    call("s0", 2, 0);

    assertOneAlert();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 HOUR", "1 DAY"})
  void aLeaderChecksTheCeilingsThatAnOlderBuildMayHaveMade(String window) {
    beginWithFalseCeiling(window);
    stage.world.sites.get("s1").forEach(Machine::kill);
    stage.world.sites.get("s1").forEach(Machine::start);
    stage.pass(10_000);

    call("s0", 2, 0);

    assertOneAlert();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 HOUR", "1 DAY"})
  void noneOfThoseOutlastsTheRaiseOfTheLevel(String window) {
    beginWithFalseCeiling(window);
    RaiseLevel.Builder raise = RaiseLevel.newBuilder().setLevel(FeatureLevel.V16.number());
    append(new Command.Envelope(CommandBody.newBuilder().setRaiseLevel(raise).build()));
    stage.pass(10_000);

    call("s0", 2, 0);

    assertOneAlert();
  }

  /** A site says nothing of a call that uses up nearly all of the credit. */
  private void beginWithFalseCeiling(String window) {
    begin(rule(window, CREDIT.formatted(1)), FeatureLevel.V15);
    stage.world.siteMoves = BoundsForEachKeyTest::withoutNotes;
    call("s1", 99, 0);
    stage.world.siteMoves = UnaryOperator.identity();
  }

  private static byte[] withoutNotes(byte[] move) {
    return EntryCodec.decode(move) instanceof Entry.Report it
        ? EntryCodec.encode(
            new Entry.Report(
                it.step(), it.complete(), it.answers(), List.of(), it.carried(), it.carriedAll()))
        : move;
  }

  private void begin(String rule, FeatureLevel level) {
    stage =
        new Stage(
            HEAD + rule,
            1,
            world -> {
              world.level = level;
              // The sites' own audit would find the false ceilings first.
              world.breaches = level == FeatureLevel.NEWEST ? world.breaches : null;
            });
    List<Value> row = List.of(new Value.Text("+1"), new Value.Int(100), new Value.Int(100));
    append(
        ListCommands.edit(
            "subs",
            TableRows.of(stage.world.script.tables().get(0), row).toEdit().build(),
            stage.active().nowMs()));
    stage.pass(15_000);
  }

  private static String rule(String window, String having) {
    return "CREATE RULE spend ON calls PARTITION BY caller WITHIN %s HAVING %s SETTLE 1 SECOND QUIET 1 HOUR;"
        .formatted(window, having);
  }

  private void call(String site, int charge, int seconds) {
    SiteMachine member = stage.world.sites.get(site).get(0);
    List<Value> row = List.of(new Value.Text("+1"), new Value.Int(charge), new Value.Int(seconds));
    List<Event> events = List.of(new Event(member.nowMs(), site, row));
    Batch batch = new Batch(stage.world.script.streams().get(0).declared(), null, 0, events);
    var unused = member.save(BatchCodec.encode(batch));
    stage.pass(5_000);
  }

  private void append(Command command) {
    var unused = stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
  }

  private void assertOneAlert() {
    assertThat(stage.alerts()).map(Command.Alert::key).containsExactly("+1");
    assertThat(stage.gaps()).isEmpty();
  }
}

package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.testing.KnownBug;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All coordinators lose the end of their log, or all of it, while the sites remember. */
class RestoredLogTest {
  private static final String RULE =
      "CREATE RULE %s ON calls PARTITION BY caller WITHIN 10 MINUTES WHERE %s HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;";

  private Stage stage = new Stage(Stage.RULES);

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void detectionResumesWithTheLostRulesAndAGap(int teamSize, boolean emptied) {
    stage = new Stage(Stage.RULES, teamSize);
    match("+1");
    int copy = stage.world.alertLog.length();
    match("+2");
    Schema wide = addColumn("cell TEXT NULL");
    putRule("busy", "premium AND cell IS NULL");
    putRule("tower", "cell = 'x'");
    match("+3");
    List<String> before = ids();
    assertThat(before).hasSize(3);

    stage.restoreLog(emptied ? 0 : copy);
    stage.pass(10_000);
    assertThat(ids()).containsExactlyInAnyOrderElementsOf(before);
    assertThat(stage.gaps())
        .singleElement()
        .satisfies(
            gap -> {
              assertThat(gap.site()).isEqualTo(Command.Gap.ALL_SITES);
              assertThat(stage.alerts())
                  .allMatch(
                      alert -> alert.endMs() >= gap.fromMs() && alert.endMs() <= gap.untilMs());
            });

    match("+4");
    save("s0", wide, "+5", new Value.Text("x"));
    save("s1", wide, "+5", new Value.Text("x"));
    assertThat(matches())
        .containsExactlyInAnyOrder("busy +1", "busy +2", "busy +3", "busy +4", "tower +5");
  }

  @Test
  void emptiedDisksLeaveAGapEvenIfNoRuleEverChanged() {
    match("+1");
    stage.restoreLog(0);
    stage.pass(10_000);
    assertThat(matches()).containsExactly("busy +1");
    assertThat(stage.gaps()).hasSize(1);
  }

  /**
   * A known issue: see journal/quiet-after-a-restore.md. Only the lost log and the cut-off site
   * knew of the first hit, and the second is a match as far as anyone else can tell.
   */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void quietHoldsAcrossEmptiedDisksWhileTheSiteOfTheFirstHitIsCutOff() {
    stage = new Stage(Stage.RULES.replace("0.6;", "0.6 QUIET 10 MINUTES;"));
    stage.call("s2", 2, 0.9);
    stage.pass(3_000);
    List<String> before = ids();
    stage.cut("s2");
    stage.restoreLog(0);
    stage.pass(10_000);
    match("+1");
    stage.heal("s2");
    stage.pass(10_000);

    assertThat(before).hasSize(1);
    assertThat(matches()).containsExactly("busy +1");
    assertThat(stage.gaps()).extracting(Command.Gap::site).containsExactly(Command.Gap.ALL_SITES);
    KnownBug.breaks(() -> assertThat(ids()).isSubsetOf(before));
  }

  @Test
  void aLostRevisionIsWrittenAgain() {
    stage.cut("s2");
    stage.pass(3_000);
    stage.call("s2", 1, 0.9);
    stage.pass(1_000);
    match("+1");
    int copy = stage.world.alertLog.length();
    stage.heal("s2");
    putRule("other", "NOT premium");
    stage.pass(5_000);
    assertThat(stage.alerts()).extracting(Command.Alert::revision).containsOnlyOnce(true);

    stage.restoreLog(copy);
    stage.pass(10_000);
    assertThat(stage.alerts()).extracting(Command.Alert::revision).containsOnlyOnce(true);
  }

  /** A leader that was paused before the loss can name a version that no site has any more. */
  @Test
  void aStaleReportOfALostVersionHoldsUpNoLaterOne() {
    Message stale = new Message.Reports(Shards.ALL, false, 0, 1, 0, 0, 12_345, false, List.of());
    stage.world.sites.get("s0").get(0).send(stage.active().name, stale);
    stage.pass(3_000);
    match("+1");
    assertThat(matches()).containsExactly("busy +1");
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void aMereRestartLeavesNoGap() {
    putRule("other", "NOT premium");
    stage.restartCoordinators();
    stage.pass(10_000);
    match("+1");
    assertThat(matches()).containsExactly("busy +1");
    assertThat(stage.gaps()).isEmpty();
  }

  /**
   * Both histories have the same count of changes, the same lane ids and the same column positions.
   */
  @Test
  void aCutOffSiteBringsBackAHistoryThatTheLogHasLeft() {
    int copy = stage.world.alertLog.length();
    stage.cut("s1");
    stage.cut("s2");
    Schema lost = addColumn("cell TEXT NULL");
    putRule("tower", "cell = 'x'");
    stage.cut("s0");
    save("s0", lost, "+1", new Value.Text("x"));
    save("s0", lost, "+1", new Value.Text("x"));
    save("s0", lost, "+2", new Value.Text("x"));

    stage.restoreLog(copy);
    stage.heal("s1");
    stage.heal("s2");
    stage.pass(10_000);
    Schema later = addColumn("plan TEXT NULL");
    putRule("prepaid", "plan = 'x'");
    save("s1", later, "+2", new Value.Text("x"));
    save("s1", later, "+3", new Value.Text("x"));
    stage.heal("s0");
    stage.pass(10_000);
    save("s2", later, "+3", new Value.Text("x"));

    assertThat(matches()).containsExactlyInAnyOrder("tower +1", "prepaid +3");
    assertThat(stage.gaps()).hasSize(1);
    assertThat(stage.world.sites.get("s0").get(0).site().catalog().streams().get(0).columns())
        .extracting(Schema.Column::name)
        .containsExactly("caller", "premium", "plan", "cell");
  }

  @Test
  void aSiteThatIsLostBeforeItHandsOverItsCatalogHoldsUpNoAlert() {
    int copy = stage.world.alertLog.length();
    stage.cut("s0");
    stage.cut("s1");
    putRule("other", "NOT premium");
    stage.restoreLog(copy);
    stage.heal("s0");
    stage.heal("s1");
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (message instanceof Message.CatalogRequest) {
            stage.cut("s2");
          }
        });
    stage.pass(10_000);
    match("+1");
    assertThat(stage.alerts())
        .singleElement()
        .extracting(Command.Alert::unheard)
        .isEqualTo(List.of("s2"));
  }

  private Schema addColumn(String column) {
    Schema stream =
        Script.parseStream(
            stage.world.script.streams().get(0).text().replace(")", ", " + column + ")"));
    send(nowMs -> new Command.PutStream(stream, nowMs));
    return stream;
  }

  private void putRule(String name, String where) {
    send(nowMs -> new Command.PutRule(RULE.formatted(name, where), nowMs));
  }

  private void send(LongFunction<Command> command) {
    CoordinatorMachine machine = stage.world.coordinators.get(0);
    stage.world.alertLog.append(
        machine, CommandCodec.encode(List.of(command.apply(machine.nowMs()))));
    stage.pass(4_000);
  }

  private void match(String caller) {
    for (String site : List.of("s0", "s1")) {
      stage.save(site, List.of(caller), 0.9, stage.world.sites.get(site).get(0).nowMs());
    }
    stage.pass(2_000);
  }

  /** Saves a call that is not premium. */
  private void save(String site, Schema stream, String caller, Value added) {
    SiteMachine member = stage.world.sites.get(site).get(0);
    Event call =
        new Event(
            member.nowMs(), site, List.of(new Value.Text(caller), new Value.Chance(0), added));
    member.save(BatchCodec.encode(new Batch(stream, null, 0, List.of(call))));
    stage.pass(2_000);
  }

  private List<String> ids() {
    return stage.alerts().stream().map(Command.Alert::id).toList();
  }

  private List<String> matches() {
    return stage.alerts().stream()
        .filter(alert -> !alert.revision())
        .map(alert -> alert.rule() + " " + alert.key())
        .toList();
  }
}

package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import java.util.List;
import java.util.stream.Stream;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/**
 * A site sends every call for one rule without its callee, and the calls to +2 with it for another.
 * It is then cut off, and a third rule asks for calls to +23.
 */
class EventSentTwiceTest {
  private static final String STREAM =
      "CREATE STREAM calls (caller TEXT, callee TEXT, premium UNCERTAIN BOOLEAN);";
  private static final String WITHOUT_CALLEE =
      """
      CREATE RULE any_call ON calls PARTITION BY LEFT(caller, 5) WITHIN 10 MINUTES
      WHERE premium HAVING COUNT(*) >= 1000 WITH PROBABILITY >= 0.9;""";
  private static final String WITH_CALLEE =
      """
      CREATE RULE some_call ON calls PARTITION BY LEFT(caller, 4) WITHIN 10 MINUTES
      WHERE callee LIKE '+2%' HAVING COUNT(*) >= 1000;""";
  private static final String LATER =
      """
      CREATE RULE later ON calls PARTITION BY caller WITHIN 10 MINUTES
      WHERE callee = '+23' HAVING COUNT(*) >= 1;""";

  @CartesianTest
  void callsThatAreKnownToBeIrrelevantHoldNoWindow(
      @CartesianTest.Values(strings = {"+21", "+21 +22 +22"}) String callees,
      @CartesianTest.Values(booleans = {false, true}) boolean calleeComesFirst) {
    assertThat(matchDuringACut(callees, calleeComesFirst).alerts())
        .map(Command.Alert::unheard)
        .containsExactly(List.of("s0"));
  }

  /** Of the call to +4 nobody knows the callee. */
  @CartesianTest
  void anotherCallOfTheSameInstantStillDoes(
      @CartesianTest.Values(strings = {"+21 +23", "+21 +4", "+4 +21"}) String callees,
      @CartesianTest.Values(booleans = {false, true}) boolean calleeComesFirst) {
    Stage stage = matchDuringACut(callees, calleeComesFirst);
    assertThat(stage.alerts()).isEmpty();

    stage.heal("s0");
    stage.pass(5_000);
    assertThat(stage.alerts()).map(Command.Alert::unheard).containsExactly(List.of());
  }

  private static Stage matchDuringACut(String callees, boolean calleeComesFirst) {
    String rules = calleeComesFirst ? WITH_CALLEE + WITHOUT_CALLEE : WITHOUT_CALLEE + WITH_CALLEE;
    Stage stage = new Stage(STREAM + rules, 1, Plan.CENTRAL, world -> {});
    stage.pass(2_000);
    call(stage, "s0", callees);
    stage.cut("s0");
    Command put = new Command.PutRule(LATER, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(10_000);
    call(stage, "s1", "+23");
    return stage;
  }

  private static void call(Stage stage, String site, String callees) {
    long nowMs = stage.active().nowMs();
    List<Event> calls =
        Stream.of(callees.split(" "))
            .map(
                to -> List.<Value>of(new Value.Text("+1"), new Value.Text(to), new Value.Chance(1)))
            .map(row -> new Event(nowMs, site, row))
            .toList();
    assertThat(stage.offer("", new Batch(stage.world.script.streams().get(0), null, 0, calls)))
        .isTrue();
    stage.pass(2_000);
  }
}

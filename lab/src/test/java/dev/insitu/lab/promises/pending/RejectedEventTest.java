package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A call that a site has sent for one rule holds no window of another that rejects it. */
class RejectedEventTest {
  private static final String STREAMS =
      """
      CREATE STREAM calls (caller TEXT, callee TEXT, route UNCERTAIN TEXT, premium UNCERTAIN BOOLEAN);
      CREATE STREAM swaps (caller TEXT);
      CREATE LIST hot;
      """;
  private static final String HEAD = " ON calls PARTITION BY caller WITHIN 10 MINUTES ";
  private static final String JOINED = " ON calls, swaps PARTITION BY caller WITHIN 10 MINUTES ";
  private static final String THREE = " HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.9;";

  /** They get the calls sent, and alert on none. */
  private static final List<String> SENDERS =
      List.of(
          HEAD.replace("BY caller", "BY LEFT(caller, 5)") + "WHERE premium" + THREE,
          HEAD.replace("10 MINUTES", "3 DAYS") + "WHERE premium" + THREE,
          JOINED
              + "PATTERN (a b) DEFINE a ON calls AS premium, b ON swaps AS caller <> ''"
              + " WITH PROBABILITY >= 0.1;");

  /** They read the calls to +3. */
  private static final List<String> READERS =
      List.of(
          HEAD + "WHERE callee = '+3'" + THREE,
          HEAD + "WHERE route = '+3'" + THREE,
          HEAD + "WHERE callee IN LIST hot" + THREE,
          HEAD + "WHERE route IN LIST hot" + THREE,
          JOINED
              + "PATTERN (a b c) DEFINE a ON calls AS callee IN LIST hot, b ON calls AS callee = '+3',"
              + " c ON calls AS callee = '+3' WITH PROBABILITY >= 0.9;");

  static Stream<Arguments> rules() {
    return SENDERS.stream().flatMap(one -> READERS.stream().map(other -> Arguments.of(one, other)));
  }

  @ParameterizedTest
  @MethodSource("rules")
  void onlyACallThatTheRuleReadsHoldsItsMatch(String sender, String reader) {
    assertThat(alertsAfterACut(sender, reader, "+2", true)).hasSize(1);
    assertThat(alertsAfterACut(sender, reader, "+3", true)).isEmpty();
  }

  /** A push takes no long text along, so its site names the rules that reject it. */
  @ParameterizedTest
  @MethodSource("rules")
  void soItIsWithLongTexts(String sender, String reader) {
    String rule = reader.replace("= '+3'", "LIKE '+3%'");
    assertThat(alertsAfterACut(sender, rule, "+2" + "0".repeat(100), true)).hasSize(1);
    assertThat(alertsAfterACut(sender, rule, "+3" + "0".repeat(100), true))
        .hasSize(rule.equals(reader) ? 1 : 0);
  }

  /** The first filling stands for earlier events too, so an empty list rejects nothing for good. */
  @Test
  void aListThatWasFilledOnlyAfterTheCutRejectsNothing() {
    assertThat(alertsAfterACut(SENDERS.get(0), READERS.get(2), "+3", false)).isEmpty();
  }

  @Test
  void anAlertShowsNoAnswerThatCameAlongForAnotherRule() {
    Stage stage = stageOf(SENDERS.get(0), READERS.get(2));
    fillList(stage);
    for (int i = 0; i < 3; i++) {
      call(stage, "s0", "+2", 1);
    }

    Schema calls = stage.active().coordinator().alertLog().catalog().streams().get(0);
    int answer = calls.declared().columns().size();
    assertThat(calls.columns().get(answer).isHidden()).isTrue();
    assertThat(stage.alerts().get(0).evidence())
        .isNotEmpty()
        .allMatch(it -> it.event().values().stream().skip(answer).allMatch(Value.ABSENT::equals));
  }

  /** The new owners know no ceiling of the site, and so have only the log to go by. */
  private static List<Command.Alert> alertsAfterACut(
      String sender, String reader, String callee, boolean isFilledFirst) {
    Stage stage = stageOf(sender, reader);
    if (isFilledFirst) {
      fillList(stage);
    }
    call(stage, "s0", callee, 0.6);
    call(stage, "s0", callee, 0.6);
    stage.pass(2_000);
    stage.cut("s0");
    stage.restartCoordinators();
    stage.pass(5_000);
    if (!isFilledFirst) {
      fillList(stage);
    }
    for (int i = 0; i < 3; i++) {
      call(stage, "s1", "+3", 0);
    }
    stage.pass(1_000);
    return stage.alerts();
  }

  private static Stage stageOf(String sender, String reader) {
    Stage stage =
        new Stage(STREAMS + "CREATE RULE sender" + sender + "CREATE RULE reader" + reader);
    stage.pass(2_000);
    return stage;
  }

  private static void fillList(Stage stage) {
    ListEntry entry = ListEntry.newBuilder().setText("+3").setPresent(true).build();
    Command edit = ListCommands.edit("hot", entry, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(edit)));
    stage.pass(5_000);
  }

  private static void call(Stage stage, String site, String callee, double premium) {
    Value route =
        new Value.Choice(
            List.of(
                new Value.Outcome(new Value.Text(callee), 0.99),
                new Value.Outcome(new Value.Text("+4"), 0.01)));
    List<Value> row =
        List.of(new Value.Text("+1"), new Value.Text(callee), route, new Value.Chance(premium));
    Event call = new Event(stage.active().nowMs(), site, row);
    Schema calls = stage.world.script.streams().get(0).declared();
    assertThat(stage.offer("", new Batch(calls, null, 0, List.of(call)))).isTrue();
    stage.pass(1_000);
  }
}

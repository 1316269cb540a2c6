package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.catalog.FilterChoice;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new rule takes over the claims and the pushed events of its lane, which no site says again. */
class JoiningRuleTest {
  private static final String STREAM =
      "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);";
  private static final String RULE =
      "CREATE RULE %s ON calls PARTITION BY caller WITHIN %d MINUTES %s WITH PROBABILITY >= 0.6 QUIET 1 HOURS;";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimsThatStoodBeforeItCanMakeItsHit(boolean takeover) {
    Stage stage = new Stage(STREAM + RULE.formatted("old", 10, "HAVING COUNT(DISTINCT site) >= 4"));
    stage.call("s0", 1, 0.001);
    stage.call("s1", 1, 0.001);
    join(stage, takeover, RULE.formatted("new", 10, "HAVING COUNT(DISTINCT site) >= 2"));
    stage.call("s0", 1, 0.001);
    stage.pass(2_000);
    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eventsThatWerePushedBeforeItCountForIt(boolean takeover) {
    Stage stage =
        new Stage(STREAM + RULE.formatted("old", 10, "WHERE premium HAVING COUNT(*) >= 8"));
    stage.call("s0", 1, 0.99);
    stage.call("s1", 1, 0.99);
    join(stage, takeover, RULE.formatted("new", 10, "WHERE premium HAVING COUNT(*) >= 2"));
    stage.call("s2", 1, 0.001);
    stage.pass(2_000);
    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("new");
  }

  @Test
  void aLongerWindowReachesEventsFromBeforeItsLane() {
    Stage stage = new Stage(STREAM);
    stage.call("s0", 1, 0.99);
    stage.pass(400_000);
    join(stage, false, RULE.formatted("short", 1, "WHERE premium HAVING COUNT(*) >= 2"));
    join(stage, false, RULE.formatted("long", 10, "WHERE premium HAVING COUNT(*) >= 2"));
    stage.call("s1", 1, 0.99);
    stage.pass(2_000);
    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("long");
  }

  @Test
  void aLongRuleThatIsPutAgainCountsTheEventsSinceItsDeletion() {
    String rule = RULE.formatted("long", 600, "WHERE premium HAVING COUNT(*) >= 2");
    Stage stage = new Stage(STREAM + rule);
    append(stage, new Command.DeleteRule("long", stage.active().nowMs() + 1_000));
    stage.call("s0", 1, 0.99);
    join(stage, false, rule);
    stage.call("s1", 1, 0.99);
    stage.pass(2_000);
    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("long");
  }

  @Test
  void aStepThatANewFilterLeavesOutCountsAfterALag() {
    String pattern = "PATTERN (x y) DEFINE x AS site = 's0', y AS site = 's1'";
    Stage stage = new Stage(STREAM + RULE.formatted("steps", 10, pattern));
    int onlyTheLast = FilterChoice.among(2, 1, other -> true).number();
    append(
        stage, new Command.Refilter(0, 0, onlyTheLast, Map.of(), stage.active().nowMs() + 1_000));
    Message pause = new Message.Requests(true, List.of(new Request.Pause(0, 1, false)));
    stage
        .world
        .sites
        .get("s0")
        .forEach(member -> member.site().receive(stage.active().name, pause));
    stage.call("s0", 1, 0.5);
    stage.pass(10_000);
    stage.call("s1", 1, 0.5);
    stage.pass(2_000);
    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("steps");
  }

  @Test
  void noKeyIsClaimedAgain() {
    Stage stage = new Stage(STREAM + RULE.formatted("old", 10, "HAVING COUNT(DISTINCT site) >= 4"));
    List<String> phones = IntStream.range(0, 500).mapToObj(phone -> "+" + phone).toList();
    List<Statement> said = new ArrayList<>();
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (message instanceof Message.Reports reports) {
            said.addAll(reports.statements());
          }
        });
    stage.save("s0", phones, 0.001, stage.active().nowMs());
    join(stage, false, RULE.formatted("old", 10, "HAVING COUNT(DISTINCT site) >= 5"));
    join(stage, false, RULE.formatted("new", 5, "HAVING COUNT(DISTINCT site) >= 3"));
    stage.save("s0", phones, 0.001, stage.active().nowMs());
    stage.pass(2_000);
    assertThat(said).filteredOn(Statement.OfKey.class::isInstance).hasSameSizeAs(phones);
  }

  /** After a takeover the old keys are known only from the directory. */
  private static void join(Stage stage, boolean takeover, String rule) {
    stage.pass(30_000);
    if (takeover) {
      stage.active().kill();
      stage.pass(5_000);
    }
    append(stage, new Command.PutRule(rule, stage.active().nowMs()));
  }

  private static void append(Stage stage, Command command) {
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
    stage.pass(5_000);
  }
}

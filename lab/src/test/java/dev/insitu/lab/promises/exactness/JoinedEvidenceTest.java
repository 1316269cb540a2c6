package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.alerts.Evidence;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The evidence of an alert on several streams keeps the columns that it was saved with. */
class JoinedEvidenceTest {
  private static final String RULES =
      """
      CREATE STREAM swaps (account TEXT%s);
      CREATE STREAM pay (account TEXT, shop TEXT, amount INT);
      CREATE RULE drained ON swaps, pay PARTITION BY account WITHIN 10 MINUTES PATTERN (swap cash)
      DEFINE swap ON swaps AS TRUE, cash ON pay AS amount > 1000;""";
  private static final Value ANA = new Value.Text("ana");

  private final Stage stage = new Stage(RULES.formatted(""));

  @Test
  void itGainsNoColumnThatItsStreamGainsLater() {
    save(0, ANA);
    save(1, ANA, new Value.Text("gold"), new Value.Int(5_000));
    Command.Alert alert = stage.alerts().get(0);
    List<Schema> later = Script.parse(RULES.formatted(", channel TEXT NULL")).streams();
    Rule rule = stage.world.script.rules().get(0);

    assertThat(
            new Join(later, List.of("account"))
                .eventOf(later.get(0), alert.evidence().get(0).event())
                .values())
        .containsExactly(ANA);
    assertThat(Evidence.padded(alert, rule).evidence())
        .hasSize(2)
        .allSatisfy(
            it ->
                assertThat(it.event().values())
                    .hasSizeGreaterThanOrEqualTo(rule.columns().length()));
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void neitherDoesARowThatWasLoggedInFull() {
    save(0, ANA);
    save(1, ANA, new Value.Text("gold"), new Value.Int(5_000));
    Command.Alert alert = Evidence.padded(stage.alerts().get(0), stage.world.script.rules().get(0));
    List<Schema> later = Script.parse(RULES.formatted(", channel TEXT NULL")).streams();
    Event shown =
        new Join(later, List.of("account")).eventOf(later.get(0), alert.evidence().get(0).event());

    assertThat(shown.values()).startsWith(ANA);
    KnownBug.breaks(() -> assertThat(shown.values()).hasSize(1));
  }

  private void save(int stream, Value... values) {
    var member = stage.world.sites.get("s0").get(0);
    List<Event> events = List.of(new Event(member.nowMs(), "s0", List.of(values)));
    var unused =
        member.save(
            BatchCodec.encode(
                new Batch(stage.world.script.streams().get(stream), null, 0, events)));
    stage.pass(3_000);
  }
}

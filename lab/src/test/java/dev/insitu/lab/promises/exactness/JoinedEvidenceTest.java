package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.records.Evidence;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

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
  void neitherDoesARowThatWasLoggedInFull() {
    save(0, ANA);
    save(1, ANA, new Value.Text("gold"), new Value.Int(5_000));
    Command.Alert alert = Evidence.padded(stage.alerts().get(0), stage.world.script.rules().get(0));
    List<Schema> later = Script.parse(RULES.formatted(", channel TEXT NULL")).streams();
    Command put = new Command.PutStream(later.get(0), stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(3_000);

    Command.Alert served = stage.active().coordinator().alertLog().asRaised(alert);

    Join join = new Join(later, List.of("account"));
    assertThat(join.eventOf(later.get(0), served.evidence().get(0).event()).values())
        .containsExactly(ANA);
    assertThat(join.eventOf(later.get(1), served.evidence().get(1).event()).values()).hasSize(3);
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

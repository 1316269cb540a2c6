package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that are equal in their time and in all their values each count once. */
class EqualEventsTest {
  private static final String STREAM =
      "CREATE STREAM pay (card TEXT, amount INT, risky UNCERTAIN BOOLEAN%s);";
  private static final String BIG =
      """
      CREATE RULE big ON pay PARTITION BY card WITHIN 10 MINUTES
      WHERE risky HAVING SUM(amount) > 1000 WITH PROBABILITY >= 0.8;""";
  private static final String GROSS =
      "CREATE RULE gross ON pay PARTITION BY card WITHIN 10 MINUTES HAVING SUM(amount + fee) > 900;";
  private static final int CARDS = 64;

  @Test
  void theyAreSentAgainWithANewColumn() {
    Stage stage = new Stage(STREAM.formatted("") + BIG, 1);
    stage.pass(6_000);
    pay(stage, "s0", EqualEventsTest::copiesOf, EqualEventsTest::amountOf);
    pay(stage, "s1", card -> 1, card -> 990 - copiesOf(card) * amountOf(card));
    Schema wider = Script.parse(STREAM.formatted(", fee INT DEFAULT 0")).streams().get(0);
    append(stage, new Command.PutStream(wider, stage.active().nowMs()));
    append(stage, new Command.PutRule(GROSS, stage.active().nowMs()));
    pay(stage, "s1", card -> 1, card -> 1);

    assertThat(stage.alerts())
        .hasSize(CARDS)
        .allSatisfy(
            alert -> {
              assertThat(alert.rule()).isEqualTo("gross");
              assertThat(alert.summary())
                  .hasFieldOrPropertyWithValue(
                      "eventCount", copiesOf(Integer.parseInt(alert.key())) + 2L);
            });
  }

  /** A new owner knows the site's events only from the log, where each report has its own block. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aPendingWindowCountsThoseOfAllReports(int perReport) {
    Stage stage = new Stage(Stage.RULES.replace(">= 2", ">= " + (3 * perReport + 1)));
    long timeMs = stage.active().nowMs();
    for (int report = 0; report < 3; report++) {
      stage.call("s0", perReport, 0.99, timeMs);
      stage.pass(2_000);
    }
    stage.cut("s0");
    stage.restartCoordinators();
    stage.pass(30_000);
    stage.call("s1", 1, 1);
    stage.pass(5_000);

    assertThat(stage.pending(stage.active(), 10))
        .last()
        .satisfies(
            window ->
                assertThat(window.atLeast())
                    .isCloseTo(Math.pow(0.99, 3 * perReport), within(1e-12)));
  }

  private static int copiesOf(int card) {
    return 4 + 2 * (card % 4);
  }

  private static int amountOf(int card) {
    return (card % 8 < 4 ? 200 : 400) / copiesOf(card);
  }

  private static void pay(
      Stage stage, String site, IntUnaryOperator copies, IntUnaryOperator amount) {
    var member = stage.world.sites.get(site).get(0);
    List<Event> events = new ArrayList<>();
    for (int card = 0; card < CARDS; card++) {
      List<Value> values =
          List.of(
              new Value.Text("" + card),
              new Value.Int(amount.applyAsInt(card)),
              new Value.Chance(0.99));
      events.addAll(
          Collections.nCopies(copies.applyAsInt(card), new Event(member.nowMs(), site, values)));
    }
    Schema stream = stage.world.script.streams().get(0);
    var unused = member.save(BatchCodec.encode(new Batch(stream, null, 0, events)));
    stage.pass(5_000);
  }

  private static void append(Stage stage, Command command) {
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
    stage.pass(15_000);
  }
}

package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.reference.Match;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One key or rule is made as costly as can be, while an ordinary fraud must be alerted on time. */
class IsolationTest {
  private static final String CROWD =
      """
      CREATE RULE crowd ON calls PARTITION BY caller WITHIN %s
      WHERE premium HAVING COUNT(*) >= %d WITH PROBABILITY >= %s QUIET 1 HOUR;
      """;
  private static final String STREAM_AND_CANARY =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE canary ON calls PARTITION BY caller WITHIN 1 MINUTE
      WHERE caller LIKE 'canary%' AND premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;
      """;

  private final List<Event> saved = new ArrayList<>();
  private int canaries;

  @Test
  void aGiantKeyIsSentInSlicesAndGetsItsExactVerdict() {
    assertGiantKeyIsDecided(4);
  }

  @Test
  void aGiantKeyGetsItsVerdictWithinEightSeconds() {
    assertGiantKeyIsDecided(2);
  }

  /** Each canary takes two seconds, and two come before these. */
  private void assertGiantKeyIsDecided(int furtherCanaries) {
    String rules = STREAM_AND_CANARY + CROWD.formatted("10 MINUTES", 40, 0.5);
    Stage stage = new Stage(rules);
    int[] longest = {0};
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (message instanceof Message.Reports reports) {
            longest[0] = Math.max(longest[0], reports.statements().size());
          }
        });
    for (int batch = 0; batch < 45; batch++) {
      save(stage, 1_000, 0.001, stage.active().nowMs() - 60_000 + batch);
    }
    watchCanaries(stage, 2);
    assertThat(stage.pending(stage.active(), 10))
        .singleElement()
        .matches(window -> window.rule().equals("crowd") && window.evaluating());
    watchCanaries(stage, furtherCanaries);
    assertExact(stage, rules);
    assertThat(longest[0]).isLessThan(2_000);
  }

  @Test
  void aKeyOnTheEdgeOfItsThresholdIsAlertedAtItsOneHit() {
    // A window of 600 calls has a probability of 0.804, and one more call lifts it over.
    String rules = STREAM_AND_CANARY + CROWD.formatted("1 MINUTE", 290, 0.81);
    Stage stage = new Stage(rules);
    long startMs = stage.active().nowMs() - 200_000;
    for (int call = 0; call < 1_800; call++) {
      save(stage, call == 1_700 ? 2 : 1, 0.5, startMs + 100L * call);
    }
    watchCanaries(stage, 2);
    assertExact(stage, rules);
  }

  @Test
  void manyRulesStartWithoutHoldingUpAnother() {
    Stage stage = new Stage(STREAM_AND_CANARY);
    stage.save(
        "s0",
        IntStream.range(0, 10_000).mapToObj(i -> "+" + i).toList(),
        0.3,
        stage.active().nowMs());
    stage.pass(1_000);
    for (int i = 0; i < 40; i++) {
      String rule = CROWD.formatted("10 MINUTES", 3 + i, 0.9).replace("crowd", "r" + i);
      stage.world.alertLog.append(
          stage.active(),
          CommandCodec.encode(List.of(new Command.PutRule(rule, stage.active().nowMs()))));
    }
    watchCanaries(stage, 3);
    assertThat(stage.world.sites.get("s0").get(0).site().rules().inForce()).hasSize(41);
  }

  private void save(Stage stage, int count, double premium, long timeMs) {
    stage.call("s0", count, premium, timeMs);
    List<Value> values = List.of(new Value.Text("+1"), new Value.Chance(premium));
    saved.addAll(Collections.nCopies(count, new Event(timeMs, "s0", values)));
  }

  private void watchCanaries(Stage stage, int count) {
    for (int i = 0; i < count; i++) {
      String key = "canary" + canaries++;
      stage.save("s0", List.of(key), 0.9, stage.active().nowMs());
      stage.save("s1", List.of(key), 0.9, stage.active().nowMs());
      stage.pass(2_000);
      assertThat(stage.alerts()).extracting(Command.Alert::key).contains(key);
    }
  }

  private void assertExact(Stage stage, String rules) {
    List<Match> matches = new Reference(Script.parse(rules).rules().get(1)).alerts(saved);
    List<Command.Alert> alerts =
        stage.alerts().stream().filter(alert -> alert.rule().equals("crowd")).toList();
    assertThat(matches).hasSize(1);
    assertThat(alerts).hasSize(1);
    Command.Alert expected = matches.get(0).toAlert();
    assertThat(alerts.get(0).endMs()).isEqualTo(expected.endMs());
    assertThat(alerts.get(0).probability()).isCloseTo(expected.probability(), within(1e-9));
  }
}

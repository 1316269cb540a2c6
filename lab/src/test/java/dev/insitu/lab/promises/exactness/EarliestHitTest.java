package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.site.WorkLimits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Under QUIET a key's earliest hit is alerted, also if its events come along with an answer. */
class EarliestHitTest {
  private static final String STREAM =
      "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);";
  private static final String RULE =
      """
      CREATE RULE patient ON calls PARTITION BY caller WITHIN 2 MINUTES
      WHERE premium HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.8
      QUIET 1 HOUR WAIT FOR ALL SITES;""";
  private static final String SETTLING =
      """
      CREATE RULE pair ON calls %s PARTITION BY caller WITHIN 5 SECONDS
      HAVING COUNT(*) = 2 SETTLE %d SECONDS QUIET 1 HOUR;""";
  private static final WorkLimits SHORT_STEPS =
      new WorkLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, 20_000, Long.MAX_VALUE);

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 600, 800, 1_000})
  void whileAReturningSiteCatchesUpWithANewVersion(int pausedMs) {
    Stage stage =
        new Stage(
            STREAM + RULE.formatted(40),
            1,
            world -> {
              world.catchUpSlowdown = 100;
              world.workLimits = SHORT_STEPS;
            });
    stage.cut("s2");
    stage.pass(3_000);
    put(stage, RULE.formatted(3));
    long firstMs = stage.active().nowMs();
    stage.call("s2", 3, 0.95, firstMs);
    stage.pass(3_000);

    stage.heal("s2");
    Request pause = new Request.Pause(0, 1, true);
    keepAsking(stage, pause, 1_000);
    stage.call("s0", 3, 0.95);
    keepAsking(stage, pause, 1_000);
    // These keep the new version lagging once it has passed both hits.
    List<String> others = IntStream.range(0, 2_000).mapToObj(other -> "other" + other).toList();
    stage.save("s2", others, 0.001, stage.active().nowMs());
    keepAsking(stage, pause, pausedMs);
    // Each answer takes the latest steps of the catch-up along.
    keepAsking(stage, new Request.Tally(0, 0, 0), 8_000);

    assertThat(stage.alerts()).extracting(Command.Alert::endMs).containsExactly(firstMs);
  }

  /** The second version has a lane of its own if it names its sites. */
  @CartesianTest
  void whileAReplacedVersionWithSettleLags(
      @CartesianTest.Values(strings = {"", "AT SITES (s0, s1)"}) String sites,
      @CartesianTest.Values(booleans = {false, true}) boolean takeover) {
    Stage stage = new Stage(STREAM + SETTLING.formatted("", 20));
    stage.pass(5_000);
    long firstMs = stage.active().nowMs();
    stage.call("s0", 2, 1, firstMs);
    put(stage, SETTLING.formatted(sites, 2));
    stage.pauseRule("s2", 0, 1_000);
    stage.save("s2", List.of("other"), 1, firstMs);
    stage.pauseRule("s2", 0, 12_000);
    stage.call("s0", 2, 1);
    if (takeover) {
      stage.active().kill();
    }
    stage.pauseRule("s2", 0, 8_000);
    stage.pass(60_000);

    assertThat(stage.alerts()).extracting(Command.Alert::endMs).containsExactly(firstMs);
  }

  @Test
  void butNoAlertWaitsForAWindowThatIsNotDue() {
    Stage stage = new Stage(STREAM + SETTLING.formatted("", 600));
    stage.pass(5_000);
    stage.call("s0", 2, 1);
    put(stage, SETTLING.formatted("", 2));
    stage.call("s0", 2, 1);
    stage.pass(4_000);

    assertThat(stage.alerts()).extracting(Command.Alert::version).containsExactly(2);
  }

  private static void put(Stage stage, String rule) {
    Command put = new Command.PutRule(rule, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(10_000);
  }

  private static void keepAsking(Stage stage, Request request, int spanMs) {
    Message message = new Message.Requests(true, List.of(request));
    for (int passedMs = 0; passedMs < spanMs; passedMs += 200) {
      stage.world.sites.get("s2").forEach(member -> stage.active().send(member.name, message));
      stage.pass(200);
    }
  }
}

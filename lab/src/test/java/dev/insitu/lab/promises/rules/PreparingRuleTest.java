package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.alertlog.RuleStatus.State;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A new version is prepared while the old one stays in force. To make that last, a site is kept
 * from opening it: the site is heard, but its catalogs are lost.
 */
class PreparingRuleTest {
  /** One likely premium call makes a match, where the old version needs two. */
  private static final String EAGER =
      Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE")).replace(">= 2", ">= 1");

  private final Stage stage = new Stage(Stage.RULES);

  @Test
  void aCheapRuleIsLiveWithinThreeSecondsAndNeverFromTheFuture() {
    put(EAGER);
    stage.pass(500);
    assertThat(status().state()).isEqualTo(State.PREPARING);

    for (int step = 0; step < 25; step++) {
      stage.pass(100);
      assertThat(status().live().fromMs()).isLessThanOrEqualTo(nowMs());
      assertThat(status().live().number()).isEqualTo(status().state() == State.LIVE ? 2 : 1);
    }

    assertThat(status().state()).isEqualTo(State.LIVE);
    int logged = commands(Command.RuleProgress.class).size();
    stage.pass(30_000);
    assertThat(commands(Command.RuleProgress.class)).hasSize(logged);
  }

  @Test
  void theOldVersionAnswersUntilTheNewOneIsLive() {
    prepareWithoutEnd(EAGER);
    stage.save("s0", List.of("once", "twice", "twice"), 0.9, nowMs());
    stage.pass(2_000);
    CompletableFuture<KeyStatus> once =
        stage.active().coordinator().keyStatus("busy", "once", nowMs());
    stage.pass(2_000);

    assertThat(once.join().verdict()).isEqualTo(KeyStatus.Verdict.CLEAR);
    assertThat(stage.alerts())
        .extracting(Command.Alert::key, Command.Alert::version)
        .containsExactly(tuple("twice", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHitThatIsDatedAheadWaitsForTheActivation(boolean takeover) {
    prepareWithoutEnd(EAGER);
    stage.call("s0", 1, 0.9, nowMs() + 55_000);
    stage.pass(25_000);
    if (takeover) {
      stage.active().kill();
      stage.pass(5_000);
    }
    assertThat(stage.alerts()).isEmpty();

    letPreparationEnd();

    assertThat(stage.alerts()).extracting(Command.Alert::version).containsExactly(2);
  }

  @Test
  void aHitCostsNothingAndIsNotPendingWhileItWaits() {
    stage.cut("s1");
    prepareWithoutEnd(
        EAGER
            .replace("busy", "fresh")
            .replace("premium", "NOT premium")
            .replace("0.6;", "0.6 WAIT FOR ALL SITES;"));
    stage.call("s0", 1, 0);
    stage.pass(5_000);
    long work = workOf("fresh");
    stage.pass(10_000);

    assertThat(workOf("fresh")).isEqualTo(work).isPositive();
    assertThat(stage.pending(stage.active(), 10))
        .noneMatch(window -> window.rule().equals("fresh"));
  }

  @Test
  void preparingWaitsForNoUnreachableSiteAndPendingOutranksIt() {
    stage.cut("s2");
    stage.pass(3_000);
    put(EAGER);
    stage.pass(500);
    assertThat(status().next()).isNotNull();
    assertThat(status().state()).isEqualTo(State.PENDING);

    stage.pass(3_000);

    assertThat(status().live().number()).isEqualTo(2);
  }

  @Test
  void aVersionThatASiteNeverOpensIsLiveWithinAMinuteAndLags() {
    long putMs = nowMs();
    prepareWithoutEnd(EAGER);
    assertThat(status().next().progress().percent()).isEqualTo(66);
    stage.active().kill();
    stage.pass(58_000);

    assertThat(status().live().fromMs()).isBetween(putMs + 55_000, putMs + 60_000);
    assertThat(status().state()).isEqualTo(State.LAGGING);
    letPreparationEnd();
    assertThat(status().state()).isEqualTo(State.LIVE);
  }

  @Test
  void aRefusedVersionLeavesNothingBehind() {
    prepareWithoutEnd(EAGER.replace("ON calls", "ON calls AT SITES (s0, s2)"));
    stage.call("s0", 1, 0.9, nowMs() + 30_000);
    stage.pass(3_000);
    append(new Command.RefuseRule("busy", 2, "too costly", nowMs()));
    letPreparationEnd();

    assertThat(status().state()).isEqualTo(State.REFUSED);
    assertThat(stage.active().coordinator().stats()).allMatch(shard -> shard.openKeys() == 0);
    assertThat(stage.world.sites.get("s0").get(0).site().catalog().lanes()).hasSize(1);
    stage.call("s1", 1, 0.9, nowMs() + 30_000);
    stage.pass(2_000);
    assertThat(stage.alerts()).extracting(Command.Alert::version).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({"0.6;, 0.61;, true", "0.6;, 0.55;, true", "0.6;, 0.95;, false"})
  void anEditsCostCountsTheEventsThatTheLastVersionHasBrought(
      String from, String to, boolean known) {
    String each = EAGER.replace("busy", "each").replace("WHERE premium", "WHERE NOT premium");
    callFor(10);
    put(each);
    callFor(10);
    double before = costOf("each");
    assertThat(before).isGreaterThan(10);

    put(each.replace(from, to));
    callFor(10);

    if (known) {
      assertThat(costOf("each")).isBetween(before * 0.8, before * 1.25);
    } else {
      assertThat(costOf("each")).isEqualTo(Command.RuleProgress.UNMEASURED);
    }
  }

  private void callFor(int seconds) {
    for (int step = 0; step < 4 * seconds; step++) {
      long atMs = nowMs();
      stage.save("s0", IntStream.range(0, 5).mapToObj(i -> atMs + "/" + i).toList(), 0.1, atMs);
      stage.pass(250);
    }
  }

  private double costOf(String rule) {
    return stage.active().coordinator().ruleStatuses(nowMs()).orElseThrow().stream()
        .filter(it -> it.name().equals(rule))
        .findAny()
        .orElseThrow()
        .live()
        .progress()
        .eventsPerSecond();
  }

  private void prepareWithoutEnd(String rule) {
    stage.world.fabric.lose(
        (to, message) -> message instanceof Message.Catalog && to.startsWith("s2"));
    put(rule);
    stage.pass(5_000);
  }

  private void letPreparationEnd() {
    stage.world.fabric.lose((to, message) -> false);
    stage.pass(8_000);
  }

  private long workOf(String rule) {
    return stage.active().coordinator().stats().stream()
        .mapToLong(shard -> shard.workByRule().getOrDefault(rule, 0L))
        .sum();
  }

  private List<Command> commands(Class<? extends Command> kind) {
    return stage.world.alertLog.entries().stream()
        .flatMap(entry -> CommandCodec.decode(entry).stream())
        .filter(kind::isInstance)
        .toList();
  }

  private RuleStatus status() {
    return stage.active().coordinator().ruleStatuses(nowMs()).orElseThrow().get(0);
  }

  private void put(String rule) {
    append(new Command.PutRule(rule, nowMs()));
  }

  private void append(Command command) {
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
  }

  private long nowMs() {
    return stage.active().nowMs();
  }
}

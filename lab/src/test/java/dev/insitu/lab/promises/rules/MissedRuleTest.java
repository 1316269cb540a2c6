package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A rule goes live while s0 is away, and s0 then needs about a minute to prepare it. */
class MissedRuleTest {
  private static final String RULE =
      "CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES WHERE NOT premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;";

  enum Takeover {
    NONE,
    IN_THE_CUT,
    BY_A_RESTART_IN_THE_CUT,
    AFTER_THE_RETURN
  }

  private final Stage stage = new Stage(Stage.RULES, 2);

  @BeforeEach
  void fill() {
    stage.save("s0", IntStream.range(0, 600).mapToObj(i -> "phone" + i).toList(), 0, nowMs());
    stage.pass(20_000);
    stage.world.sites.get("s0").forEach(member -> member.setMostRulePace(10));
  }

  @ParameterizedTest
  @EnumSource
  void aMatchElsewhereIsAlertedOnTimeAndRevisedOnceTheSiteHasCaughtUp(Takeover takeover) {
    stage.cut("s0");
    put(RULE);
    stage.call("s0", 1, 0);
    if (takeover == Takeover.IN_THE_CUT) {
      killActiveTeam();
    } else if (takeover == Takeover.BY_A_RESTART_IN_THE_CUT) {
      stage.restartCoordinators();
    }
    stage.pass(10_000);
    stage.heal("s0");
    stage.pass(5_000);
    if (takeover == Takeover.AFTER_THE_RETURN) {
      killActiveTeam();
    }
    stage.call("s1", 1, 0.1);
    stage.call("s2", 1, 0.1);
    stage.pass(2_000);

    assertThat(stage.active().coordinator().unreachable()).isEmpty();
    assertThat(records()).containsExactly("+1[s0]");
    assertThat(stage.alerts().get(0).probability()).isCloseTo(0.81, within(1e-9));

    stage.pass(120_000);
    stage.save("s1", List.of("+2", "+2"), 0.1, nowMs());
    stage.pass(2_000);
    assertThat(records()).containsExactly("+1[s0]", "+1[]", "+2[]");
    assertThat(stage.alerts().get(1).probability()).isCloseTo(0.99, within(1e-9));
  }

  @Test
  void theSitesOwnMatchesComeAsItsBacklogReachesThem() {
    stage.cut("s0");
    put(RULE);
    stage.call("s0", 1, 0.1);
    stage.call("s1", 1, 0.1);
    stage.pass(1_000);
    stage.save("s0", IntStream.range(0, 3_000).mapToObj(i -> "later" + i).toList(), 0, nowMs());
    stage.heal("s0");
    stage.pass(120_000);

    assertThat(stage.world.sites.get("s0").get(0).site().rules().lagging()).contains("busy");
    assertThat(records()).containsExactly("+1[]");
  }

  @Test
  void aWindowWithAnEventThatTheSiteHasSentWaitsForIt() {
    stage.call("s0", 1, 0.5);
    stage.call("s1", 2, 0.9);
    stage.pass(2_000);
    stage.cut("s0");
    put(RULE);
    stage.heal("s0");
    stage.pass(5_000);
    stage.call("s1", 2, 0.1);
    stage.pass(120_000);

    assertThat(stage.alerts())
        .filteredOn(alert -> alert.version() == 2)
        .extracting(Command.Alert::unheard)
        .containsExactly(List.of());
  }

  @Test
  void aRuleThatWaitsForAllSitesWaitsForItsBacklog() {
    stage.cut("s0");
    put(RULE.replace(";", " WAIT FOR ALL SITES;"));
    stage.heal("s0");
    stage.pass(5_000);
    stage.call("s1", 2, 0.1);
    stage.pass(120_000);

    assertThat(records()).containsExactly("+1[]");
  }

  @Test
  void aSiteIsNotNamedForARuleThatLaggedThereBeforeItLeft() {
    stage.world.sites.get("s0").forEach(member -> member.setMostRulePace(5));
    put(RULE);
    stage.pass(60_000);
    stage.cut("s0");
    stage.pass(5_000);
    stage.heal("s0");
    stage.pass(5_000);
    stage.call("s1", 2, 0.1);
    stage.pass(2_000);
    assertThat(records()).isEmpty();

    stage.pass(120_000);
    assertThat(records()).containsExactly("+1[]");
  }

  /** The checkpoints then owe s0 a replay from before the rule went live. */
  @Test
  void norIfTheCoordinatorsRestartWhileItIsAway() {
    stage.world.sites.get("s0").forEach(member -> member.setMostRulePace(2));
    put(RULE);
    stage.pass(40_000);
    stage.call("s1", 2, 0.1, nowMs() + 30_000);
    stage.pass(40_000);
    stage.cut("s0");
    stage.restartCoordinators();
    stage.pass(25_000);
    stage.heal("s0");
    stage.pass(5_000);
    stage.save("s1", List.of("+2", "+2"), 0.1, nowMs());
    stage.pass(2_000);
    assertThat(records()).doesNotContain("+2[s0]");

    stage.pass(300_000);
    assertThat(records()).contains("+2[]");
  }

  private void killActiveTeam() {
    stage.world.coordinators.stream()
        .filter(machine -> machine.coordinator().isActive())
        .toList()
        .forEach(Machine::kill);
  }

  private List<String> records() {
    return stage.alerts().stream().map(alert -> alert.key() + alert.unheard()).toList();
  }

  private void put(String rule) {
    stage.world.alertLog.append(
        stage.active(), CommandCodec.encode(List.of(new Command.PutRule(rule, nowMs()))));
    stage.pass(10_000);
  }

  private long nowMs() {
    return stage.world.sites.get("s1").get(0).nowMs();
  }
}

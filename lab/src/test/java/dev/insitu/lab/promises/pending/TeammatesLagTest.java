package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A team's lead works off a backlog. The test logs a longer one in its teammate's place, each time
 * just before the lead logs its own, so that the lead never reads the teammate's figure.
 */
class TeammatesLagTest {
  private final Stage stage =
      new Stage(
          Stage.RULES,
          2,
          Plan.ADAPTIVE,
          new Hardware(10, 100, List.of(80), 4, 100, false),
          world -> {});
  private final CoordinatorMachine lead = stage.active();

  @ParameterizedTest
  @ValueSource(ints = {1_600, 2_000, 2_400})
  void theRuleLagsUntilTheTeammateIsDoneToo(int matches) {
    returnWithMatchesForTheLead(matches);
    for (int step = 0; step < 3_000 && state() == RuleStatus.State.LIVE; step++) {
      stage.pass(10);
    }
    // The lead logs its lag 50 ms before every other second.
    stage.pass(2_000 - (lead.nowMs() + 60) % 1_000);

    Set<RuleStatus.State> states = EnumSet.noneOf(RuleStatus.State.class);
    for (long lagMs = 3_000; lagMs < 30_000; lagMs += 2_000) {
      Command lag = new Command.RuleProgress("busy", 1, 100, lagMs, 0);
      stage.world.alertLog.append(lead, CommandCodec.encode(List.of(lag)));
      for (int step = 0; step < 20; step++) {
        stage.pass(100);
        states.add(state());
      }
    }

    assertThat(stage.alerts()).hasSize(matches);
    assertThat(states).containsExactly(RuleStatus.State.LAGGING);
    stage.pass(6_000);
    assertThat(state()).isEqualTo(RuleStatus.State.LIVE);
  }

  private void returnWithMatchesForTheLead(int matches) {
    List<String> phones =
        IntStream.iterate(100_000, number -> number + 1)
            .mapToObj(number -> "+" + number)
            .filter(phone -> Shards.contains(lead.coordinator().ownedShards(), Shards.of(phone)))
            .limit(matches)
            .toList();
    stage.cut("s0");
    stage.pass(3_000);
    for (int call = 0; call < 2; call++) {
      stage.save("s0", phones, 0.9, lead.nowMs());
    }
    stage.pass(3_000);
    stage.heal("s0");
    stage.pass(3_000);
  }

  private RuleStatus.State state() {
    return lead.coordinator().ruleStatuses(lead.nowMs()).orElseThrow().get(0).state();
  }
}

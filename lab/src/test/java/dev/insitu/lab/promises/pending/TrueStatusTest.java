package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.RuleStatus.State;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule says that it lags if its alerts are late, and only then. */
class TrueStatusTest {
  private final Stage stage = new Stage(Stage.RULES);
  private int phones;

  @Test
  void aStandbyThatIsBehindMakesNoRuleLag() {
    stage.pass(10_000);
    List<CoordinatorMachine> standbys =
        stage.world.coordinators.stream()
            .filter(machine -> machine.coordinator().liveness().view().isStandby())
            .toList();
    assertThat(standbys).isNotEmpty();
    standbys.forEach(machine -> machine.workersStuckUntilMs = Long.MAX_VALUE / 2);

    assertThat(statesWhileMatchesCome()).containsExactly(State.LIVE);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000})
  void aSlowSiteExcusesNoLateAlertThatItHasNoPartIn(long behindMs) {
    stage.world.sites.get("s2").forEach(member -> member.setBehindMs(behindMs));
    assertThat(statesWhileMatchesCome()).containsExactly(State.LIVE);
    stage.world.alertLog.slowMs = 4_000;

    assertThat(statesWhileMatchesCome()).contains(State.LAGGING);
  }

  private Set<State> statesWhileMatchesCome() {
    Set<State> states = EnumSet.noneOf(State.class);
    for (int second = 0; second < 20; second++) {
      List<String> callers = IntStream.range(0, 20).mapToObj(it -> "+" + phones++).toList();
      CoordinatorMachine reader = stage.active();
      List.of("s0", "s1").forEach(site -> stage.save(site, callers, 0.9, reader.nowMs()));
      stage.pass(1_000);
      reader
          .coordinator()
          .ruleStatuses(reader.nowMs())
          .ifPresent(rules -> states.add(rules.get(0).state()));
    }
    return states;
  }
}

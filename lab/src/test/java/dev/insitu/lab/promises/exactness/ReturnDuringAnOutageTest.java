package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** The owners keep their shards through an outage, before which s2 was cut off. */
class ReturnDuringAnOutageTest {
  private static final int MATCHES = 20;

  enum Outage {
    ALL_PAUSED,
    VOTERS_DOWN
  }

  @CartesianTest
  void theFirstAlertsNameItOnlyIfItIsStillAway(
      @CartesianTest.Enum Outage outage,
      @CartesianTest.Values(booleans = {false, true}) boolean returns) {
    Stage stage = new Stage(Stage.RULES, 2);
    stage.pass(15_000);
    stage.cut("s2");
    stage.pass(5_000);
    List<CoordinatorMachine> gone =
        stage.world.coordinators.stream()
            .filter(
                it ->
                    outage == Outage.ALL_PAUSED || stage.world.topology.voters().contains(it.name))
            .toList();
    gone.forEach(outage == Outage.ALL_PAUSED ? Machine::pause : Machine::kill);
    List<String> phones = IntStream.range(0, 2 * MATCHES).mapToObj(i -> "+" + i / 2).toList();
    stage.save("s0", phones, 0.9, stage.world.sites.get("s0").get(0).nowMs());
    stage.pass(5_000);
    if (returns) {
      stage.heal("s2");
    }
    stage.pass(5_000);

    gone.forEach(outage == Outage.ALL_PAUSED ? Machine::resume : Machine::start);
    stage.pass(Timeouts.CATCH_UP_MS);

    assertThat(stage.alerts())
        .hasSize(MATCHES)
        .extracting(Command.Alert::unheard)
        .containsOnly(returns ? List.of() : List.of("s2"));
  }
}

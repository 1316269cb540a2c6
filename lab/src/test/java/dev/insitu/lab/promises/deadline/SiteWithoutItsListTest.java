package dev.insitu.lab.promises.deadline;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.ListUploads;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A list takes long to reach one site, and the coordinators meet that site anew meanwhile. */
class SiteWithoutItsListTest {
  private final Stage stage =
      new Stage(
          "CREATE LIST trusted;"
              + Stage.RULES.replace(
                  "WHERE premium", "WHERE premium AND caller NOT IN LIST trusted"));

  @Test
  void itHoldsUpNoMatchOfTheOthersAndJoinsInOnceItHasTheList() {
    Set<String> slow = stage.world.sites.get("s2").stream().map(it -> it.name).collect(toSet());
    stage.world.fabric.lose(
        (to, message) ->
            slow.contains(to)
                && message instanceof Message.Envelope it
                && it.body().hasListUpdate());
    ListUploads.fill(stage.world, Map.of("trusted", Set.of("+0")));
    stage.pass(30_000);
    stage.restartCoordinators();
    stage.pass(4_000);

    for (int phone = 1; phone <= 6; phone++) {
      stage.save("s0", List.of("+" + phone, "+" + phone), 1, stage.active().nowMs());
      stage.pass(2_000);
      assertThat(stage.alerts()).extracting(Command.Alert::key).contains("+" + phone);
    }

    stage.world.fabric.lose((to, message) -> false);
    stage.pass(20_000);
    stage.save("s0", List.of("+99"), 1, stage.active().nowMs());
    stage.save("s2", List.of("+99"), 1, stage.active().nowMs());
    stage.pass(2_000);
    assertThat(stage.alerts())
        .filteredOn(alert -> alert.key().equals("+99"))
        .extracting(Command.Alert::unheard)
        .containsExactly(List.of());
  }
}

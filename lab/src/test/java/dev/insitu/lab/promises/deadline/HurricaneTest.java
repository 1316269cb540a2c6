package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sites return at once, to a coordinator that needs seconds for their backlogs. */
class HurricaneTest {
  @Test
  void theOthersAlertsStayOnTime() {
    Hardware hardware = new Hardware(1, 100, List.of(80), 3, 5, false, true);
    Stage stage = new Stage(16, Stage.RULES, 1, Plan.ADAPTIVE, hardware, world -> {});
    List<String> sites = IntStream.range(4, 16).mapToObj(n -> "s" + n).toList();
    stage.pass(5_000);
    sites.forEach(stage::cut);
    for (int second = 0; second < 20; second++) {
      stage.pass(1_000);
      for (String site : sites) {
        String prefix = site + "-" + second + "-";
        save(stage, site, IntStream.range(0, 300).mapToObj(n -> prefix + n).toList());
      }
    }
    sites.forEach(stage::heal);
    int matches = 0;
    for (; matches < 16; matches++) {
      save(stage, "s0", List.of("+" + matches));
      save(stage, "s1", List.of("+" + matches));
      stage.pass(380);
    }
    stage.pass(2_000);

    List<Command.Alert> alerts = stage.alerts().stream().filter(it -> !it.revision()).toList();
    assertThat(alerts).hasSize(matches).allMatch(it -> stage.servedMs(it) - it.endMs() <= 2_000);
    assertThat(stage.active().coordinator().unreachable()).isEmpty();
  }

  private static void save(Stage stage, String site, List<String> phones) {
    stage.save(site, phones, 0.9, stage.world.sites.get(site).get(0).nowMs());
  }
}

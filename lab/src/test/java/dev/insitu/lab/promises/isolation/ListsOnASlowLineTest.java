package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.ListUploads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists of 1.5 MB in all go to the sites, whose lines of 1 Mbit/s need 12 s for that. */
class ListsOnASlowLineTest {
  private static final int ENTRIES = 100_000;
  private static final int MATCHES = 160;

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 100})
  @Tag("slow")
  void theyArriveSoonAndDelayNoAlertAndGetNoSiteNamed(int count) {
    Random random = new Random(1);
    Map<String, Set<String>> lists = new HashMap<>();
    StringBuilder rules = new StringBuilder(Stage.RULES.replace(">= 2", ">= 6"));
    for (int i = 0; i < count; i++) {
      rules.append("CREATE LIST list").append(i).append(';');
      lists.put(
          "list" + i,
          random.longs(ENTRIES / count).mapToObj(Long::toHexString).collect(Collectors.toSet()));
    }
    Stage stage = new Stage(rules.toString());
    stage.pass(30_000);

    ListUploads.fill(stage.world, lists);
    for (int match = 0; match < MATCHES; match++) {
      for (int call = 0; call < 6; call++) {
        stage.save(
            call == 0 ? "s" + (1 + match % 2) : "s0",
            List.of("+" + match),
            1,
            stage.active().nowMs());
      }
      stage.pass(100);
    }
    stage.pass(Timeouts.ALERT_DEADLINE_MS);

    assertThat(stage.alerts())
        .hasSize(MATCHES)
        .allMatch(alert -> alert.unheard().isEmpty())
        .allMatch(alert -> stage.servedMs(alert) - alert.endMs() <= Timeouts.ALERT_DEADLINE_MS);
    for (String list : lists.keySet()) {
      stage.world.sites.forEach(
          (site, members) -> assertThat(members.get(0).site().lists().versions(list)).isNotEmpty());
    }
  }
}

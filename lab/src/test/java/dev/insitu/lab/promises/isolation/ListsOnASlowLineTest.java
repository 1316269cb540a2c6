package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.ListUploads;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists of 1.5 MB in all go to the sites, whose lines of 1 Mbit/s need 12 s for that. */
class ListsOnASlowLineTest {
  private static final int ENTRIES = 100_000;
  private static final int MATCHES = 160;

  /** All but the pieces is lost for a while, which looks like a long queue of them. */
  @Test
  void aLeaderThatGoesOnAcknowledgingPiecesIsNotSilent() {
    Stage stage = new Stage(Stage.RULES + "CREATE LIST hot;");
    stage.pass(10_000);
    Set<String> entries =
        new Random(1).longs(ENTRIES).mapToObj(Long::toHexString).collect(Collectors.toSet());
    ListUploads.fill(stage.world, Map.of("hot", entries));
    stage.pass(3_000);

    stage.world.fabric.lose(
        (to, message) -> to.startsWith("s1/") && !(message instanceof Message.Envelope));
    stage.call("s0", 2, 0.9);
    stage.call("s1", 1, 0.001);
    for (int step = 0; step < 40; step++) {
      stage.pass(50);
      assertThat(stage.active().coordinator().unreachable()).isEmpty();
    }

    stage.cut("s1");
    stage.pass(1_000);
    assertThat(stage.active().coordinator().unreachable()).containsExactly("s1");
  }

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

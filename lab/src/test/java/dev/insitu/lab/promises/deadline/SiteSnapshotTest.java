package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site has so many keys that its snapshot takes many seconds. */
class SiteSnapshotTest {
  private static final int KEYS = 240_000;

  private Stage stage;
  private final Map<String, Integer> restated = new HashMap<>();

  private void takeOver(boolean hasStandby) {
    stage = new Stage(Stage.RULES, 1, world -> world.hasStandby = hasStandby);
    for (int first = 0; first < KEYS; first += 8_000) {
      List<String> callers = IntStream.range(first, first + 8_000).mapToObj(i -> "+" + i).toList();
      stage.save("s0", callers, 0.7, stage.active().nowMs());
      stage.pass(1_000);
    }
    stage.pass(30_000);
    stage.world.listener =
        (to, from, message) -> {
          // After a cut, a site may for a while send by way of another location.
          Message sent = message instanceof Message.Relay relay ? relay.message() : message;
          if (from.startsWith("s0") && sent instanceof Message.Restatements page) {
            page.statements().stream()
                .filter(Statement.Push.class::isInstance)
                .forEach(push -> restated.merge(((Statement.Push) push).key(), 1, Integer::sum));
          }
        };
    stage.active().kill();
    stage.pass(2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noAlertWaitsForItAndAWarmStandbyNeedsNone(boolean hasStandby) {
    takeOver(hasStandby);
    for (int phone = 0; phone < 20; phone++) {
      stage.save("s1", List.of("+" + phone), 1, stage.active().nowMs());
      stage.pass(200);
    }
    stage.pass(2_000);

    assertThat(stage.active().coordinator().loadingShards() == Shards.NONE).isEqualTo(hasStandby);
    assertThat(restated.isEmpty()).isEqualTo(hasStandby);
    assertThat(stage.alerts())
        .hasSize(20)
        .allSatisfy(alert -> assertThat(stage.servedMs(alert) - alert.endMs()).isLessThan(1_500));
  }

  @Test
  void itResumesAfterCutsAndUnderANewLeader() {
    takeOver(false);
    for (int cuts = 1; cuts <= 5; cuts++) {
      for (int waits = 0; waits < 30 && restated.size() < cuts * KEYS / 8; waits++) {
        stage.pass(100);
      }
      stage.cut("s0");
      stage.pass(1_500);
      stage.heal("s0");
    }
    stage.pass(2_500);
    stage.world.sites.get("s0").get(0).log.leader().kill();
    assertThat(restated.size()).isBetween(KEYS / 10, KEYS - 1);
    stage.pass(120_000);

    assertThat(stage.active().coordinator().loadingShards()).isEqualTo(Shards.NONE);
    assertThat(restated).hasSize(KEYS);
    assertThat(restated.values().stream().filter(times -> times > 1).count()).isLessThan(6_000);
  }
}

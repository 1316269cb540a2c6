package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many keys of very many faint events become hits together, so all those events are pulled. */
class CostlyPullsTest {
  private static final int FLOOD = 5_000;

  private final Stage stage = new Stage(Stage.RULES);
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"40, 1500", "300, 200"})
  void theyDelayNoOtherMatch(int keys, int eventsPerKey) {
    for (int key = 0; key < keys; key++) {
      saveFaintCalls("costly " + key, eventsPerKey);
    }
    Map<String, Long> savedMs = new HashMap<>();
    for (int other = 0; other < 20; other++) {
      long nowMs = stage.active().nowMs();
      savedMs.put("other " + other, nowMs);
      stage.save("s0", List.of("other " + other), 0.9, nowMs);
      stage.save("s1", List.of("other " + other), 0.9, nowMs);
      stage.pass(500);
    }
    stage.pass(20_000);

    assertThat(stage.alerts().stream().map(Command.Alert::key).distinct()).hasSize(keys + 20);
    for (Command.Alert alert : stage.alerts()) {
      assertThat(alert.unheard()).isEmpty();
      if (savedMs.containsKey(alert.key())) {
        assertThat(stage.servedMs(alert) - savedMs.get(alert.key())).isLessThan(2_000);
      }
    }
  }

  @Test
  void theMatchesOfOneSitesFloodAreAlertedOnTime() {
    saveFlood();
    stage.pass(2_000);

    assertThat(stage.alerts().size()).isEqualTo(FLOOD);
  }

  @Test
  void theyArePulledOnlyAsFastAsTheSitesAnswer() {
    Set<String> pulled = new HashSet<>();
    stage.world.fabric.lose(
        (to, message) -> {
          if (to.startsWith("s1") && message instanceof Message.Requests asked) {
            for (Request request : asked.requests()) {
              if (request instanceof Request.Pull pull) {
                pulled.add(pull.key());
              }
            }
            return true;
          }
          return false;
        });
    saveFlood();
    stage.pass(1_500);

    assertThat(pulled.size()).isBetween(1, FLOOD / 2);
  }

  private void saveFlood() {
    stage.pass(5_000);
    stage.save(
        "s0",
        IntStream.range(0, 2 * FLOOD).mapToObj(i -> "+" + i / 2).toList(),
        0.9,
        stage.active().nowMs());
  }

  /** They all have one time, so the key has one window. */
  private void saveFaintCalls(String key, int count) {
    SiteMachine member = stage.world.sites.get("s0").get(0);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Value chance = new Value.Chance(random.nextDouble(2, 3) / count);
      events.add(new Event(member.nowMs(), "s0", List.of(new Value.Text(key), chance)));
    }
    member.save(BatchCodec.encode(new Batch(stage.world.script.streams().get(0), null, 0, events)));
  }
}

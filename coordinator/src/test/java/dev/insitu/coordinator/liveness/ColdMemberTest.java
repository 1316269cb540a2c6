package dev.insitu.coordinator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** One location of two coordinators. The first serves alone, and then the second starts cold. */
class ColdMemberTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          List.of(new Topology.Group("west", List.of("c0", "c1"))),
          Topology.DEFAULT_BEAT_MS);

  private final Map<String, LivenessTracker> running = new LinkedHashMap<>();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final LivenessTracker cold;
  private long nowMs;

  ColdMemberTest() {
    start("c0").setCompiled(false);
    pass(2_000);
    cold = start("c1");
    cold.setCompiled(false);
    pass(2_000);
  }

  @Test
  void itTakesItsShardsOnlyOnceItIsWarm() {
    assertThat(cold.view().assignment().isServing()).isTrue();
    assertThat(cold.view().assignment().owned()).isEqualTo(Shards.NONE);
    cold.setCompiled(true);
    pass(100);
    assertThat(Long.bitCount(cold.view().assignment().owned())).isEqualTo(Shards.COUNT / 2);
  }

  @Test
  void itTakesAllShardsAsSoonAsItsTeammateIsDead() {
    running.remove("c0");
    pass(Timeouts.SESSION_TIMEOUT_MS + 50);
    assertThat(cold.view().assignment().owned()).isEqualTo(Shards.ALL);
  }

  private LivenessTracker start(String node) {
    Network network =
        new Network() {
          @Override
          public void send(String to, Message message) {
            LivenessTracker receiver = running.get(to);
            if (receiver != null) {
              deliveries.add(() -> receiver.receive(node, message, nowMs));
            }
          }

          @Override
          public boolean isCongested(String to) {
            return false;
          }
        };
    return running.computeIfAbsent(node, unused -> new LivenessTracker(node, TOPOLOGY, network));
  }

  private void pass(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; nowMs += 10) {
      running.values().forEach(tracker -> tracker.poll(true, nowMs, nowMs));
      while (!deliveries.isEmpty()) {
        deliveries.remove().run();
      }
    }
  }
}

package dev.insitu.api.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.NodeStatus;
import dev.insitu.protocol.proto.ConnectorNames;
import dev.insitu.protocol.proto.NodeBuild;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HealthCollectorTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Group("s0", List.of("s0a", "s0b")), new Group("s1", List.of("s1a"))),
          List.of(new Group("west", List.of("c0", "c1")), new Group("east", List.of("c2"))),
          Topology.DEFAULT_BEAT_MS);

  private final Map<String, HealthCollector> running = new HashMap<>();
  private final Map<String, NodeBuild> builds = new HashMap<>();
  private final List<Message> sent = new ArrayList<>();

  HealthCollectorTest() {
    List.of("s0a", "s0b", "s1a", "c0", "c1", "c2").forEach(this::start);
  }

  @Test
  void aWholeClusterAnswersAtOnce() {
    CompletableFuture<HealthCollector.Report> report = running.get("c0").ask(0);
    running.get("c0").poll(0);
    assertThat(silentIn(report)).isEmpty();
  }

  @Test
  void theSitesOfADeadGatewayAreAskedThroughAnotherTeam() {
    running.remove("c1");
    running.remove("s0b");
    CompletableFuture<HealthCollector.Report> report = running.get("c0").ask(0);
    running.get("c0").poll(HealthCollector.ATTEMPT_MS);
    running.get("c0").poll(2 * HealthCollector.ATTEMPT_MS);
    assertThat(silentIn(report)).containsExactly("c1", "s0b");
  }

  @Test
  void aMemberGetsOnlyOneShortAnswerPassedOnForEachQuestion() {
    running.remove("s0a");
    running.get("c0").receive("c2", new Message.HealthQuery(7, "c2", "s0a"));
    sent.clear();
    NodeStatus endless =
        new NodeStatus("s0a", NodeStatus.State.READY, "x".repeat(9_000), "y".repeat(9_000));
    for (String asker : List.of("s0b", "c1", "c2", "c2")) {
      running.get("c0").receive("s0a", new Message.HealthAnswer(7, asker, endless));
    }
    assertThat(sent).hasSize(1);
    assertThat(sent.get(0).toString().length()).isLessThan(2_000);
  }

  /** The third coordinator's build does not tell its connectors. */
  @Test
  void aNodeThatLacksAConnectorOfItsGroupNeedsAttention() {
    NodeBuild.Builder build = NodeBuild.newBuilder().setVersion("0.5.0");
    builds.put("c0", build.setConnectors(ConnectorNames.newBuilder().addHashes(7)).build());
    builds.put("c1", build.setConnectors(ConnectorNames.getDefaultInstance()).build());
    builds.put("s1a", build.build());
    CompletableFuture<HealthCollector.Report> report = running.get("c0").ask(0);
    running.get("c0").poll(0);

    assertThat(report.join().groups().stream().flatMap(group -> group.nodes().stream()))
        .filteredOn(status -> status.detail().contains("lacks a connector that c0 has"))
        .extracting(NodeStatus::node)
        .containsExactly("c1");
  }

  private static List<String> silentIn(CompletableFuture<HealthCollector.Report> report) {
    assertThat(report).isCompleted();
    return report.join().groups().stream()
        .flatMap(group -> group.nodes().stream())
        .filter(status -> status.state() == NodeStatus.State.NO_ANSWER)
        .map(NodeStatus::node)
        .toList();
  }

  private void start(String name) {
    Network links =
        new Network() {
          @Override
          public void send(String to, Message message) {
            assertThat(TOPOLOGY.peersOf(name)).contains(to);
            sent.add(message);
            if (running.containsKey(to)) {
              running.get(to).receive(name, message);
            }
          }

          @Override
          public boolean isCongested(String to) {
            return false;
          }
        };
    NodeStatus ready = new NodeStatus(name, NodeStatus.State.READY, "");
    running.put(
        name,
        new HealthCollector(
            name,
            () -> TOPOLOGY,
            links,
            () -> ready.with(builds.getOrDefault(name, ready.build()))));
  }
}

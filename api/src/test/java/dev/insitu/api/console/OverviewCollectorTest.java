package dev.insitu.api.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.Coordinator.Contact;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Overview;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OverviewCollectorTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Group("s0", List.of("s0a")), new Group("s1", List.of("s1a"))),
          List.of(new Group("west", List.of("c0", "c1")), new Group("east", List.of("c2"))),
          Topology.DEFAULT_BEAT_MS);

  private final Map<String, OverviewCollector> nodes = new HashMap<>();
  private final List<String> active = new ArrayList<>(List.of("c0", "c1"));
  private final Set<String> dead = new HashSet<>();
  private final List<String> addressees = new ArrayList<>();
  private long nowMs = 10_000;

  OverviewCollectorTest() {
    add("c0", new Contact("s0", true, OptionalLong.of(9_500)));
    add("c1", new Contact("s1", true, OptionalLong.empty()));
    add("c2");
    nodes.get("c0").receive("s0a", new Message.Vitals(100, 10, 600, 7), nowMs);
    nodes.get("c1").receive("s1a", new Message.Vitals(200, 20, 1200, -7), nowMs);
    pass(0);
  }

  @Test
  void anyCoordinatorJoinsThePartsOfTheActiveTeam() {
    pass(5_000);

    OverviewCollector.View view = nodes.get("c2").ask(10_000, false, nowMs).getNow(null);

    assertThat(view.team()).isEqualTo("west");
    assertThat(view.overview().sites())
        .extracting(Overview.Site::lagMs)
        .containsExactly(5_500L, Overview.UNKNOWN);
    assertThat(view.overview().traffic())
        .containsExactly(new Overview.Sample(15_000, 300, 30, 1800));
  }

  @Test
  void nothingIsSentUnaskedAndTheActiveTeamKeepsItsOwnQuestionsAtHome() {
    pass(60_000);
    assertThat(addressees).isEmpty();

    assertThat(nodes.get("c0").ask(0, false, nowMs)).isCompleted();
    assertThat(addressees).containsExactly("c1", "c0");
  }

  @Test
  void halfAnAnswerIsNone() {
    dead.add("c1");

    CompletableFuture<OverviewCollector.View> view = nodes.get("c2").ask(0, false, nowMs);
    pass(5_000);

    assertThat(view).isCompletedExceptionally();
  }

  @Test
  void aMemberThatIsKnownToBeDeadIsNotWaitedFor() {
    dead.add("c1");
    active.remove("c1");
    assertThat(nodes.get("c2").ask(0, false, nowMs)).isCompleted();
  }

  @Test
  void costsAreAddedUpAndSentOnlyWhenAskedFor() {
    assertThat(nodes.get("c2").ask(0, false, nowMs).join().overview().costs())
        .isEqualTo(Overview.Costs.NONE);
    Overview.Costs costs = nodes.get("c2").ask(0, true, nowMs).join().overview().costs();
    assertThat(costs.rules()).containsExactly(new Overview.RuleCost("busy", 10, 2));
    assertThat(costs.keys())
        .extracting(Overview.CostlyKey::coordinator)
        .containsExactly("c0", "c1");
  }

  private void pass(long ms) {
    nowMs += ms;
    nodes.values().forEach(node -> node.poll(nowMs));
  }

  private void add(String name, Contact... sites) {
    Network network =
        new Network() {
          @Override
          public void send(String to, Message message) {
            addressees.add(to);
            if (!dead.contains(to)) {
              nodes.get(to).receive(name, (Message.ForPeople) message, nowMs);
            }
          }

          @Override
          public boolean isCongested(String to) {
            return false;
          }
        };
    nodes.put(
        name,
        new OverviewCollector(
            name,
            () -> TOPOLOGY,
            network,
            () -> active,
            () -> List.of(sites),
            () ->
                new Overview.Costs(
                    List.of(new Overview.RuleCost("busy", 5, 1)),
                    List.of(new Overview.CostlyKey("busy", "+1", 9, 0, name)))));
  }
}

package dev.insitu.coordinator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LinksAfterACutTest implements Network {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          List.of(new Topology.Group("west", List.of("c0"))),
          Topology.DEFAULT_BEAT_MS);

  private final SiteProber prober = new SiteProber(TOPOLOGY, this);
  private final List<String> probed = new ArrayList<>();
  private long nowMs;

  @Test
  void theLinksToASiteAreMendedOnceWhenItReturns() {
    probe();
    pass(Set.of("s0"));
    assertThat(probed).isEmpty();

    pass(Set.of());
    assertThat(probed).containsExactly("s0a");
  }

  @Test
  void soAreTheyAfterACutForWhichItWasNotGivenUp() {
    probe();
    pass(Set.of());
    assertThat(probed).containsExactly("s0a");
  }

  @Test
  void aSiteThatHasAnsweredIsLeftAlone() {
    probe();
    prober.receive("s0", new Message.ProbeAck(Message.ProbeAck.State.WORKING), nowMs);
    pass(Set.of());
    assertThat(probed).isEmpty();
  }

  private void probe() {
    prober.suspect(0, nowMs);
    prober.poll(Set.of(), 0, nowMs);
    assertThat(probed).containsExactly("s0a");
    probed.clear();
  }

  private void pass(Set<String> givenUp) {
    for (int step = 0; step < 500; step++) {
      nowMs += 10;
      prober.dropUnsuspected(nowMs);
      assertThat(prober.poll(givenUp, 0, nowMs)).isEmpty();
    }
  }

  @Override
  public void send(String node, Message message) {
    probed.add(node);
  }

  @Override
  public boolean isCongested(String node) {
    return false;
  }
}

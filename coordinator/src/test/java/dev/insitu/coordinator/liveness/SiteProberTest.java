package dev.insitu.coordinator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.ProbeAck.State;
import dev.insitu.protocol.message.Network;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The reports of s0 are overdue, and its members answer probes or don't. */
class SiteProberTest implements Network {
  private static final long NEVER = 10 * Timeouts.ALERT_DEADLINE_MS;
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Group("s0", List.of("s0a", "s0b")),
              new Topology.Group("s1", List.of("s1a"))),
          List.of(),
          Topology.DEFAULT_BEAT_MS);

  private final ArrayDeque<String> probed = new ArrayDeque<>();

  @Test
  void aBusyLeaderGetsTheWholeDeadlineWhateverItsFollowersSay() {
    assertThat(silentAfterMs(Map.of("s0a", State.BUSY, "s0b", State.FOLLOWING)))
        .isBetween((long) Timeouts.ALERT_DEADLINE_MS, Timeouts.ALERT_DEADLINE_MS + 10L);
    assertThat(silentAfterMs(Map.of("s0a", State.WORKING, "s0b", State.FOLLOWING)))
        .isEqualTo(NEVER);
  }

  @Test
  void followersAloneEarnOnlyTheTimeForAnElection() {
    assertThat(silentAfterMs(Map.of("s0b", State.FOLLOWING)))
        .isGreaterThan(silentAfterMs(Map.of()))
        .isLessThan(Timeouts.ALERT_DEADLINE_MS / 2);
  }

  @Test
  void aBusyLeadersAnswerIsNotHeldAgainstAGatewayThatHasNone() {
    SiteProber prober = new SiteProber(TOPOLOGY, this);
    prober.suspect(0, 0);
    prober.suspect(1, 0);

    prober.receive("s0", new Message.ProbeAck(State.BUSY), 100);
    prober.receive("s1", new Message.ProbeAck(State.WORKING), 100);

    assertThat(prober.answering(100)).containsExactly("s1");
  }

  @Test
  void noSiteVouchesForAnother() {
    assertThat(silentAfterMs(Map.of("s1a", State.WORKING))).isEqualTo(silentAfterMs(Map.of()));
  }

  private long silentAfterMs(Map<String, State> answers) {
    SiteProber prober = new SiteProber(TOPOLOGY, this);
    long nowMs = 0;
    for (; nowMs < NEVER; nowMs += 10) {
      prober.suspect(0, nowMs);
      prober.suspect(1, nowMs);
      if (prober.poll(Set.of(), 0, nowMs).contains("s0")) {
        break;
      }
      for (String member; (member = probed.poll()) != null; ) {
        State state = answers.get(member);
        if (state != null) {
          prober.receive(member.substring(0, 2), new Message.ProbeAck(state), nowMs);
        }
      }
    }
    probed.clear();
    return nowMs;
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

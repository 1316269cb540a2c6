package dev.insitu.coordinator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Three locations of one coordinator each, and a site that answers no probe. */
class LivenessTrackerTest {
  private static final List<String> SITE = List.of("s0");
  private static final List<String> NODES = List.of("c0", "c1", "c2");
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          NODES.stream().map(node -> new Topology.Group("at " + node, List.of(node))).toList(),
          Topology.DEFAULT_BEAT_MS);

  private record Sent(String from, String to, Message message) {}

  private final Map<String, LivenessTracker> trackers = new LinkedHashMap<>();
  private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();
  private final LivenessTracker active;
  private String cutOff = "";
  private long nowMs;

  LivenessTrackerTest() {
    NODES.forEach(node -> trackers.put(node, new LivenessTracker(node, TOPOLOGY, networkOf(node))));
    pass(2_000, true);
    active =
        trackers.values().stream()
            .filter(tracker -> tracker.view().assignment().active())
            .findAny()
            .orElseThrow();
  }

  @Test
  void aSiteThatStaysOverdueIsFoundSilent() {
    active.report(new MemberStatus.Ingress(0, SITE, List.of(), List.of()));
    pass(400, true);
    assertThat(active.view().silent()).containsExactly("s0");
  }

  @Test
  void aSiteThatIsHeardAgainIsNotSilentThoughItsAnswersToProbesAreLate() {
    active.report(new MemberStatus.Ingress(0, SITE, List.of(), List.of()));
    pass(100, true);
    active.report(MemberStatus.Ingress.BLANK);
    pass(300, true);
    assertThat(active.view().silent()).isEmpty();
  }

  @Test
  void unheardSitesAreForgottenInALongOutageEvenIfNothingElseChanges() {
    active.report(new MemberStatus.Ingress(0, List.of(), SITE, SITE));
    pass(500, true);
    pass(Timeouts.ALERT_DEADLINE_MS / 2, false);
    assertThat(trackers.values()).allMatch(tracker -> tracker.view().unheard().contains("s0"));
    pass(Timeouts.ALERT_DEADLINE_MS, false);
    assertThat(trackers.values()).allMatch(tracker -> tracker.view().unheard().isEmpty());
  }

  @Test
  void anActiveLocationThatIsCutOffStopsAndThenFollowsItsSuccessor() {
    cutOff = active.view().assignment().lead();
    pass(3_000, true);
    assertThat(active.view().assignment().active()).isFalse();

    cutOff = "";
    pass(1_500, true);
    assertThat(active.isFit()).isTrue();
    assertThat(trackers.values()).allMatch(tracker -> tracker.view().assignment().isServing());
    assertThat(active.view().assignment().active()).isFalse();
  }

  @Test
  void anActiveLocationGoesOnWithoutOneOther() {
    String lead = active.view().assignment().lead();
    cutOff = NODES.stream().filter(node -> !node.equals(lead)).findAny().orElseThrow();
    pass(5_000, true);

    assertThat(active.view().assignment().active()).isTrue();
  }

  @Test
  void learningOfANewLogLeaderAMomentAfterTheOthersMovesNoWork() {
    trackers.values().forEach(tracker -> tracker.setCommitting(false));
    pass(3_000, true);
    trackers.values().forEach(tracker -> tracker.setCommitting(tracker != active));
    pass(300, true);
    assertThat(active.isFit()).isTrue();

    pass(500, true);
    assertThat(active.brokenLink()).hasValueSatisfying(why -> assertThat(why).contains("leader"));
  }

  private void pass(long spanMs, boolean healthy) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; nowMs += 10) {
      trackers.values().forEach(tracker -> tracker.poll(healthy, nowMs, nowMs));
      for (Sent sent; (sent = inFlight.poll()) != null; ) {
        LivenessTracker receiver = trackers.get(sent.to());
        if (receiver != null && !sent.from().equals(cutOff) && !sent.to().equals(cutOff)) {
          receiver.receive(sent.from(), sent.message(), nowMs);
        }
      }
    }
  }

  private Network networkOf(String from) {
    return new Network() {
      @Override
      public void send(String to, Message message) {
        inFlight.add(new Sent(from, to, message));
      }

      @Override
      public boolean isCongested(String to) {
        return false;
      }
    };
  }
}

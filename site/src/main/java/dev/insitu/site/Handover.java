package dev.insitu.site;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.Optional;

/**
 * Finds a successor for a leader that has lost the wide area while a follower has kept it.
 *
 * <p>A gateway that misses the site's reports keeps subscribing at all its members. A follower then
 * probes the coordinator that it heard this from, and passes the answer on to the leader, which
 * probes all coordinators that it has links to. Only a leader that gets no answer, while a follower
 * goes on getting them, hands over. So a site that is wholly cut off, even one way, keeps its
 * leader.
 */
final class Handover {
  /** The leader's probes may go unanswered for twice as long as the last took, within these. */
  private static final long LEAST_PATIENCE_MS = 400;

  private static final long MOST_PATIENCE_MS = 700;

  /** A follower that has passed on no answer for so long no longer gets any. */
  private static final long MOST_GAP_MS = 1_000;

  private static final long PROBE_EVERY_MS = 150;

  /** The site saves nothing while its leader waits for a successor, so it seldom tries again. */
  private static final long RETRY_MS = 10_000;

  private final String node;
  private final int site;
  private final Network network;
  private long unansweredSinceMs = Time.MAX_TIME;
  private long patienceMs = MOST_PATIENCE_MS;
  private long probedMs = Time.MIN_TIME;
  private long triedMs = Time.MIN_TIME;
  private Optional<String> successor = Optional.empty();

  Handover(String node, int site, Network network) {
    this.node = node;
    this.site = site;
    this.network = network;
  }

  void receiveAsFollower(String from, Message message, Topology topology) {
    if (Topology.indexOf(topology.teams(), from) < 0) {
      return;
    }
    if (message instanceof Message.Subscribe subscription
        && subscription.action() == Message.Subscribe.Action.TRY) {
      network.send(from, new Message.Probe());
    } else if (message instanceof Message.ProbeAck) {
      topology.sites().get(site).members().stream()
          .filter(member -> !member.equals(node))
          .forEach(member -> network.send(member, message));
    }
  }

  void receiveAsLeader(String from, Message message, Topology topology, long nowMs) {
    if (!(message instanceof Message.ProbeAck)) {
      return;
    }
    if (Topology.indexOf(topology.teams(), from) >= 0) {
      if (unansweredSinceMs != Time.MAX_TIME) {
        long tookMs = nowMs - unansweredSinceMs;
        patienceMs = Math.max(LEAST_PATIENCE_MS, Math.min(MOST_PATIENCE_MS, 2 * tookMs));
      }
      unansweredSinceMs = Time.MAX_TIME;
    } else if (topology.sites().get(site).members().contains(from)
        && Math.abs(nowMs - probedMs) >= PROBE_EVERY_MS) {
      unansweredSinceMs =
          nowMs - probedMs > MOST_GAP_MS ? nowMs : Math.min(unansweredSinceMs, nowMs);
      probedMs = nowMs;
      topology.teams().stream()
          .flatMap(team -> topology.gateways(team, site).stream())
          .forEach(gateway -> network.send(gateway, new Message.Probe()));
      if (nowMs - unansweredSinceMs >= patienceMs && Math.abs(nowMs - triedMs) >= RETRY_MS) {
        triedMs = nowMs;
        successor = Optional.of(from);
      }
    }
  }

  Optional<String> takeSuccessor() {
    Optional<String> taken = successor;
    successor = Optional.empty();
    return taken;
  }
}

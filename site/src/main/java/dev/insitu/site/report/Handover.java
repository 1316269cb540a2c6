package dev.insitu.site.report;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Finds a successor for a leader that has lost the wide area while a follower has kept it.
 *
 * <p>A gateway that misses the site's reports keeps subscribing at all its members. A follower then
 * probes the coordinator that it heard this from, and passes the answer on to the leader, which
 * probes all coordinators that it has links to. Only a leader that gets no answer, while a follower
 * goes on getting them, hands over. So a site that is wholly cut off, even one way, keeps its
 * leader.
 *
 * <p>A leader that is merely slow must keep its place, since a successor has the same work to do.
 * So its own stalls do not count as silence. And it probes when the followers do, so that its
 * answers come with theirs however long the site's line delays them all.
 *
 * <p>A leader that has no memory left for a rule in force also hands over. It tells the followers,
 * and the first that answers that it has room succeeds it.
 */
public final class Handover {
  /**
   * The leader's probes may go unanswered for twice as long as the last took, within these. Each is
   * just short of a multiple of the 400 ms between a gateway's tries.
   */
  private static final long LEAST_PATIENCE_MS = 350;

  private static final long MOST_PATIENCE_MS = 700;

  /** A follower that has passed on no answer for so long no longer gets any. */
  private static final long MOST_GAP_MS = 1_000;

  private static final long PROBE_EVERY_MS = 150;

  /** Of the time between two polls, only so much counts. Answers may wait unread for the rest. */
  private static final long MOST_STEP_MS = 50;

  /** The site saves nothing while its leader waits for a successor, so it seldom tries again. */
  private static final long RETRY_MS = 10_000;

  private static final long ASK_FOR_ROOM_EVERY_MS = 1_000;

  /**
   * Leading takes memory of its own. So a member offers no room for so long after it has handed
   * over, or the lead could go round and round.
   */
  private static final long REST_MS = 600_000;

  private final String node;
  private final int site;
  private final Network network;
  private long polledMs = Time.MAX_TIME;
  private long askedForRoomMs = Time.MIN_TIME;
  private long measuredMs = Time.MAX_TIME;

  /** The clock of the times below. It stands still while the member's thread does. */
  private long awakeMs;

  /** When the leader sent the first of its probes that have had no answer. */
  private long askedMs = Time.MAX_TIME;

  private long answeredMs = Time.MIN_TIME;
  private long unansweredSinceMs = Time.MAX_TIME;
  private long patienceMs = MOST_PATIENCE_MS;
  private long probedMs = Time.MIN_TIME;
  private long triedMs = Time.MIN_TIME;
  private Optional<String> successor = Optional.empty();

  public Handover(String node, int site, Network network) {
    this.node = node;
    this.site = site;
    this.network = network;
  }

  /** Call it every few milliseconds. */
  public void poll(long nowMs) {
    awakeMs += Math.max(0, Math.min(MOST_STEP_MS, nowMs - polledMs));
    polledMs = nowMs;
  }

  /** Call it in each turn of the leader. */
  public void askForRoom(BooleanSupplier isStalled, Topology topology) {
    if (Math.abs(polledMs - askedForRoomMs) >= ASK_FOR_ROOM_EVERY_MS && isStalled.getAsBoolean()) {
      askedForRoomMs = polledMs;
      tellOtherMembers(Message.Backpressure.MEMORY_FULL, topology);
    }
  }

  public void receiveAsFollower(String from, Message message, boolean hasRoom, Topology topology) {
    if (Topology.indexOf(topology.teams(), from) < 0) {
      if (hasRoom
          && message.equals(Message.Backpressure.MEMORY_FULL)
          && topology.sites().get(site).members().contains(from)
          && Math.abs(polledMs - triedMs) >= REST_MS) {
        network.send(from, Message.Backpressure.NONE);
      }
      return;
    }
    if (isTry(message)) {
      network.send(from, new Message.Probe());
    } else if (message instanceof Message.ProbeAck) {
      tellOtherMembers(message, topology);
    }
  }

  private void tellOtherMembers(Message message, Topology topology) {
    topology.sites().get(site).members().stream()
        .filter(member -> !member.equals(node))
        .forEach(member -> network.send(member, message));
  }

  public void receiveAsLeader(String from, Message message, Topology topology) {
    if (isTry(message) && Topology.indexOf(topology.teams(), from) >= 0) {
      askedMs = Math.min(askedMs, awakeMs);
      network.send(from, new Message.Probe());
    }
    if (message.equals(Message.Backpressure.NONE)
        && topology.sites().get(site).members().contains(from)
        && Math.abs(polledMs - askedForRoomMs) < ASK_FOR_ROOM_EVERY_MS) {
      handOverTo(from);
    }
    if (!(message instanceof Message.ProbeAck)) {
      return;
    }
    if (Topology.indexOf(topology.teams(), from) >= 0) {
      if (askedMs != Time.MAX_TIME) {
        long tookMs = awakeMs - askedMs;
        measuredMs = polledMs;
        patienceMs = Math.max(LEAST_PATIENCE_MS, Math.min(MOST_PATIENCE_MS, 2 * tookMs));
      }
      unansweredSinceMs = Time.MAX_TIME;
      askedMs = Time.MAX_TIME;
      answeredMs = awakeMs;
    } else if (topology.sites().get(site).members().contains(from)
        && awakeMs - Math.max(probedMs, answeredMs) >= PROBE_EVERY_MS) {
      unansweredSinceMs =
          awakeMs - probedMs > MOST_GAP_MS ? awakeMs : Math.min(unansweredSinceMs, awakeMs);
      probedMs = awakeMs;
      askedMs = Math.min(askedMs, awakeMs);
      topology.teams().stream()
          .flatMap(team -> topology.gateways(team, site).stream())
          .forEach(gateway -> network.send(gateway, new Message.Probe()));
      // An old reading may be that of a short cut, and says nothing of the line now.
      patienceMs = polledMs - measuredMs > RETRY_MS ? LEAST_PATIENCE_MS : patienceMs;
      if (awakeMs - unansweredSinceMs >= patienceMs) {
        handOverTo(from);
      }
    }
  }

  private void handOverTo(String follower) {
    if (Math.abs(polledMs - triedMs) >= RETRY_MS) {
      triedMs = polledMs;
      successor = Optional.of(follower);
    }
  }

  private static boolean isTry(Message message) {
    return message instanceof Message.Subscribe subscription
        && subscription.action() == Message.Subscribe.Action.TRY;
  }

  public Optional<String> takeSuccessor() {
    Optional<String> taken = successor;
    successor = Optional.empty();
    return taken;
  }
}

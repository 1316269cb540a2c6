package dev.insitu.protocol;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * One node's view of cluster time: its own steady clock plus an offset learned from its peers.
 *
 * <p>The lead of the active team is the authority. Wall clocks matter only when nobody within reach
 * knows cluster time. A site then makes do with its own. A lead takes the median of the
 * coordinators', and keeps to it unless the first site that it hears remembers better.
 */
public final class ClusterClock {
  private static final int UNSET = 0;
  private static final int OWN_GUESS = 1;
  private static final int LEADS_GUESS = 2;
  private static final int LEARNED = 3;
  private static final int AUTHORITY = 4;

  private static final long RETRY_MS = 250;
  private static final long GUESS_AFTER_MS = 3_000;
  private static final long GUESS_ERROR_MS = 15_000;

  /** Steady clocks drift apart by some 30 ms in this time. */
  private static final long REFRESH_MS = 600_000;

  /** A takeover or a reconnection prompts a refresh, unless the last was this recent. */
  private static final long FRESH_MS = 2_000;

  /** A reading errs by at most half its round trip. */
  private static final long SLOWEST_ROUND_TRIP_MS = 400;

  private final Network network;
  private final List<String> peers;
  private final Set<String> coordinators;
  private final boolean atSite;
  private final boolean mayLead;
  private final long startedMs;
  private final Map<String, Long> wallOffsetsMs = new TreeMap<>();
  private volatile long offsetMs;
  private volatile int trust = UNSET;
  private boolean leading;
  private String source = "";
  private long refreshedMs;
  private long nextPingMs;
  private long retryMs = RETRY_MS;

  public ClusterClock(String node, Topology topology, Network network, long wallMs, long steadyMs) {
    this.network = network;
    this.peers = topology.peersOf(node);
    this.coordinators = Set.copyOf(topology.coordinators());
    this.atSite = !coordinators.contains(node);
    this.mayLead = topology.teams().stream().anyMatch(team -> team.members().get(0).equals(node));
    this.startedMs = steadyMs;
    this.offsetMs = wallMs - steadyMs;
    this.nextPingMs = steadyMs;
    wallOffsetsMs.put(node, offsetMs);
  }

  /** Cluster time. Unlike the other methods, this one may be called from any thread. */
  public long now(long steadyMs) {
    return steadyMs + offsetMs;
  }

  /**
   * Cluster time or somewhat less. A site saves and closes by this: if a guess were ahead, its
   * events would get no verdict until true time had caught up.
   */
  public long notAhead(long steadyMs) {
    return now(steadyMs) - (trust == OWN_GUESS ? GUESS_ERROR_MS : 0);
  }

  public boolean isSet() {
    return trust > UNSET;
  }

  /** Tells a coordinator's clock whether its team is the active one. */
  public void lead(boolean active, long steadyMs) {
    if (leading && !active) {
      nextPingMs = steadyMs;
    }
    leading = active && mayLead;
    if (leading && trust == UNSET) {
      List<Long> offsets = wallOffsetsMs.values().stream().sorted().toList();
      offsetMs = offsets.get(offsets.size() / 2);
      trust = LEADS_GUESS;
    }
  }

  /** Asks peers for the time when that is due, and returns when to call again at the latest. */
  public long poll(long steadyMs) {
    if (trust == UNSET && atSite && steadyMs - startedMs >= GUESS_AFTER_MS) {
      trust = OWN_GUESS;
    }
    if (steadyMs >= nextPingMs) {
      for (String peer : peers) {
        // The last source is asked alone, and the other coordinators only if it is silent.
        if (trust < LEARNED
            || (!leading
                && (retryMs == RETRY_MS ? peer.equals(source) : coordinators.contains(peer)))) {
          network.send(peer, new Message.Ping(steadyMs));
        }
      }
      nextPingMs = steadyMs + retryMs;
      retryMs = Math.min(retryMs + RETRY_MS, trust < LEARNED ? 1_000 : 30_000);
    }
    return nextPingMs;
  }

  /** Sees every message, and returns whether this one was only about time. */
  public boolean receive(String from, Message message, long steadyMs) {
    if (message instanceof Message.Ping ping) {
      network.send(
          from,
          new Message.Pong(
              ping.sentMs(), now(steadyMs), leading && trust == LEARNED ? AUTHORITY : trust));
      return true;
    }
    if (message instanceof Message.Pong pong) {
      long roundTripMs = steadyMs - pong.sentMs();
      if (pong.sentMs() >= startedMs && roundTripMs >= 0 && roundTripMs <= SLOWEST_ROUND_TRIP_MS) {
        learn(from, pong.trust(), pong.clusterMs() + roundTripMs / 2 - steadyMs, steadyMs);
      }
      return true;
    }
    if (trust == LEARNED
        && steadyMs - refreshedMs > FRESH_MS
        && suggestsNewAuthority(from, message)) {
      refreshedMs = steadyMs;
      source = from;
      nextPingMs = steadyMs;
      retryMs = RETRY_MS;
    }
    return false;
  }

  private boolean suggestsNewAuthority(String from, Message message) {
    Message content = message instanceof Message.Relay relay && atSite ? relay.message() : message;
    return content instanceof Message.Subscribe subscribe
            && subscribe.pace() == Message.Subscribe.Pace.LIVE
        || content instanceof Message.Pulse pulse
            && pulse.role() == Message.Pulse.Role.ACTIVE
            && pulse.contactMs() == 0
            && !from.equals(source)
            && !leading;
  }

  private void learn(String from, int theirTrust, long theirOffsetMs, long steadyMs) {
    boolean fromCoordinator = coordinators.contains(from);
    if (theirTrust == UNSET && fromCoordinator) {
      wallOffsetsMs.put(from, theirOffsetMs);
    }
    // A first reading may have waited for its link, so one that moves the clock is soon checked.
    boolean steady = trust == LEARNED && Math.abs(theirOffsetMs - offsetMs) < 30;
    boolean refreshes = !leading && fromCoordinator && theirTrust >= (atSite ? LEARNED : AUTHORITY);
    int gained = Math.min(theirTrust, LEARNED);
    if (refreshes || (gained > trust && (atSite || gained > OWN_GUESS))) {
      offsetMs = theirOffsetMs;
      trust = gained;
    } else if (leading && !fromCoordinator && gained == LEADS_GUESS) {
      trust = LEARNED;
    }
    if (refreshes) {
      source = from;
      refreshedMs = steadyMs;
      nextPingMs = steadyMs + (steady ? REFRESH_MS : FRESH_MS);
      retryMs = RETRY_MS;
    }
  }
}

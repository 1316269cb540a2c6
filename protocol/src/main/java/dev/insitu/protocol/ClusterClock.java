package dev.insitu.protocol;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * One node's view of cluster time: its own steady clock plus an offset learned from its peers.
 *
 * <p>The active coordinator is the authority. Wall clocks matter only when nobody knows cluster
 * time yet: the first coordinator to lead takes the median of those it has heard, and a site that
 * starts while cut off makes do with its own until it hears better.
 */
public final class ClusterClock {
  private static final int UNSET = 0;
  private static final int GUESSED = 1;
  private static final int LEARNED = 2;
  private static final int AUTHORITY = 3;

  private static final long RETRY_MS = 250;
  private static final long GUESS_AFTER_MS = 3_000;

  /** Steady clocks drift apart by some 30 ms in this time. */
  private static final long REFRESH_MS = 600_000;

  /** A reading errs by at most half its round trip. */
  private static final long SLOWEST_ROUND_TRIP_MS = 400;

  private final Network network;
  private final List<String> sources;
  private final Set<String> coordinators;
  private final boolean atSite;
  private final long startedMs;
  private final Map<String, Long> wallOffsetsMs = new TreeMap<>();
  private volatile long offsetMs;
  private volatile int trust = UNSET;
  private String lastSource = "";
  private long nextPingMs;
  private long retryMs = RETRY_MS;

  public ClusterClock(String node, Topology topology, Network network, long wallMs, long steadyMs) {
    this.network = network;
    this.sources = topology.peersOf(node);
    this.atSite = Topology.indexOf(topology.sites(), node) >= 0;
    this.startedMs = steadyMs;
    this.offsetMs = wallMs - steadyMs;
    this.nextPingMs = steadyMs;
    this.coordinators = Set.copyOf(topology.coordinators());
    wallOffsetsMs.put(node, offsetMs);
  }

  /** Cluster time. Unlike the other methods, this one may be called from any thread. */
  public long now(long steadyMs) {
    return steadyMs + offsetMs;
  }

  public boolean isSet() {
    return trust > UNSET;
  }

  /** Tells a coordinator's clock whether it is now the authority. */
  public void lead(boolean active, long steadyMs) {
    if (active && trust == UNSET) {
      List<Long> offsets = wallOffsetsMs.values().stream().sorted().toList();
      offsetMs = offsets.get(offsets.size() / 2);
    }
    if (active) {
      trust = AUTHORITY;
    } else if (trust == AUTHORITY) {
      trust = LEARNED;
      nextPingMs = steadyMs;
    }
  }

  /** Asks peers for the time when that is due, and returns the steady time of the next call. */
  public long poll(long steadyMs) {
    if (trust == UNSET && atSite && steadyMs - startedMs >= GUESS_AFTER_MS) {
      trust = GUESSED;
    }
    if (steadyMs >= nextPingMs) {
      if (trust < LEARNED) {
        sources.forEach(source -> network.send(source, new Message.Ping(steadyMs)));
      } else if (trust == LEARNED) {
        // The last source is asked alone, and the other coordinators only if it is silent.
        sources.stream()
            .filter(
                source ->
                    retryMs == RETRY_MS ? source.equals(lastSource) : coordinators.contains(source))
            .forEach(source -> network.send(source, new Message.Ping(steadyMs)));
      }
      nextPingMs = steadyMs + retryMs;
      retryMs = Math.min(retryMs + RETRY_MS, trust < LEARNED ? 1_000 : 30_000);
    }
    return nextPingMs;
  }

  /** Returns whether the message was about time. */
  public boolean receive(String from, Message message, long steadyMs) {
    if (message instanceof Message.Ping ping) {
      network.send(from, new Message.Pong(ping.sentMs(), now(steadyMs), trust));
      return true;
    }
    if (message instanceof Message.Pong pong) {
      long roundTripMs = steadyMs - pong.sentMs();
      if (pong.sentMs() >= startedMs && roundTripMs >= 0 && roundTripMs <= SLOWEST_ROUND_TRIP_MS) {
        learn(from, pong.trust(), pong.clusterMs() + roundTripMs / 2 - steadyMs, steadyMs);
      }
      return true;
    }
    return false;
  }

  private void learn(String from, int theirTrust, long theirOffsetMs, long steadyMs) {
    boolean fromCoordinator = coordinators.contains(from);
    if (theirTrust == UNSET && fromCoordinator) {
      wallOffsetsMs.put(from, theirOffsetMs);
    }
    boolean authority = theirTrust == AUTHORITY && fromCoordinator;
    int gained = Math.min(theirTrust, LEARNED);
    if (trust != AUTHORITY && (authority || (gained > trust && (atSite || gained == LEARNED)))) {
      offsetMs = theirOffsetMs;
      trust = gained;
    }
    if (trust == LEARNED && authority) {
      lastSource = from;
      nextPingMs = steadyMs + REFRESH_MS;
      retryMs = RETRY_MS;
    }
  }
}

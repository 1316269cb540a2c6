package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * This location's witness for the sites whose reports are overdue. A gateway can't tell a silent
 * site from a fault near itself, so it gives a site up only if a majority of the locations have
 * asked the site's members and got no answer. Times are a {@link PauseMonitor}'s.
 */
final class SiteProber {
  private static final class Probing {
    final List<String> members;
    long sinceMs;
    long sentMs = Time.MIN_TIME;
    long suspectedMs;

    /** Since when the active location has not called the site overdue. */
    long unsuspectedSinceMs = Time.MAX_TIME;

    /** The best answer so far, and when it came. */
    Message.ProbeAck.@Nullable State state;

    long answeredMs;

    Probing(List<String> members, long sinceMs) {
      this.members = members;
      this.sinceMs = sinceMs;
    }
  }

  private final Topology topology;
  private final Network network;
  private final Map<String, Probing> sites = new TreeMap<>();

  /** The sites of which no member has answered since they were last probed. */
  private final Map<String, Probing> unanswered = new TreeMap<>();

  private final Map<String, Long> leaderAnsweredMs = new TreeMap<>();
  private final Map<String, Long> anyAnsweredMs = new TreeMap<>();

  SiteProber(Topology topology, Network network) {
    this.topology = topology;
    this.network = network;
  }

  /** Starts to probe the site at this position, until it works, is heard again or is given up. */
  void suspect(int site, long nowMs) {
    Topology.Group group = topology.sites().get(site);
    Probing probing =
        sites.computeIfAbsent(group.name(), unused -> new Probing(group.members(), nowMs));
    probing.suspectedMs = nowMs;
    probing.unsuspectedSinceMs = Time.MAX_TIME;
  }

  /**
   * Stops probing the sites that are no longer overdue. Their answers may only be queued behind
   * what the gateway is receiving, and must not count as silence when they are next overdue. A new
   * gateway gets a heartbeat's time to renew the suspicions of the last.
   */
  void dropUnsuspected(long nowMs) {
    for (Probing probing : sites.values()) {
      if (probing.suspectedMs != nowMs) {
        probing.unsuspectedSinceMs = Math.min(probing.unsuspectedSinceMs, nowMs);
      }
    }
    sites
        .values()
        .removeIf(probing -> nowMs - probing.unsuspectedSinceMs >= Timeouts.HEARTBEAT_INTERVAL_MS);
  }

  void receive(String site, Message.ProbeAck ack, long nowMs) {
    anyAnsweredMs.put(site, nowMs);
    unanswered.remove(site);
    Probing probing = sites.get(site);
    // A leader that is behind with its beats may be just as late in answering its gateway.
    if (probing != null && ack.state() == Message.ProbeAck.State.WORKING) {
      leaderAnsweredMs.put(site, nowMs);
    }
    if (probing != null
        && (probing.state == null
            || ack.state().compareTo(probing.state) >= 0
            || isStale(probing, nowMs))) {
      probing.state = ack.state();
      probing.answeredMs = nowMs;
    }
  }

  /** The sites whose leaders have said that they work, so lately that they may soon do so again. */
  List<String> answering(long nowMs) {
    leaderAnsweredMs.values().removeIf(atMs -> nowMs - atMs > 3 * Timeouts.ROUND_TRIP_MS);
    return List.copyOf(leaderAnsweredMs.keySet());
  }

  /** Whether any member of a site that is being probed has just answered. */
  boolean reaches(String site, long nowMs) {
    Probing probing = sites.get(site);
    return probing != null && probing.state != null && !isStale(probing, nowMs);
  }

  /** When any member of the site last answered. */
  long answeredMs(String site) {
    return anyAnsweredMs.getOrDefault(site, Time.MIN_TIME);
  }

  /** All the sites that it {@link #reaches}. */
  Set<String> reached(long nowMs) {
    return sites.keySet().stream()
        .filter(site -> reaches(site, nowMs))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Sends the probes that are due, and returns the sites that have had their time to answer. */
  List<String> poll(Set<String> givenUp, long slackMs, long nowMs) {
    mendLinks(givenUp, nowMs);
    if (sites.isEmpty()) {
      return List.of();
    }
    // A site that is working is left alone for a round trip, and then probed anew if it is still
    // overdue.
    sites
        .entrySet()
        .removeIf(
            site ->
                givenUp.contains(site.getKey()) && site.getValue().suspectedMs != nowMs
                    || isWorking(site.getValue())
                        && nowMs - site.getValue().answeredMs > Timeouts.ROUND_TRIP_MS);
    List<String> silent = new ArrayList<>();
    sites.forEach(
        (site, probing) -> {
          if (isWorking(probing)) {
            return;
          }
          if (nowMs - probing.sentMs >= Timeouts.ROUND_TRIP_MS) {
            probing.sentMs = nowMs;
            unanswered.put(site, probing);
            send(probing);
          }
          if (nowMs - probing.sinceMs > timeoutMs(probing, nowMs) + slackMs) {
            silent.add(site);
          }
        });
    return silent;
  }

  /**
   * A cut breaks the links that were in use, and an idle one is dialed again only within a minute.
   * That takes longer than a probe may. So a site that is back is probed once more, at leisure.
   */
  private void mendLinks(Set<String> givenUp, long nowMs) {
    for (var all = unanswered.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<String, Probing> site = all.next();
      if (!sites.containsKey(site.getKey())
          && !givenUp.contains(site.getKey())
          && nowMs - site.getValue().sentMs > Timeouts.SESSION_TIMEOUT_MS) {
        send(site.getValue());
        all.remove();
      }
    }
  }

  private void send(Probing probing) {
    probing.members.forEach(member -> network.send(member, new Message.Probe()));
  }

  /** A site that is electing a leader gets the time for that, and a busy leader gets more. */
  private static long timeoutMs(Probing probing, long nowMs) {
    if (probing.state == null || isStale(probing, nowMs)) {
      return Timeouts.ROUND_TRIP_MS + Timeouts.HEARTBEAT_INTERVAL_MS / 2;
    }
    return probing.state == Message.ProbeAck.State.BUSY
        ? Timeouts.ALERT_DEADLINE_MS
        : 3 * Timeouts.ROUND_TRIP_MS;
  }

  private static boolean isStale(Probing probing, long nowMs) {
    return nowMs - probing.answeredMs > Timeouts.SESSION_TIMEOUT_MS;
  }

  private static boolean isWorking(Probing probing) {
    return probing.state == Message.ProbeAck.State.WORKING;
  }
}

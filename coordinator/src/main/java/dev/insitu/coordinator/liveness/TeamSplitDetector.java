package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.MemberStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells a broken link between two teammates from the death of one. Each would take the other's
 * shards and sites, while the rest of the team goes on sending to both. So a member that misses a
 * teammate sends it heartbeats by way of other coordinators. If those arrive, the link is to blame,
 * and the later of the two in the team's list leaves its work for as long as they do.
 *
 * <p>Reports have a connection of their own, which can fail alone. So teammates also send each
 * other probes on that, and one whose probes cease is missed too. Times are a {@link
 * PauseMonitor}'s.
 */
final class TeamSplitDetector {
  /** For up to this long, heartbeats that were sent during a pause or a restart still arrive. */
  private static final long GRACE_MS = Timeouts.SESSION_TIMEOUT_MS;

  /** After this long without such a heartbeat, the link works or the teammate is gone. */
  private static final long HOLD_MS = 3 * Timeouts.ROUND_TRIP_MS;

  private static final long PROBE_EVERY_MS = 5 * Timeouts.HEARTBEAT_INTERVAL_MS;

  /** A backlog delays all probes alike, so even a long one leaves no such gap between two. */
  private static final long PROBE_SILENCE_MS = 2 * Timeouts.ALERT_DEADLINE_MS;

  /** So much silence is enough on a connection that has been steady, if nothing of it waits. */
  private static final long SUDDEN_SILENCE_MS = PROBE_EVERY_MS + Timeouts.ROUND_TRIP_MS;

  /** What has come from one teammate on the connection for reports. */
  private static final class Arrivals {
    /** When the last probe came, or else when the teammate's heartbeats began. */
    long probedMs;

    long inputMs = Time.MIN_TIME;
    long punctualSinceMs;

    Arrivals(long nowMs) {
      probedMs = nowMs;
      punctualSinceMs = nowMs;
    }

    void onProbe(long nowMs) {
      punctualSinceMs = nowMs - probedMs > SUDDEN_SILENCE_MS ? nowMs : punctualSinceMs;
      probedMs = nowMs;
    }

    boolean haveCeased(long slackMs, long nowMs) {
      boolean steady = probedMs - punctualSinceMs >= Timeouts.PATIENCE_MS;
      return nowMs - probedMs > PROBE_SILENCE_MS + slackMs
          || steady && nowMs - Math.max(probedMs, inputMs) > SUDDEN_SILENCE_MS + slackMs;
    }
  }

  private final String node;
  private final Network network;

  /** For each earlier teammate, when its run of such heartbeats began. */
  private final Map<String, Long> sinceMs = new HashMap<>();

  private final Map<String, Long> lastMs = new HashMap<>();
  private final Map<String, Long> splitUntilMs = new TreeMap<>();

  /** Later teammates that miss this one. They are answered, as the link may work one way. */
  private final Set<String> owed = new HashSet<>();

  private final Map<String, Arrivals> arrivals = new HashMap<>();

  private long sentMs = Time.MIN_TIME;
  private long sentProbesMs = Time.MIN_TIME;

  TeamSplitDetector(String node, Network network) {
    this.node = node;
    this.network = network;
  }

  /** Why this coordinator must do no work, if that is so. */
  Optional<String> finding() {
    return splitUntilMs.keySet().stream()
        .findFirst()
        .map(teammate -> "its link to its teammate " + teammate + " is broken");
  }

  /**
   * Takes a teammate's status that has come by way of another coordinator. A member that can commit
   * does not give way to one that can't.
   */
  void receive(
      MemberStatus teammate, List<String> team, boolean commits, long slackMs, long nowMs) {
    String name = teammate.node();
    if (team.indexOf(name) > team.indexOf(node)) {
      owed.add(name);
    } else if (team.contains(name) && teammate.fit() && (teammate.commits() || !commits)) {
      Long beforeMs = lastMs.put(name, nowMs);
      if (beforeMs == null || nowMs - beforeMs > HOLD_MS) {
        sinceMs.put(name, nowMs);
      }
      if (splitUntilMs.containsKey(name)
          || nowMs - sinceMs.getOrDefault(name, nowMs) >= GRACE_MS + slackMs) {
        splitUntilMs.put(name, nowMs + HOLD_MS + Math.max(slackMs, teammate.slackMs()));
      }
    }
  }

  boolean isSplitFrom(String teammate) {
    return splitUntilMs.containsKey(teammate);
  }

  void onProbe(String teammate, long nowMs) {
    Arrivals known = arrivals.get(teammate);
    if (known != null) {
      known.onProbe(nowMs);
    }
  }

  /** Probes the teammates that it hears, and returns those whose probes arrive, and itself. */
  List<String> probe(List<String> heard, long slackMs, long nowMs) {
    arrivals.keySet().retainAll(heard);
    if (nowMs - sentProbesMs >= PROBE_EVERY_MS) {
      sentProbesMs = nowMs;
      heard.stream()
          .filter(it -> !it.equals(node))
          .forEach(it -> network.send(it, new Message.Probe()));
    }
    return heard.stream().filter(it -> it.equals(node) || isReached(it, slackMs, nowMs)).toList();
  }

  private boolean isReached(String teammate, long slackMs, long nowMs) {
    Arrivals known = arrivals.computeIfAbsent(teammate, unused -> new Arrivals(nowMs));
    known.inputMs = network.hasInputFrom(teammate) ? nowMs : known.inputMs;
    return !known.haveCeased(slackMs, nowMs);
  }

  /** Lets time pass, and returns whether it is time to {@link #send}. */
  boolean poll(long nowMs) {
    splitUntilMs.values().removeIf(untilMs -> nowMs > untilMs);
    return nowMs - sentMs >= Timeouts.HEARTBEAT_INTERVAL_MS;
  }

  void send(
      MemberStatus own,
      List<String> team,
      List<String> reached,
      List<String> carriers,
      long nowMs) {
    sentMs = nowMs;
    Message heartbeat = new Message.Heartbeat(List.of(own));
    for (String teammate : team) {
      if (owed.remove(teammate) || !reached.contains(teammate)) {
        carriers.stream()
            .filter(carrier -> !carrier.equals(teammate))
            .forEach(
                carrier -> network.send(carrier, new Message.Relay(node, teammate, heartbeat)));
      }
    }
  }
}

package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What each coordinator last said of itself, and when. Times are a {@link PauseMonitor}'s. */
final class HeartbeatTable {
  /** A location that is not active is taken for dead after this much silence. */
  static final long IDLE_TIMEOUT_MS = 5 * Timeouts.IDLE_INTERVAL_MS / 2;

  /** The statuses that came in one heartbeat. The first is its sender's. */
  private record Heard(List<MemberStatus> members, long atMs, long slackMs) {}

  private final Supplier<Topology> topology;
  private final int location;
  private final Map<String, Heard> near = new HashMap<>();
  private final Map<Integer, Heard> distant = new HashMap<>();

  /** Since when each other location has said that it can commit, but hears no active one. */
  private final Map<Integer, Long> missingSinceMs = new HashMap<>();

  /** The members of this location that have been at work since this one started. */
  private final Set<String> workers = new HashSet<>();

  private long nowMs;
  private long ownSlackMs;

  HeartbeatTable(Supplier<Topology> topology, int location) {
    this.topology = topology;
    this.location = location;
  }

  void setTime(long awakeMs, long slackMs) {
    nowMs = awakeMs;
    ownSlackMs = slackMs;
  }

  /** Notes a heartbeat of a member of this location, or of a whole other location. */
  void put(int from, List<MemberStatus> members) {
    long slackMs = 0;
    for (MemberStatus member : members) {
      slackMs = Math.max(slackMs, member.slackMs());
    }
    Heard heard = new Heard(members, nowMs, slackMs);
    if (from == location) {
      near.put(members.get(0).node(), heard);
      if (members.get(0).seat().draining()) {
        workers.remove(members.get(0).node());
      } else if (members.get(0).fit()) {
        workers.add(members.get(0).node());
      }
    } else {
      distant.put(from, heard);
      MemberStatus speaker = members.get(0);
      if (speaker.fit() && speaker.commits() && !speaker.hearsActive()) {
        missingSinceMs.putIfAbsent(from, nowMs);
      } else {
        missingSinceMs.remove(from);
      }
    }
  }

  /** The live members of each location. */
  List<List<MemberStatus>> live(MemberStatus own, int active) {
    List<List<MemberStatus>> live = new ArrayList<>();
    for (int other = 0; other < topology.get().teams().size(); other++) {
      if (other == location) {
        live.add(near(own, Timeouts.SESSION_TIMEOUT_MS));
      } else if (other != active) {
        live.add(distant(other, IDLE_TIMEOUT_MS));
      } else {
        List<MemberStatus> team = distant(other, Timeouts.SESSION_TIMEOUT_MS);
        live.add(own.commits() && isCutFromTheLog(active, team) ? List.of() : team);
      }
    }
    return live;
  }

  /**
   * An election also stops a lead's commits. But if a location that does commit has lost touch with
   * it, the link is to blame, and its team is as good as dead.
   */
  private boolean isCutFromTheLog(int active, List<MemberStatus> team) {
    return !team.isEmpty()
        && team.get(0).fit()
        && !team.get(0).commits()
        && missingSinceMs.keySet().stream().anyMatch(it -> it != active && missesActive(it));
  }

  private boolean missesActive(int other) {
    long missedMs = nowMs - missingSinceMs.getOrDefault(other, nowMs);
    return missedMs > Timeouts.SUSPICION_MS + ownSlackMs
        && !distant(other, Timeouts.SUSPICION_MS).isEmpty();
  }

  /** Whether the link to another location seems to work both ways. */
  boolean isLinked(int other) {
    return !missesActive(other)
        && !distant(other, Timeouts.IDLE_INTERVAL_MS + Timeouts.HEARTBEAT_INTERVAL_MS).isEmpty();
  }

  /** The live members of this location, this one included, in the order of the topology. */
  List<MemberStatus> near(MemberStatus own, long timeoutMs) {
    List<MemberStatus> live = new ArrayList<>();
    for (String member : topology.get().teams().get(location).members()) {
      if (member.equals(own.node())) {
        live.add(own);
      } else {
        live.addAll(within(near.get(member), timeoutMs));
      }
    }
    return live;
  }

  /**
   * How many members of this location were at work and no longer are. One that has yet to start is
   * no loss.
   */
  int lost(long timeoutMs) {
    int lost = 0;
    for (String member : topology.get().teams().get(location).members()) {
      if (workers.contains(member)) {
        List<MemberStatus> live = within(near.get(member), timeoutMs);
        lost += live.isEmpty() || !live.get(0).fit() ? 1 : 0;
      }
    }
    return lost;
  }

  /** The live members of another location, or none if it has been silent for too long. */
  List<MemberStatus> distant(int from, long timeoutMs) {
    return within(distant.get(from), timeoutMs);
  }

  private List<MemberStatus> within(@Nullable Heard heard, long timeoutMs) {
    return heard != null
            && nowMs - heard.atMs() <= timeoutMs + Math.max(ownSlackMs, heard.slackMs())
        ? heard.members()
        : List.of();
  }
}

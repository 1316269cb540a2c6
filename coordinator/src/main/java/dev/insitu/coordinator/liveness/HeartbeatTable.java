package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import dev.insitu.protocol.message.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What each coordinator last said of itself, and when. Times are a {@link PauseMonitor}'s.
 *
 * <p>The active team is <em>covered</em> while a standby is warm. Replacing it needlessly then
 * costs no load, and leaves it warm itself. So it is given up sooner, and single stalls earn it no
 * slack.
 */
final class HeartbeatTable {
  /** A location that is not active is taken for dead after this much silence. */
  static final long IDLE_TIMEOUT_MS = 5 * Timeouts.IDLE_INTERVAL_MS / 2;

  /**
   * A covered member keeps its shards until its teammates can have heard of a promotion. They would
   * else begin a load, whose scans keep the sites from answering the promoted team.
   */
  private static final long KEPT_MS = Timeouts.PROMOTION_MS + Timeouts.ROUND_TRIP_MS;

  /** The next member speaks up so early that one member's stall never silences a covered team. */
  private static final long SPEAK_UP_MS = 5 * Timeouts.COVERED_INTERVAL_MS / 2;

  /** A vote against a covered team comes so early that it has arrived when it is needed. */
  private static final long VOTE_MS = 7 * Timeouts.HEARTBEAT_INTERVAL_MS / 4;

  /** The statuses that came in one heartbeat. The first is its sender's. */
  private record Heard(Message.Heartbeat heartbeat, String via, long atMs, long slackMs) {
    List<MemberStatus> members() {
      return heartbeat.members();
    }
  }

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

  /** The position of the active team, if that is covered. */
  private int covered = MemberStatus.NONE;

  HeartbeatTable(Supplier<Topology> topology, int location) {
    this.topology = topology;
    this.location = location;
  }

  void setTime(long awakeMs, long slackMs) {
    nowMs = awakeMs;
    ownSlackMs = slackMs;
  }

  void setCovered(int position) {
    covered = position;
  }

  boolean isOwnTeamCovered() {
    return covered == location;
  }

  /**
   * Whether a later heartbeat of the same distant location has just come by another way. A teammate
   * that has stood still passes on all that was waiting for it, and an old epoch or an old vote
   * would look like a fresh failure. On one way the order is kept, whatever the clocks do.
   */
  boolean isOvertaken(int from, String via, Message.Heartbeat heartbeat) {
    Heard later = distant.get(from);
    return later != null
        && nowMs - later.atMs() <= IDLE_TIMEOUT_MS
        && later.heartbeat().tick() != Message.Heartbeat.UNTIMED
        && later.heartbeat().tick() > heartbeat.tick()
        && !(later.via().equals(via)
            && later.members().get(0).node().equals(heartbeat.members().get(0).node()));
  }

  /** Notes a heartbeat of a member of this location, or of a whole other location. */
  void put(int from, String via, Message.Heartbeat heartbeat) {
    List<MemberStatus> members = heartbeat.members();
    long slackMs = 0;
    for (MemberStatus member : members) {
      slackMs = Math.max(slackMs, member.slackMs());
    }
    Heard heard = new Heard(heartbeat, via, nowMs, slackMs);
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
        live.add(near(own, isOwnTeamCovered() ? KEPT_MS : Timeouts.SESSION_TIMEOUT_MS));
      } else if (other != active) {
        live.add(distant(other, IDLE_TIMEOUT_MS));
      } else {
        List<MemberStatus> team = activeTeam(active);
        live.add(own.commits() && isCutFromTheLog(active, team) ? List.of() : team);
      }
    }
    return live;
  }

  private List<MemberStatus> activeTeam(int active) {
    Heard heard = distant.get(active);
    return isNeverSilent(active)
        ? promptly(heard, Timeouts.SUSPICION_MS)
        : within(heard, Timeouts.SESSION_TIMEOUT_MS);
  }

  /** Whether the team is covered, and has a member to speak up for another that stalls. */
  private boolean isNeverSilent(int team) {
    Heard heard = distant.get(team);
    return team == covered && heard != null && heard.members().size() > 1;
  }

  /**
   * Whether it is time to vote against the active team. The standby must miss a covered one too, so
   * this coordinator's own want of processor time is no reason to hold that up.
   */
  boolean suspects(int active) {
    Heard heard = distant.get(active);
    return heard != null && isNeverSilent(active)
        ? nowMs - heard.atMs() > VOTE_MS + Slack.ifLasting(heard.slackMs())
        : within(heard, Timeouts.SUSPICION_MS).isEmpty();
  }

  /** The members of this location that can be counted on to speak for it, this one included. */
  List<MemberStatus> speakers(MemberStatus own) {
    return isOwnTeamCovered()
        ? near(own, heard -> promptly(heard, SPEAK_UP_MS))
        : near(own, Timeouts.SUSPICION_MS);
  }

  /** Those that the other locations are told of. Leaving one out promotes a warm standby. */
  List<MemberStatus> spokenFor(MemberStatus own) {
    return isOwnTeamCovered()
        ? near(own, heard -> promptly(heard, Timeouts.PROMOTION_MS))
        : near(own, Timeouts.SESSION_TIMEOUT_MS);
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
    return near(own, heard -> within(heard, timeoutMs));
  }

  private List<MemberStatus> near(
      MemberStatus own, Function<@Nullable Heard, List<MemberStatus>> ifLive) {
    List<MemberStatus> live = new ArrayList<>();
    for (String member : topology.get().teams().get(location).members()) {
      if (member.equals(own.node())) {
        live.add(own);
      } else {
        live.addAll(ifLive.apply(near.get(member)));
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
    return within(heard, timeoutMs, LongUnaryOperator.identity());
  }

  private List<MemberStatus> promptly(@Nullable Heard heard, long timeoutMs) {
    return within(heard, timeoutMs, Slack::ifLasting);
  }

  private List<MemberStatus> within(
      @Nullable Heard heard, long timeoutMs, LongUnaryOperator granted) {
    return heard != null
            && nowMs - heard.atMs()
                <= timeoutMs + granted.applyAsLong(Math.max(ownSlackMs, heard.slackMs()))
        ? heard.members()
        : List.of();
  }
}

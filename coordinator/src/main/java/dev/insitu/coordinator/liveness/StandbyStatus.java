package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import java.util.List;
import java.util.Locale;

/**
 * What operators are told of the standby, from one coordinator's heartbeats.
 *
 * @param active the name of the active team, or empty while none serves
 * @param team that of the standby, or empty
 * @param shards how many of them it holds
 * @param behindMs how far its slowest member is behind the active team, in steps of half a second
 * @param joining the members of those two teams that run, but have yet to take their shards
 * @param lacksAVoter whether the alert log would stop with the active team
 */
public record StandbyStatus(
    State state,
    String active,
    String team,
    int shards,
    long behindMs,
    List<String> joining,
    boolean lacksAVoter) {
  public static final StandbyStatus OFF = new StandbyStatus(State.OFF, "", "", 0, 0, List.of());

  /** Only a warm standby is promoted while the active team lives. */
  public enum State {
    OFF,
    MISSING,
    COPYING,
    BEHIND,
    SHORT_HANDED,
    WARM
  }

  public StandbyStatus(
      State state, String active, String team, int shards, long behindMs, List<String> joining) {
    this(state, active, team, shards, behindMs, joining, false);
  }

  static StandbyStatus of(
      Topology topology,
      boolean isWanted,
      List<List<MemberStatus>> heard,
      List<Location> locations,
      ActiveLocationElector elector) {
    List<Topology.Group> teams = topology.teams();
    String active = elector.isServing(locations) ? teams.get(elector.active()).name() : "";
    int position = elector.standby().location();
    if (position == MemberStatus.NONE || !locations.get(position).isStandbyIn(elector.epoch())) {
      State state = isWanted && teams.size() > 1 ? State.MISSING : State.OFF;
      return new StandbyStatus(state, active, "", 0, 0, List.of());
    }
    Location standby = locations.get(position);
    return new StandbyStatus(
        stateOf(standby, elector.isReady(locations)),
        active,
        teams.get(position).name(),
        Long.bitCount(standby.held()),
        standby.behindMs(),
        heard.stream()
            .flatMap(List::stream)
            .filter(member -> isJoining(member, topology, locations))
            .map(MemberStatus::node)
            .filter(it -> List.of(position, elector.active()).contains(Topology.indexOf(teams, it)))
            .toList(),
        !outlivesActiveTeam(topology, heard, elector.active()));
  }

  private static boolean isJoining(
      MemberStatus member, Topology topology, List<Location> locations) {
    int position = Topology.indexOf(topology.teams(), member.node());
    if (!member.fit()
        || position < 0
        || member.seat().draining()
            && member.holding().shards() == Shards.NONE
            && !topology.membership().seatOf(member.node()).draining()) {
      return true;
    }
    Location team = locations.get(position);
    return (team.shareOf(member.node()) & team.held() & ~member.holding().shards()) != Shards.NONE;
  }

  /** Whether the log has a majority without one more voter of the active team, if it ever has. */
  private static boolean outlivesActiveTeam(
      Topology topology, List<List<MemberStatus>> heard, int active) {
    List<String> voters = topology.voters();
    List<String> fit =
        heard.stream()
            .flatMap(List::stream)
            .filter(MemberStatus::fit)
            .map(MemberStatus::node)
            .toList();
    long down = voters.stream().filter(voter -> !fit.contains(voter)).count();
    boolean activeVotes =
        voters.stream()
            .anyMatch(it -> fit.contains(it) && Topology.indexOf(topology.teams(), it) == active);
    return down == 0 || 2 * (voters.size() - down - (activeVotes ? 1 : 0)) > voters.size();
  }

  private static State stateOf(Location standby, boolean isReady) {
    if (isReady) {
      return State.WARM;
    } else if (!standby.isWhole()) {
      return State.COPYING;
    }
    return standby.isWarm() ? State.SHORT_HANDED : State.BEHIND;
  }

  /** Whether the work can move to it without a load, while the active team lives. */
  public boolean isWarm() {
    return state == State.WARM;
  }

  /** What operators go by before they stop an active coordinator. */
  public boolean wouldTakeOver() {
    return isWarm() && !lacksAVoter;
  }

  /** The state as the API names it. */
  public String word() {
    return (isWarm() && lacksAVoter ? State.SHORT_HANDED : state).name().toLowerCase(Locale.ROOT);
  }

  /** The state in a sentence, without a capital or a full stop. */
  public String detail() {
    return switch (state) {
      case OFF -> "there is no standby, which takes a second team and feature level 15";
      case MISSING -> "there is no standby, as the active team is loading or no other has answered";
      case COPYING ->
          "the standby at %s is not warm, as it has copied %d of %d shards"
              .formatted(team, shards, Shards.COUNT);
      case BEHIND ->
          "the standby at %s is not warm, as it is %,d ms behind".formatted(team, behindMs);
      case SHORT_HANDED ->
          "the standby at %s can't take over, as too many coordinators are down".formatted(team);
      case WARM ->
          lacksAVoter
              ? ("the standby at %s could not take over from a stopped team, as a voter of the alert log is"
                      + " down or has yet to catch up")
                  .formatted(team)
              : "the standby at %s is warm, and %,d ms behind".formatted(team, behindMs);
    };
  }
}

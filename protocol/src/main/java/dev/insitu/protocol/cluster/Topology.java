package dev.insitu.protocol.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Who takes part in a cluster. Nodes are known by name.
 *
 * @param beatMs how often every site closes its time and reports
 */
public record Topology(
    List<Group> sites, List<Group> teams, int beatMs, Roster roster, Membership membership) {
  public static final int DEFAULT_BEAT_MS = 500;

  /** The members of one site, or the coordinators of one location, which form a team. */
  public record Group(String name, List<String> members) {}

  /** A cluster that has never had other coordinators. */
  public Topology(List<Group> sites, List<Group> teams, int beatMs, Roster roster) {
    this(sites, teams, beatMs, roster, Membership.of(teams));
  }

  /** A cluster that has never had other sites, and keeps no share for any. */
  public Topology(List<Group> sites, List<Group> teams, int beatMs) {
    this(sites, teams, beatMs, Roster.of(sites, 0));
  }

  public SiteList siteList() {
    return new SiteList(sites, roster.seats());
  }

  /** The same coordinators with other sites. */
  public Topology with(SiteList list) {
    return new Topology(
        list.sites(), teams, beatMs, new Roster(list.seats(), roster.shares()), membership);
  }

  /**
   * The two members of a team that keep links to the site at this position. The first is normally
   * its gateway, and the second takes its place at once.
   */
  public List<String> gateways(Group team, int site) {
    int seat = roster.seatOf(sites.get(site).name());
    return team.members().stream()
        .sorted(Comparator.comparingInt(node -> membership.seatOf(node).rankFor(seat)))
        .limit(2)
        .toList();
  }

  public List<String> coordinators() {
    return teams.stream().flatMap(team -> team.members().stream()).toList();
  }

  /** The coordinators that vote in the alert log. */
  public List<String> voters() {
    return membership.voters();
  }

  /**
   * Whether the teams at these positions have most of the alert log's voters. Of three or more
   * teams each has one, and of two teams one has two.
   */
  public boolean isMajority(IntPredicate positions) {
    List<String> voters = voters();
    return 2 * voters.stream().filter(voter -> positions.test(indexOf(teams, voter))).count()
        > voters.size();
  }

  /** The first member of this coordinator's team. */
  public String leadOf(String coordinator) {
    return teamOf(coordinator).members().get(0);
  }

  /** The coordinators that have no vote, and get the alert log from this node, their lead. */
  public List<String> mirrorsOf(String node) {
    List<String> voters = voters();
    return coordinators().stream()
        .filter(other -> !voters.contains(other) && leadOf(other).equals(node))
        .toList();
  }

  public Group teamOf(String coordinator) {
    return teams.get(indexOf(teams, coordinator));
  }

  /** The position of the group that has this node as a member, or -1. */
  public static int indexOf(List<Group> groups, String node) {
    for (int i = 0; i < groups.size(); i++) {
      if (groups.get(i).members().contains(node)) {
        return i;
      }
    }
    return -1;
  }

  /** Whether this is a coordinator in the same team as the node. */
  public boolean isNeighbour(String node, String other) {
    return teamOf(node).members().contains(other);
  }

  /** Whether the two may have a link. Members of different sites may not. */
  public boolean mayLink(String node, String other) {
    if (membership.seats().containsKey(other)) {
      return true;
    }
    int site = indexOf(sites, other);
    return site >= 0
        && (membership.seats().containsKey(node) || sites.get(site).members().contains(node));
  }

  /** The nodes that this one keeps a link to even while it has nothing to send them. */
  public List<String> peersOf(String node) {
    List<String> peers = new ArrayList<>();
    int site = indexOf(sites, node);
    if (site >= 0) {
      peers.addAll(sites.get(site).members());
      teams.forEach(team -> peers.addAll(gateways(team, site)));
    } else {
      peers.addAll(coordinators());
      Group team = teamOf(node);
      for (int i = 0; i < sites.size(); i++) {
        if (gateways(team, i).contains(node)) {
          peers.addAll(sites.get(i).members());
        }
      }
    }
    peers.remove(node);
    return peers;
  }

  /** The same cluster with a new coordinator, which has no vote, in a team's first free seat. */
  public Topology adding(String coordinator, String team) {
    List<String> names = teams.stream().map(Group::name).toList();
    if (!names.contains(team)) {
      throw new IllegalArgumentException(
          "there is no team %s; choose from %s".formatted(team, names));
    }
    List<String> members = new ArrayList<>(teams.get(names.indexOf(team)).members());
    int free =
        IntStream.range(0, Seat.COUNT)
            .filter(
                seat -> members.stream().noneMatch(it -> membership.seatOf(it).number() == seat))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException(team + " has a member for each shard"));
    members.add(coordinator);
    return having(
        new Group(team, List.copyOf(members)), membership.with(coordinator, new Seat(free, false)));
  }

  /** The same cluster, in which a coordinator hands all its work to the rest of its team. */
  public Topology draining(String coordinator) {
    checkRemovable(coordinator);
    Seat seat = new Seat(membership.seatOf(coordinator).number(), true);
    return having(teamOf(coordinator), membership.with(coordinator, seat));
  }

  public Topology removing(String coordinator) {
    checkRemovable(coordinator);
    Group team = teamOf(coordinator);
    return having(
        new Group(
            team.name(), team.members().stream().filter(it -> !it.equals(coordinator)).toList()),
        membership.without(coordinator));
  }

  private void checkRemovable(String coordinator) {
    if (indexOf(teams, coordinator) < 0) {
      throw new IllegalArgumentException(
          "there is no coordinator %s; choose from %s".formatted(coordinator, coordinators()));
    } else if (voters().contains(coordinator)) {
      throw new IllegalArgumentException(
          coordinator
              + " votes in the alert log, so it must stay; 'insitu replace' moves it to another machine");
    }
  }

  private Topology having(Group changed, Membership later) {
    return new Topology(
        sites,
        teams.stream().map(team -> team.name().equals(changed.name()) ? changed : team).toList(),
        beatMs,
        roster,
        later);
  }

  /** The first beat that closes this instant. */
  public long beatOf(long timeMs) {
    return -Math.floorDiv(-timeMs, beatMs);
  }

  /** The last instant that this beat closes. */
  public long timeOf(long beat) {
    return beat * beatMs;
  }
}

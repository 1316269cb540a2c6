package dev.insitu.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Who takes part in a cluster. Nodes are known by name.
 *
 * @param beatMs how often every site closes its time and reports
 */
public record Topology(List<Group> sites, List<Group> teams, int beatMs, Roster roster) {
  public static final int DEFAULT_BEAT_MS = 500;
  private static final int LEAST_VOTERS = 3;

  /** The members of one site, or the coordinators of one location, which form a team. */
  public record Group(String name, List<String> members) {}

  /** A cluster that has never had other sites, and keeps no share for any. */
  public Topology(List<Group> sites, List<Group> teams, int beatMs) {
    this(sites, teams, beatMs, Roster.of(sites, 0));
  }

  /**
   * The members of a team that have links to the site at this position. The first that is alive is
   * the site's gateway.
   */
  public List<String> gateways(Group team, int site) {
    int size = team.members().size();
    int seat = roster.seatOf(sites.get(site).name());
    String first = team.members().get(seat % size);
    // The sites of a member that fails are spread over all the others.
    return size == 1
        ? List.of(first)
        : List.of(first, team.members().get((seat + 1 + seat / size % (size - 1)) % size));
  }

  public List<String> coordinators() {
    return teams.stream().flatMap(team -> team.members().stream()).toList();
  }

  /**
   * The coordinators that vote in the alert log: the lead of each team. While those are too few to
   * survive a loss, the teams' second members join them, and then the third.
   */
  public List<String> voters() {
    return coordinators().stream()
        .sorted(Comparator.comparingInt(node -> teamOf(node).members().indexOf(node)))
        .limit(Math.max(LEAST_VOTERS, teams.size()))
        .toList();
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

  /** The nodes that this one keeps a link to. */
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

  /** The first beat that closes this instant. */
  public long beatOf(long timeMs) {
    return -Math.floorDiv(-timeMs, beatMs);
  }

  /** The last instant that this beat closes. */
  public long timeOf(long beat) {
    return beat * beatMs;
  }
}

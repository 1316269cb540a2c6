package dev.insitu.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * Who takes part in a cluster. Nodes are known by name.
 *
 * @param beatMs how often every site closes its time and reports
 */
public record Topology(List<Group> sites, List<Group> teams, int beatMs, Roster roster) {
  public static final int DEFAULT_BEAT_MS = 500;

  /** The members of one site, or the coordinators of one location, which form a team. */
  public record Group(String name, List<String> members) {}

  /** A cluster that has never had other sites, and keeps no share for any. */
  public Topology(List<Group> sites, List<Group> teams, int beatMs) {
    this(sites, teams, beatMs, Roster.of(sites, 0));
  }

  /** The member of a team that holds the link to the site at this position. */
  public String gateway(Group team, int site) {
    return team.members().get(roster.seatOf(sites.get(site).name()) % team.members().size());
  }

  public List<String> coordinators() {
    return teams.stream().flatMap(team -> team.members().stream()).toList();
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
      teams.forEach(team -> peers.add(gateway(team, site)));
    } else {
      peers.addAll(coordinators());
      Group team = teams.get(indexOf(teams, node));
      for (int i = 0; i < sites.size(); i++) {
        if (gateway(team, i).equals(node)) {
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

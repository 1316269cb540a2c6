package dev.insitu.lab.cluster;

import dev.insitu.host.config.Deployment;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a local cluster is made of.
 *
 * @param coordinators how many, dealt in turn to three locations
 * @param roundTripMs between any two places
 * @param siteMegabits the bandwidth of a site's link, a second and in either direction
 * @param spareShares shares of the allowances that are kept for sites to come
 * @param siteMembers the nodes of each site
 */
public record ClusterSpec(
    List<String> siteNames,
    Path rules,
    Plan plan,
    int coordinators,
    int beatMs,
    int roundTripMs,
    double siteMegabits,
    int spareShares,
    int siteMembers) {
  public static final int MOST_SITES = 1_000;
  public static final int DEFAULT_SITE_MEMBERS = 3;

  public static final int DEFAULT_COORDINATORS = 3;
  public static final int DEFAULT_ROUND_TRIP_MS = 80;
  public static final int DEFAULT_SITE_MEGABITS = 100;
  private static final List<String> LOCATIONS = List.of("west", "north", "east");

  public ClusterSpec {
    requireCount(siteNames.size());
    for (String name : siteNames) {
      require(
          Deployment.NAME.matcher(name + "a").matches() && !name.isEmpty(),
          "'%s' can't name a site: use a small letter, then small letters, digits or dashes"
              .formatted(name));
      require(
          !LOCATIONS.contains(name) && siteNames.indexOf(name) == siteNames.lastIndexOf(name),
          "'%s' names another site, or one of the coordinators' locations %s"
              .formatted(name, LOCATIONS));
    }
    require(coordinators >= 1 && coordinators <= 99, "there are from 1 to 99 coordinators");
    require(beatMs >= 10 && beatMs <= 10_000, "a beat lasts from 10 to 10000 ms");
    require(roundTripMs >= 0, "a round trip can't be negative");
    require(siteMegabits > 0, "the bandwidth must be above 0");
    require(spareShares >= 0 && spareShares <= 10_000, "keep from 0 to 10000 spare shares");
  }

  /** With three members at each site, and no spare shares. */
  public ClusterSpec(
      int sites,
      Path rules,
      Plan plan,
      int coordinators,
      int beatMs,
      int roundTripMs,
      double siteMegabits) {
    this(
        numbered(sites),
        rules,
        plan,
        coordinators,
        beatMs,
        roundTripMs,
        siteMegabits,
        0,
        DEFAULT_SITE_MEMBERS);
  }

  public ClusterSpec(int sites, Path rules, Plan plan) {
    this(
        sites,
        rules,
        plan,
        DEFAULT_COORDINATORS,
        Topology.DEFAULT_BEAT_MS,
        DEFAULT_ROUND_TRIP_MS,
        DEFAULT_SITE_MEGABITS);
  }

  /** The names s0, s1 and so on. */
  public static List<String> numbered(int sites) {
    requireCount(sites);
    return IntStream.range(0, sites).mapToObj(site -> "s" + site).toList();
  }

  public int sites() {
    return siteNames.size();
  }

  Topology topology() {
    List<Group> siteGroups =
        siteNames.stream()
            .map(
                name ->
                    new Group(
                        name,
                        IntStream.range(0, siteMembers)
                            .mapToObj(i -> name + (char) ('a' + i))
                            .toList()))
            .toList();
    List<Group> teams = new ArrayList<>();
    for (int team = 0; team < Math.min(coordinators, LOCATIONS.size()); team++) {
      IntStream members = IntStream.iterate(team, n -> n < coordinators, n -> n + LOCATIONS.size());
      teams.add(new Group(LOCATIONS.get(team), members.mapToObj(n -> "c" + n).toList()));
    }
    return new Topology(siteGroups, teams, beatMs, Roster.of(siteGroups, spareShares));
  }

  private static void requireCount(int sites) {
    require(sites >= 1 && sites <= MOST_SITES, "a local cluster has from 1 to 1,000 sites");
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }
}

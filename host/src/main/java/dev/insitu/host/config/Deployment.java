package dev.insitu.host.config;

import static java.util.Collections.disjoint;

import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Membership;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The file that all nodes of a cluster share.
 *
 * @param rules the streams and rules that a new cluster starts with
 * @param authority the certificate that signed those of all nodes
 * @param addresses where each node is reached
 * @param certifiedFrom for each node whose machine was replaced, the date of its present
 *     certificate. Its earlier ones are refused.
 * @param shardSecret keeps senders from choosing keys that share a shard. It is off if the file has
 *     none, since all nodes must have the same, and {@code insitu deploy} draws one. Give one to
 *     every new cluster. The gain was not measured. See journal/chosen-shards.md.
 */
public record Deployment(
    Path rules,
    Plan plan,
    Tokens tokens,
    Path authority,
    Topology topology,
    Map<String, Endpoints> addresses,
    Map<String, Instant> certifiedFrom,
    ShardSecret shardSecret) {

  /** Names go into certificates as DNS labels. */
  public static final Pattern NAME = Pattern.compile("[a-z][a-z0-9-]{0,62}");

  public static Deployment read(Path file) throws IOException {
    Setting root =
        Setting.read(file)
            .allow(
                "rules",
                "plan",
                "token",
                "tokens",
                "siteTokens",
                "authority",
                "beatMs",
                "sites",
                "teams",
                "roster",
                "membership",
                "certifiedFrom",
                "shardSecret");
    Map<String, Endpoints> addresses = new LinkedHashMap<>();
    Set<String> groupNames = new HashSet<>();
    List<Group> sites = groups(root.get("sites"), groupNames, addresses);
    List<Group> teams = groups(root.get("teams"), groupNames, addresses);
    Topology topology =
        new Topology(
            sites,
            teams,
            root.find("beatMs")
                .map(beat -> beat.integer(10, 10_000))
                .orElse(Topology.DEFAULT_BEAT_MS),
            root.find("roster").map(roster -> roster(roster, sites)).orElse(Roster.of(sites, 0)),
            root.find("membership")
                .map(given -> MembershipSettings.read(given, teams))
                .orElse(Membership.of(teams)));
    Map<String, Instant> certifiedFrom = new TreeMap<>();
    root.find("certifiedFrom")
        .map(Setting::fields)
        .orElse(Map.of())
        .forEach((node, from) -> certifiedFrom.put(node, from.instant()));
    return new Deployment(
        root.get("rules").readableFile(),
        root.find("plan").map(Deployment::plan).orElse(Plan.ADAPTIVE),
        Tokens.read(
            root.get("token"),
            root.find("tokens"),
            root.find("siteTokens").map(Setting::fields).orElse(Map.of())),
        root.get("authority").readableFile(),
        topology,
        addresses,
        certifiedFrom,
        root.find("shardSecret").map(Secrets::readShardSecret).orElse(ShardSecret.NONE));
  }

  public Endpoints endpointsOf(String node) {
    return Objects.requireNonNull(addresses.get(node), node);
  }

  /**
   * The file keeps the names of removed coordinators and sites, but not of those sites' members.
   */
  boolean mayHaveRemoved(String node) {
    return !addresses.containsKey(node)
        && (topology.membership().removed().contains(node)
            || !topology.siteList().removed().isEmpty());
  }

  /** The addresses of a node that a setting mentions. */
  Endpoints listed(String node, Setting mention) {
    Endpoints endpoints = addresses.get(node);
    if (endpoints == null) {
      throw mention.mistake(
          "the deployment has no node '" + node + "'", "name a member of a site or of a team");
    }
    return endpoints;
  }

  /** The same deployment after every node of one machine has moved to another. */
  public Deployment replacing(String oldHost, String newHost) {
    Placement placement = new Placement(addresses);
    List<String> moving = placement.nodesOn(oldHost);
    List<String> present = placement.nodesOn(newHost);
    if (moving.isEmpty()) {
      throw new IllegalArgumentException("no node of this deployment runs on " + oldHost);
    } else if (oldHost.equals(newHost)) {
      return this;
    }
    for (Group site : topology.sites()) {
      if (!disjoint(site.members(), moving) && !disjoint(site.members(), present)) {
        throw new IllegalArgumentException(newHost + " already has a member of " + site.name());
      }
    }
    moving.forEach(node -> placement.place(node, newHost));
    return having(topology, placement.addresses());
  }

  /** The same deployment, in which a node's certificates from before this instant are refused. */
  Deployment certifying(String node, Instant from) {
    Map<String, Instant> later = new TreeMap<>(certifiedFrom);
    later.put(node, from);
    return new Deployment(rules, plan, tokens, authority, topology, addresses, later, shardSecret);
  }

  Deployment withTokens(Tokens others) {
    return new Deployment(
        rules, plan, others, authority, topology, addresses, certifiedFrom, shardSecret);
  }

  /** The tokens that a node takes. */
  Tokens tokensAt(String node) {
    int own = Topology.indexOf(topology.sites(), node);
    return own < 0 ? tokens : tokens.at(topology.sites().get(own).name());
  }

  /** The same deployment with one more site, whose members run on these machines. */
  public Deployment withSite(String site, List<String> hosts) {
    List<String> members =
        IntStream.range(0, hosts.size()).mapToObj(i -> site + (char) ('a' + i)).toList();
    if (!NAME.matcher(members.get(0)).matches() || site.isEmpty()) {
      throw new IllegalArgumentException(
          "a name is a small letter, then letters, digits or dashes");
    }
    // The certificates of a site that was removed would be good for a new one of its name.
    if (topology.roster().seats().contains(site)
        || topology.teams().stream().anyMatch(team -> team.name().equals(site))
        || !disjoint(members, addresses.keySet())) {
      throw new IllegalArgumentException("the name " + site + " is taken, or once was");
    }
    if (Set.copyOf(hosts).size() < hosts.size()) {
      throw new IllegalArgumentException("two members on one machine would fail together");
    }
    Placement placement = new Placement(addresses);
    members.forEach(member -> placement.place(member, hosts.get(members.indexOf(member))));
    List<Group> sites = new ArrayList<>(topology.sites());
    sites.add(new Group(site, members));
    return having(sites, topology.roster().with(site), placement.addresses());
  }

  /** The same deployment without a site, whose seat and share stay empty. */
  public Deployment withoutSite(String site) {
    Group leaving =
        topology.sites().stream()
            .filter(group -> group.name().equals(site))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("this deployment has no site " + site));
    if (topology.sites().size() == 1) {
      throw new IllegalArgumentException(site + " is the last site");
    }
    Map<String, Endpoints> remaining = new LinkedHashMap<>(addresses);
    leaving.members().forEach(remaining::remove);
    return having(
        topology.sites().stream().filter(group -> !group.equals(leaving)).toList(),
        topology.roster(),
        remaining);
  }

  /** A name for a coordinator that no node has, or has had. */
  public String nextCoordinator() {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "c" + number)
        .filter(
            name -> !addresses.containsKey(name) && !topology.membership().removed().contains(name))
        .findFirst()
        .orElseThrow();
  }

  public Deployment withCoordinator(String name, String team, Endpoints at) {
    Map<String, Endpoints> more = new LinkedHashMap<>(addresses);
    more.put(name, at);
    return having(topology.adding(name, team), more);
  }

  public Deployment draining(String coordinator) {
    return having(topology.draining(coordinator), addresses);
  }

  public Deployment withoutCoordinator(String name) {
    Map<String, Endpoints> remaining = new LinkedHashMap<>(addresses);
    remaining.remove(name);
    return having(topology.removing(name), remaining);
  }

  private Deployment having(List<Group> sites, Roster roster, Map<String, Endpoints> nodes) {
    Topology changed =
        new Topology(
            List.copyOf(sites), topology.teams(), topology.beatMs(), roster, topology.membership());
    return having(changed, nodes);
  }

  private Deployment having(Topology changed, Map<String, Endpoints> nodes) {
    return new Deployment(
        rules, plan, tokens, authority, changed, nodes, certifiedFrom, shardSecret);
  }

  private static Roster roster(Setting setting, List<Group> sites) {
    List<String> seats =
        setting.allow("seats", "shares").get("seats").items().stream().map(Setting::text).toList();
    for (Group site : sites) {
      if (!seats.contains(site.name())) {
        throw setting.mistake(
            "the roster lacks " + site.name(), "add sites with 'insitu site add'");
      }
    }
    return new Roster(seats, setting.get("shares").integer(1, 1_000_000));
  }

  private static List<Group> groups(
      Setting list, Set<String> groupNames, Map<String, Endpoints> addresses) {
    List<Group> groups = new ArrayList<>();
    for (Setting group : list.items()) {
      String groupName = newName(group.allow("name", "members").get("name"), groupNames);
      groupNames.add(groupName);
      List<String> members = new ArrayList<>();
      for (Setting member : group.get("members").items()) {
        member.allow("name", "http", "link", "replication");
        String name = newName(member.get("name"), addresses.keySet());
        members.add(name);
        addresses.put(
            name,
            new Endpoints(
                member.get("http").address(),
                member.get("link").address(),
                member.get("replication").address()));
      }
      groups.add(new Group(groupName, List.copyOf(members)));
    }
    return List.copyOf(groups);
  }

  private static String newName(Setting setting, Set<String> taken) {
    String name = setting.text();
    if (!NAME.matcher(name).matches()) {
      throw setting.mistake(
          "'" + name + "' is not a name", "use a small letter, then letters, digits or dashes");
    }
    if (taken.contains(name)) {
      throw setting.mistake("the name '" + name + "' is taken", "choose another");
    }
    return name;
  }

  private static Plan plan(Setting setting) {
    try {
      return Plan.valueOf(setting.text().toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException unknown) {
      throw setting.mistake(
          "unknown plan '" + setting.text() + "'", "choose adaptive, even or central");
    }
  }
}

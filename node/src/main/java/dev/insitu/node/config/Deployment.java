package dev.insitu.node.config;

import static java.util.Collections.disjoint;

import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Topology;
import dev.insitu.protocol.Topology.Group;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The file that all nodes of a cluster share.
 *
 * @param rules the streams and rules that a new cluster starts with
 * @param authority the certificate that signed those of all nodes
 * @param addresses where each node is reached
 */
public record Deployment(
    Path rules,
    Plan plan,
    Tokens tokens,
    Path authority,
    Topology topology,
    Map<String, Endpoints> addresses) {

  /** Names go into certificates as DNS labels. */
  static final Pattern NAME = Pattern.compile("[a-z][a-z0-9-]{0,62}");

  public static Deployment read(Path file) throws IOException {
    Setting root =
        Setting.read(file)
            .allow("rules", "plan", "token", "tokens", "authority", "beatMs", "sites", "teams");
    Map<String, Endpoints> addresses = new LinkedHashMap<>();
    Set<String> groupNames = new HashSet<>();
    Topology topology =
        new Topology(
            groups(root.get("sites"), groupNames, addresses),
            groups(root.get("teams"), groupNames, addresses),
            root.find("beatMs")
                .map(beat -> beat.integer(10, 10_000))
                .orElse(Topology.DEFAULT_BEAT_MS));
    return new Deployment(
        root.get("rules").readableFile(),
        root.find("plan").map(Deployment::plan).orElse(Plan.ADAPTIVE),
        Tokens.read(root.get("token"), root.find("tokens")),
        root.get("authority").readableFile(),
        topology,
        addresses);
  }

  /** The same deployment after every node of one machine has moved to another. */
  public Deployment replacing(String oldHost, String newHost) {
    Placement placement = new Placement(addresses);
    List<String> moving = placement.nodesOn(oldHost);
    List<String> present = placement.nodesOn(newHost);
    if (moving.isEmpty()) {
      throw new IllegalArgumentException("no node of this deployment runs on " + oldHost);
    }
    for (Group site : topology.sites()) {
      if (!disjoint(site.members(), moving) && !disjoint(site.members(), present)) {
        throw new IllegalArgumentException(newHost + " already has a member of " + site.name());
      }
    }
    moving.forEach(node -> placement.place(node, newHost));
    return new Deployment(rules, plan, tokens, authority, topology, placement.addresses());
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

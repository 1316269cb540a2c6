package dev.insitu.host.config;

import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Says which machines make up each site, and each location's team of coordinators. A machine may
 * appear on any number of lines.
 *
 * <pre>
 * site s0    10.0.0.1 10.0.0.2 10.0.0.3
 * team west  10.9.0.1
 * </pre>
 */
public final class HostList {
  private static final Pattern WORD = Pattern.compile("\\S+");
  private static final int SITE_SIZE = 3;
  private static final String FORM = "write 'site NAME HOST HOST HOST' or 'team NAME HOST...'";

  private final Path file;
  private final List<Group> sites = new ArrayList<>();
  private final List<Group> teams = new ArrayList<>();
  private final Set<String> groupNames = new HashSet<>();
  private final Placement placement = new Placement(Map.of());
  private int line;
  private int coordinators;

  /** Reads the list, and gives each node a name and ports. */
  public HostList(Path file) throws IOException {
    this.file = file;
    for (String text : Files.readAllLines(file)) {
      line++;
      List<MatchResult> words = WORD.matcher(text.replaceFirst("#.*", "")).results().toList();
      if (!words.isEmpty()) {
        addGroup(words);
      }
    }
    if (sites.isEmpty() || teams.isEmpty()) {
      throw new ConfigException(file, 1, 1, "a cluster needs a site and a team", FORM);
    }
  }

  public Topology topology(int beatMs, int spareShares) {
    return new Topology(
        List.copyOf(sites), List.copyOf(teams), beatMs, Roster.of(sites, spareShares));
  }

  public Map<String, Endpoints> addresses() {
    return placement.addresses();
  }

  private void addGroup(List<MatchResult> words) {
    boolean site = words.get(0).group().equals("site");
    boolean team = words.get(0).group().equals("team");
    if (!(site && words.size() == 2 + SITE_SIZE) && !(team && words.size() > 2)) {
      throw mistake(words.get(0), "this is neither a site of three machines nor a team", FORM);
    }
    String name = words.get(1).group();
    if (!Deployment.NAME.matcher(name + "a").matches() || !groupNames.add(name)) {
      throw mistake(
          words.get(1),
          "the name '" + name + "' is malformed or taken",
          "use a small letter, then letters, digits or dashes");
    }
    Map<String, String> hosts = new LinkedHashMap<>();
    for (MatchResult host : words.subList(2, words.size())) {
      if (site && hosts.containsValue(host.group())) {
        throw mistake(
            host, "two members of " + name + " would fail together", "use three machines");
      }
      hosts.put(site ? name + (char) ('a' + hosts.size()) : "c" + coordinators++, host.group());
    }
    hosts.forEach(placement::place);
    (site ? sites : teams).add(new Group(name, List.copyOf(hosts.keySet())));
  }

  private ConfigException mistake(MatchResult word, String reason, String hint) {
    return new ConfigException(file, line, word.start() + 1, reason, hint);
  }
}

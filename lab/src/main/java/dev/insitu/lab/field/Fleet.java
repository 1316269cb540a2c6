package dev.insitu.lab.field;

import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.lab.client.Client;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.cluster.Topology.Group;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A deployment, seen as machines. Its sites are s0, s1 and so on, as the traffic names them. */
public final class Fleet {
  private static final long MOST_CLOCK_ERROR_MS = 5_000;

  final DeploymentFolder folder;
  final Deployment deployment;
  final String token;
  final List<LocalNode> nodes;

  public Fleet(Path root) throws IOException {
    folder = new DeploymentFolder(root.toAbsolutePath());
    deployment = Deployment.read(folder.deploymentFile());
    if (Files.exists(folder.httpsAuthority())) {
      throw new IllegalArgumentException("a field test needs a deployment made with --insecure");
    }
    token = deployment.tokens().main();
    List<LocalNode> all = new ArrayList<>();
    for (int i = 0; i < siteCount(); i++) {
      Group site = deployment.topology().sites().get(i);
      if (!site.name().equals("s" + i)) {
        throw new IllegalArgumentException("a field test needs sites named s0, s1, ... in order");
      }
      site.members().forEach(member -> all.add(node(member, site.name(), site)));
    }
    for (Group team : deployment.topology().teams()) {
      team.members().forEach(member -> all.add(node(member, null, team)));
    }
    nodes = List.copyOf(all);
    if (!Collections.disjoint(hosts(members()), hosts(coordinators()))) {
      throw new IllegalArgumentException(
          "a field test tells traffic apart by machine, so coordinators need their own");
    }
  }

  private LocalNode node(String name, @Nullable String site, Group group) {
    return new LocalNode(
        name,
        site == null ? "coordinator" : "site",
        site,
        group.name(),
        "http://" + deployment.endpointsOf(name).http(),
        0,
        folder.data(name).toString());
  }

  int siteCount() {
    return deployment.topology().sites().size();
  }

  List<LocalNode> members() {
    return nodes.stream().filter(node -> node.site() != null).toList();
  }

  List<LocalNode> coordinators() {
    return nodes.stream().filter(node -> node.site() == null).toList();
  }

  String hostOf(String node) {
    return deployment.endpointsOf(node).link().host();
  }

  List<String> hosts(List<LocalNode> some) {
    return some.stream().map(node -> hostOf(node.name())).distinct().toList();
  }

  List<LocalNode> nodesOn(String host) {
    return nodes.stream().filter(node -> hostOf(node.name()).equals(host)).toList();
  }

  /** A site's calls are made on the machine of its first member. */
  List<Integer> sitesFedFrom(String host) {
    List<Group> sites = deployment.topology().sites();
    return IntStream.range(0, sites.size())
        .filter(site -> hostOf(sites.get(site).members().get(0)).equals(host))
        .boxed()
        .toList();
  }

  /** The machine of the first coordinator changes the rules. */
  String editorsHost() {
    return hostOf(coordinators().get(0).name());
  }

  Script script() throws IOException {
    return Script.parse(Files.readString(deployment.rules()));
  }

  List<Rule> rules() throws IOException {
    return script().rules();
  }

  Client client() {
    return new Client(token, nodes);
  }

  /** How far off the clock of this node, or of this site's sender, is made to be. */
  static long clockErrorMs(String name) {
    return new SplittableRandom(name.hashCode())
        .nextLong(-MOST_CLOCK_ERROR_MS, MOST_CLOCK_ERROR_MS + 1);
  }
}

package dev.insitu.host.config;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import dev.insitu.rules.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Writes the files of a whole cluster. A machine needs the three shared ones at the top, and the
 * folders of its own nodes. All paths in them are relative, so they can be copied anywhere.
 */
public record DeploymentFolder(Path root) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String DEPLOYMENT = "deployment.json";
  private static final String RULES = "rules.sql";
  private static final String AUTHORITY = "authority.pem";
  private static final String DATA = "data";
  private static final String HTTPS_CERTIFICATE = "https.pem";
  private static final String HTTPS_KEY = "https.key";

  public Path deploymentFile() {
    return root.resolve(DEPLOYMENT);
  }

  public Path nodeFolder(String node) {
    return root.resolve("nodes").resolve(node);
  }

  public Path nodeFile(String node) {
    return nodeFolder(node).resolve("node.json");
  }

  public Path rulesFile() {
    return root.resolve(RULES);
  }

  public Path data(String node) {
    return nodeFolder(node).resolve(DATA);
  }

  /** What HTTPS clients should trust. It signs nothing that links or logs would accept. */
  public Path httpsAuthority() {
    return root.resolve("https-authority.pem");
  }

  public Vault vault() {
    return new Vault(root.resolve("operator"));
  }

  public String url(Endpoints node) {
    return (isGuarded() ? "https://" : "http://") + node.http();
  }

  /** What an operator needs to start a node: its machine, its name, its URL and its file. */
  public String summary(String node, Deployment deployment) {
    Endpoints at = deployment.endpointsOf(node);
    return "%s %s %s %s".formatted(at.http().host(), node, url(at), nodeFile(node));
  }

  private boolean isGuarded() {
    return Files.exists(httpsAuthority());
  }

  /** Writes every file of a trial: HTTP is plain, and the shared file holds the main token. */
  public Deployment create(
      Path rules, Plan plan, Topology topology, Map<String, Endpoints> addresses)
      throws IOException {
    checkSites(rules, topology);
    Files.deleteIfExists(httpsAuthority());
    return write(rules, plan, topology, addresses);
  }

  /** Writes every file of a cluster that serves HTTPS, and whose machines hold no token. */
  public Deployment createGuarded(
      Path rules, Plan plan, Topology topology, Map<String, Endpoints> addresses)
      throws IOException {
    checkSites(rules, topology);
    vault().newAuthority(httpsAuthority());
    return write(rules, plan, topology, addresses);
  }

  /** A rule for a misspelt site would be listed as live, and would never see that site's events. */
  private static void checkSites(Path rules, Topology topology) throws IOException {
    List<String> sites = topology.sites().stream().map(Topology.Group::name).toList();
    for (Rule rule : FoundingScript.read(rules).rules()) {
      List<String> unknown = rule.sites().stream().filter(site -> !sites.contains(site)).toList();
      if (!unknown.isEmpty()) {
        throw new IllegalArgumentException(
            "%s: %s is AT SITES %s, which the cluster lacks"
                .formatted(rules, rule.name(), unknown));
      }
    }
  }

  private Deployment write(
      Path rules, Plan plan, Topology topology, Map<String, Endpoints> addresses)
      throws IOException {
    // A local cluster is written anew at each start, but keeps its data.
    ShardSecret secret =
        Files.exists(deploymentFile()) ? earlierShardSecret() : Secrets.newShardSecret();
    vault().newAuthority(root.resolve(AUTHORITY));
    Files.write(root.resolve(RULES), Files.readAllBytes(rules));
    Tokens tokens = vault().newTokens(!isGuarded());
    Deployment deployment =
        new Deployment(
            root.resolve(RULES),
            plan,
            tokens,
            root.resolve(AUTHORITY),
            topology,
            addresses,
            Map.of(),
            secret);
    for (String node : addresses.keySet()) {
      enrol(node, deployment);
    }
    for (Group site : topology.sites()) {
      deployment = withNewTokens(site.name(), deployment);
    }
    save(deployment);
    return deployment;
  }

  private ShardSecret earlierShardSecret() throws IOException {
    return Setting.read(deploymentFile())
        .find("shardSecret")
        .map(Secrets::readShardSecret)
        .orElse(ShardSecret.NONE);
  }

  /** Gives a site tokens of its own, in place of any that it had. */
  public Deployment withNewTokens(String site, Deployment deployment) throws IOException {
    return deployment.withTokens(vault().withNewTokens(site, deployment.tokens()));
  }

  /** Writes the folder of a new node. */
  public void enrol(String node, Deployment deployment) throws IOException {
    TlsFiles tls = vault().authority(deployment.authority()).issue(node, nodeFolder(node));
    ObjectNode settings =
        JSON.createObjectNode()
            .put("name", node)
            .put("deployment", "../../" + DEPLOYMENT)
            .put("data", DATA)
            .put("certificate", tls.certificate().getFileName().toString())
            .put("key", tls.key().getFileName().toString());
    if (isGuarded()) {
      settings.putObject("https").put("certificate", HTTPS_CERTIFICATE).put("key", HTTPS_KEY);
    }
    certifyHost(node, deployment);
    write(nodeFile(node), settings);
  }

  /**
   * Moves the nodes of a machine to another, which may have the same name. They get new keys, and
   * the shared file ends the certificates that the old machine has.
   */
  public Deployment replace(String oldHost, String newHost) throws IOException {
    Deployment before = Deployment.read(deploymentFile());
    Deployment after = before.replacing(oldHost, newHost);
    Authority authority = vault().authority(before.authority());
    for (String node : new Placement(before.addresses()).nodesOn(oldHost)) {
      // The old machine may have got a certificate a moment ago, of which this folder knows
      // nothing.
      Instant replaced =
          Collections.max(
              List.of(Instant.now(), before.certifiedFrom().getOrDefault(node, Instant.MIN)));
      TlsFiles tls = authority.issue(node, nodeFolder(node), replaced);
      after = after.certifying(node, Authority.dateOf(tls.certificate()));
      certifyHost(node, after);
    }
    save(after);
    return after;
  }

  /**
   * Renews the certificates of these nodes, and of the authorities. No key changes.
   *
   * @return for each node's file, when it now ends. One that another authority has signed is left
   *     alone.
   */
  public Map<Path, Optional<Instant>> renew(Collection<String> nodes, Deployment deployment)
      throws IOException {
    Map<Path, Authority> issuers = new LinkedHashMap<>();
    Authority links = vault().authority(deployment.authority());
    Optional<Authority> hosts =
        isGuarded() ? Optional.of(vault().authority(httpsAuthority())) : Optional.empty();
    for (String node : nodes) {
      if (!deployment.addresses().containsKey(node)) {
        throw new IllegalArgumentException("this deployment has no node " + node);
      }
      Setting settings = Setting.read(nodeFile(node));
      issuers.put(settings.get("certificate").readableFile(), links);
      settings
          .find("https")
          .ifPresent(https -> issuers.put(https.get("certificate").path(), hosts.orElse(links)));
    }
    for (Authority authority : Set.copyOf(issuers.values())) {
      authority.renewItself();
    }
    Map<Path, Optional<Instant>> ends = new LinkedHashMap<>();
    for (Map.Entry<Path, Authority> file : issuers.entrySet()) {
      ends.put(
          file.getKey(),
          Files.exists(file.getKey()) ? file.getValue().renew(file.getKey()) : Optional.empty());
    }
    return ends;
  }

  /** Gives a node that serves HTTPS a certificate for the machine that it is now on. */
  public void certifyHost(String node, Deployment deployment) throws IOException {
    if (isGuarded()) {
      Path folder = nodeFolder(node);
      vault()
          .authority(httpsAuthority())
          .issueForHost(
              deployment.endpointsOf(node).http().host(),
              new HttpsFiles(folder.resolve(HTTPS_CERTIFICATE), folder.resolve(HTTPS_KEY)));
    }
  }

  /** Replaces the shared file. */
  public void save(Deployment deployment) throws IOException {
    ObjectNode settings =
        JSON.createObjectNode()
            .put("rules", relative(deployment.rules()))
            .put("plan", deployment.plan().name().toLowerCase(Locale.ROOT))
            .put("token", deployment.tokens().main())
            .put("authority", relative(deployment.authority()))
            .put("beatMs", deployment.topology().beatMs());
    describe(deployment.topology().sites(), deployment, settings.putArray("sites"));
    describe(deployment.topology().teams(), deployment, settings.putArray("teams"));
    Roster roster = deployment.topology().roster();
    roster
        .seats()
        .forEach(
            settings.putObject("roster").put("shares", roster.shares()).putArray("seats")::add);
    MembershipSettings.write(deployment.topology().membership(), settings.putObject("membership"));
    ObjectNode tokens = settings.putObject("tokens");
    for (Tokens.Grant grant : deployment.tokens().others()) {
      ObjectNode lists =
          grant.site().equals(Tokens.EVERYWHERE)
              ? tokens
              : settings.withObjectProperty("siteTokens").withObjectProperty(grant.site());
      lists.withArrayProperty(grant.right().word()).add(grant.written());
    }
    deployment
        .certifiedFrom()
        .forEach(
            (node, from) ->
                settings.withObjectProperty("certifiedFrom").put(node, from.toString()));
    if (!deployment.shardSecret().equals(ShardSecret.NONE)) {
      settings.put("shardSecret", Secrets.digitsOf(deployment.shardSecret()));
    }
    write(deploymentFile(), settings);
  }

  /** Has a node bind exactly these addresses, and reach some of its peers by a detour. */
  public void reroute(String node, Endpoints listen, Map<String, Endpoints> detours)
      throws IOException {
    ObjectNode settings = (ObjectNode) JSON.readTree(nodeFile(node).toFile());
    describe(listen, settings.putObject("listen"));
    ObjectNode dial = settings.putObject("dial");
    detours.forEach((peer, detour) -> describe(detour, dial.putObject(peer)));
    write(nodeFile(node), settings);
  }

  private String relative(Path file) {
    return root.toAbsolutePath().normalize().relativize(file.toAbsolutePath()).toString();
  }

  private static void describe(List<Group> groups, Deployment deployment, ArrayNode into) {
    for (Group group : groups) {
      ArrayNode members = into.addObject().put("name", group.name()).putArray("members");
      for (String member : group.members()) {
        describe(deployment.endpointsOf(member), members.addObject().put("name", member));
      }
    }
  }

  private static void describe(Endpoints endpoints, ObjectNode into) {
    into.put("http", endpoints.http().toString())
        .put("link", endpoints.link().toString())
        .put("replication", endpoints.replication().toString());
  }

  private static void write(Path file, ObjectNode settings) throws IOException {
    Secrets.write(file, settings.toPrettyString() + "\n");
  }
}

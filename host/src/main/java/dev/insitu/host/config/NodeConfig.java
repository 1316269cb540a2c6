package dev.insitu.host.config;

import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * All that one node needs to start: its own small file, and the {@link Deployment} that it names.
 *
 * @param data holds all that the node writes, and may be missing
 * @param rules the streams and rules that a new cluster starts with
 * @param tokens what HTTP clients must present
 * @param https absent if the node serves plain HTTP. HTTPS keeps tokens and events secret. It is
 *     off unless the file names a certificate, as those from {@code insitu deploy} do. Turn it on
 *     wherever clients are on another machine. Its cost was not measured, and the journal has no
 *     entry on it; see docs/security.md.
 * @param listen the addresses to bind
 * @param peers the addresses to dial, which for one peer may differ from node to node
 */
public record NodeConfig(
    String name,
    Path data,
    Path rules,
    Plan plan,
    Tokens tokens,
    Optional<HttpsFiles> https,
    TlsFiles tls,
    Endpoints listen,
    Topology topology,
    AddressBook peers,
    Connections connections,
    RetentionSettings retention,
    ShardSecret shardSecret) {

  /** For a cluster without a secret for its shards. */
  public NodeConfig(
      String name,
      Path data,
      Path rules,
      Plan plan,
      Tokens tokens,
      Optional<HttpsFiles> https,
      TlsFiles tls,
      Endpoints listen,
      Topology topology,
      AddressBook peers,
      Connections connections,
      RetentionSettings retention) {
    this(
        name,
        data,
        rules,
        plan,
        tokens,
        https,
        tls,
        listen,
        topology,
        peers,
        connections,
        retention,
        ShardSecret.NONE);
  }

  /**
   * Reads a node's file.
   *
   * @throws ConfigException if it, or the deployment file, holds a mistake
   */
  public static NodeConfig read(Path file) throws IOException {
    Setting root =
        Setting.read(file)
            .allow(
                "name",
                "deployment",
                "data",
                "certificate",
                "key",
                "https",
                "listen",
                "dial",
                "kafka",
                "webhook",
                "webhooks",
                "oidc",
                "retention");
    Path deploymentFile = root.get("deployment").readableFile();
    FileTime version = Files.getLastModifiedTime(deploymentFile);
    Deployment deployment = Deployment.read(deploymentFile);
    String name = root.get("name").text();
    Endpoints anyInterface = deployment.listed(name, root.get("name")).on("0.0.0.0");

    boolean coordinator = deployment.topology().coordinators().contains(name);
    return new NodeConfig(
        name,
        root.get("data").path(),
        deployment.rules(),
        deployment.plan(),
        deployment.tokensAt(name),
        root.find("https").map(HttpsFiles::read),
        new TlsFiles(
            root.get("certificate").readableFile(),
            root.get("key").readableFile(),
            deployment.authority()),
        root.find("listen").map(anyInterface::overriddenBy).orElse(anyInterface),
        deployment.topology(),
        new FileAddressBook(deploymentFile, version, deployment, file),
        Connections.read(root, coordinator ? "" : siteOf(name, deployment.topology()).name()),
        root.find("retention")
            .map(kept -> RetentionSettings.read(kept, coordinator))
            .orElse(RetentionSettings.DEFAULT),
        deployment.shardSecret());
  }

  public boolean isCoordinator() {
    return Topology.indexOf(topology.teams(), name) >= 0;
  }

  /** This node's site, or for a coordinator its team. */
  public Group group() {
    return isCoordinator() ? topology.teamOf(name) : siteOf(name, topology);
  }

  private static Group siteOf(String member, Topology topology) {
    return topology.sites().get(Topology.indexOf(topology.sites(), member));
  }

  /** What must not reach a log. */
  public List<String> secrets() {
    List<String> secrets = new ArrayList<>(tokens.written());
    connections.connectors().stream().flatMap(ConnectorSettings::secrets).forEach(secrets::add);
    return secrets;
  }

  /** Leaves the secrets out, so that they can't reach a log. */
  @Override
  public String toString() {
    return "NodeConfig[" + name + "]";
  }
}

package dev.insitu.lab.cluster;

import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.Endpoints;
import dev.insitu.lab.cluster.WideArea.Wiring;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Readies a folder for a local cluster: starts its network, and writes its nodes' files. */
record ClusterSetup(DeploymentFolder folder, ClusterSpec spec) {
  private static final long NETWORK_START_MS = 60_000;

  static Path networkLog(DeploymentFolder folder) {
    return folder.root().resolve("network").resolve("network.log");
  }

  /** Returns the manifest of a cluster whose nodes have yet to be started. */
  Manifest prepare() throws IOException {
    Topology topology = spec.topology();
    if (Files.exists(folder.deploymentFile())
        && !fits(Deployment.read(folder.deploymentFile()).topology(), topology)) {
      throw new IllegalArgumentException(
          folder.root() + " holds the data of a different cluster; choose another folder");
    }
    Path log = networkLog(folder);
    Path request = log.resolveSibling("request.json");
    Path answer = log.resolveSibling("wiring.json");
    Files.deleteIfExists(answer);
    JsonFiles.write(
        request, new WideArea.Request(topology, spec.roundTripMs(), spec.siteMegabits()));
    Daemon network =
        Daemon.start(
            log, JavaOptions.forNetwork(spec.sites()), WideArea.class.getName(), request, answer);
    try {
      Patience.await(NETWORK_START_MS, () -> Files.exists(answer) || !network.isRunning());
      if (!Files.exists(answer)) {
        throw new IOException("the network did not start; " + network.lastWords());
      }
      return configure(topology, JsonFiles.read(answer, Wiring.class), network);
    } catch (IOException | RuntimeException failure) {
      network.kill();
      throw failure;
    }
  }

  /** Coordinators without a vote hold nothing that is needed, so they may differ. */
  private static boolean fits(Topology earlier, Topology topology) {
    return earlier.sites().equals(topology.sites())
        && earlier.voters().equals(topology.voters())
        && earlier.roster().shares() == topology.roster().shares()
        && earlier.beatMs() == topology.beatMs();
  }

  private Manifest configure(Topology topology, Wiring wiring, Daemon network) throws IOException {
    Deployment deployment = folder.create(spec.rules(), spec.plan(), topology, wiring.addresses());
    return new Manifest(
        deployment.tokens().main(),
        wire(folder, deployment, wiring),
        network.pid(),
        wiring.controlUrl());
  }

  /** Writes each node's detours, and returns the nodes, with no processes. */
  static List<LocalNode> wire(DeploymentFolder folder, Deployment deployment, Wiring wiring)
      throws IOException {
    Topology topology = deployment.topology();
    List<Group> groups = new ArrayList<>(topology.sites());
    groups.addAll(topology.teams());
    List<LocalNode> nodes = new ArrayList<>();
    for (Group group : groups) {
      boolean site = topology.sites().contains(group);
      for (String name : group.members()) {
        Endpoints own = deployment.endpointsOf(name);
        Map<String, Endpoints> detours =
            new LinkedHashMap<>(Objects.requireNonNull(wiring.detours().get(group.name())));
        detours.keySet().retainAll(deployment.addresses().keySet());
        folder.reroute(name, own, detours);
        nodes.add(
            new LocalNode(
                name,
                site ? "site" : "coordinator",
                site ? group.name() : null,
                group.name(),
                "http://" + own.http(),
                0,
                Files.createDirectories(folder.data(name)).toString()));
      }
    }
    return nodes;
  }
}

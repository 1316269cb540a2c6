package dev.insitu.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.Daemon;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Real processes on the data that {@code tools/make-golden-folder} has packed. To them it is as if
 * they had been stopped a moment ago, on these very disks. The site s1 is still cut off.
 */
final class GoldenCluster implements AutoCloseable {
  private static final int SITES = 2;
  private static final int ROUND_TRIP_MS = 2;
  private static final long DOWNTIME_MS = 5_000;
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private final DeploymentFolder folder;
  private final Path archive;
  private final LocalCluster cluster;
  private final Map<String, Daemon> running = new HashMap<>();
  private final long clockErrorMs;

  GoldenCluster(FeatureLevel level, Path root) throws IOException {
    this(Integer.toString(level.number()), root);
  }

  /** A format's later folders are named as in {@code 15-2}. */
  GoldenCluster(String name, Path root) throws IOException {
    archive = root.resolve("archive");
    Path zip = Path.of("src/test/golden/format-%s.zip".formatted(name));
    if (Files.notExists(zip)) {
      throw new NoSuchFileException(
          zip.toString(),
          null,
          "this level has no golden folder yet: run tools/make-golden-folder");
    }
    unpack(zip, archive);
    JsonNode stopped = Output.JSON.readTree(archive.resolve("cluster.json").toFile());
    folder = new DeploymentFolder(root.resolve("cluster"));
    ClusterSpec spec =
        new ClusterSpec(
            SITES,
            archive.resolve("rules.sql"),
            Plan.ADAPTIVE,
            ClusterSpec.DEFAULT_COORDINATORS,
            Topology.DEFAULT_BEAT_MS,
            ROUND_TRIP_MS,
            ClusterSpec.DEFAULT_SITE_MEGABITS);
    cluster = LocalCluster.prepare(folder.root(), spec, System.err::println);
    clockErrorMs = stopped.get("stoppedMs").asLong() + DOWNTIME_MS - System.currentTimeMillis();
  }

  void startAll() throws IOException {
    ObjectNode deployment = (ObjectNode) Output.JSON.readTree(folder.deploymentFile().toFile());
    deployment.set("shardSecret", read("cluster.json").get(0).get("shardSecret"));
    Files.writeString(folder.deploymentFile(), deployment.toString());
    cluster.cut("s1");
    for (LocalNode node : cluster.nodes()) {
      Files.delete(folder.data(node.name()));
      Files.move(new DeploymentFolder(archive).data(node.name()), folder.data(node.name()));
      markAsOriginal(node);
      start(node.name());
    }
  }

  void start(String node) throws IOException {
    running.put(
        node,
        Daemon.start(
            folder.nodeFolder(node).resolve("node.log"),
            List.of(
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2",
                "-Xmx512m"),
            Insitu.class.getName(),
            "node",
            "--config=" + folder.nodeFile(node),
            "--clock-error=" + clockErrorMs));
  }

  void kill(String node) throws IOException {
    running.remove(node).kill();
  }

  void heal() throws IOException {
    cluster.heal("s1");
  }

  /** The values in one of the archive's files. */
  List<JsonNode> read(String file) throws IOException {
    return Output.JSON
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(Files.readString(archive.resolve(file)))
        .readAll();
  }

  Caller caller(String node) throws IOException {
    return new Caller(cluster.token(), List.of(url(node)));
  }

  String url(String node) throws IOException {
    return cluster.node(node).url();
  }

  Run run(Object... arguments) {
    return new TestCluster(folder.root(), cluster).attempt(arguments);
  }

  /** What the nodes' data folders are marked with, each format once. */
  Set<Integer> formats() throws IOException {
    Set<Integer> formats = new HashSet<>();
    for (LocalNode node : cluster.nodes()) {
      formats.add(
          Integer.parseInt(Files.readString(folder.data(node.name()).resolve("format")).strip()));
    }
    return formats;
  }

  @Override
  public void close() throws IOException {
    for (Daemon node : running.values()) {
      node.kill();
    }
    cluster.down();
  }

  /** A node would otherwise see that its disk is a copy, and record a loss or refuse to vote. */
  private void markAsOriginal(LocalNode node) throws IOException {
    Path log = folder.data(node.name()).resolve("log/raft");
    Path origin = log.resolve("origin");
    String boot = Files.exists(BOOT_ID) ? Files.readString(BOOT_ID) : "";
    String volume =
        node.site() == null ? boot + "device " + Files.getAttribute(origin, "unix:dev") : "";
    Files.writeString(log.resolve("intact"), Files.getAttribute(origin, "unix:ctime") + volume);
  }

  private static void unpack(Path zip, Path into) throws IOException {
    try (ZipFile packed = new ZipFile(zip.toFile())) {
      for (ZipEntry entry : packed.stream().filter(it -> !it.isDirectory()).toList()) {
        Path file = into.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(packed.getInputStream(entry), file);
      }
    }
  }
}

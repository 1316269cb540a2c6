package dev.insitu.cli.operations;

import dev.insitu.host.config.ConfigException;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.RuleException;
import dev.insitu.server.Node;
import dev.insitu.server.Redactor;
import dev.insitu.server.coordinator.UrgentThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one member of a site, or one coordinator.")
public final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's own file, as 'deploy' writes it.")
  private Path file;

  // Lets a test give each node on one machine a wall clock of its own. It is off because it makes
  // the clock wrong, so turn it on only in tests. The gain was not measured. See
  // journal/cluster-time.md for what wrong clocks do.
  @Option(
      names = "--clock-error",
      paramLabel = "MS",
      description = "For tests: read the machine's clock so far ahead.")
  private long clockErrorMs;

  /** A node survives being killed at any moment, so a signal only lets it hand its work over. */
  @Override
  public Integer call() throws IOException {
    drawHashSecret();
    NodeConfig config = NodeConfig.read(file);
    Shards.useSecret(config.shardSecret());
    System.setErr(Redactor.around(System.err, config.secrets()));
    Node node = start(config);
    UrgentThreads.keepAhead(config);
    Runtime.getRuntime().addShutdownHook(new Thread(node::leave, "leave"));
    node.end().join();
    return 0;
  }

  private static void drawHashSecret() {
    SecureRandom random = new SecureRandom();
    if (!KeyedHash.useSecret(random.nextLong(), random.nextLong())) {
      System.err.println("This process has done other work, so its hash tables have no secret");
    }
  }

  private Node start(NodeConfig config) throws IOException {
    try {
      return Node.start(config, Clock.offset(Clock.systemUTC(), Duration.ofMillis(clockErrorMs)));
    } catch (RuleException mistake) {
      throw new ConfigException(config.rules(), mistake);
    }
  }
}

package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.config.Address;
import dev.insitu.host.config.AddressBook;
import dev.insitu.host.config.Authority;
import dev.insitu.host.config.Connections;
import dev.insitu.host.config.Endpoints;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.host.config.PortBlocks;
import dev.insitu.host.config.RetentionSettings;
import dev.insitu.host.config.TlsFiles;
import dev.insitu.host.config.Tokens;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.cluster.Topology.Group;
import dev.insitu.protocol.message.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The links of a few nodes, over loopback. */
final class TestLinks implements AutoCloseable {
  static final Topology TOPOLOGY =
      new Topology(
          List.of(new Group("s0", List.of("s0a", "s0b")), new Group("s1", List.of("s1a"))),
          List.of(new Group("west", List.of("c0"))),
          Topology.DEFAULT_BEAT_MS);

  private static final Endpoints NOWHERE = Endpoints.startingAt("127.0.0.1", 1);

  record Received(String from, Message message) {}

  record End(Links links, BlockingQueue<Received> received) {
    Received next() throws InterruptedException {
      Received next = received.poll(30, TimeUnit.SECONDS);
      assertThat(next).as("the next message").isNotNull();
      return next;
    }
  }

  final Map<String, Endpoints> addresses = new ConcurrentHashMap<>();
  final Map<String, Instant> certifiedFrom = new ConcurrentHashMap<>();
  ShardSecret shardSecret = ShardSecret.NONE;
  Topology topology = TOPOLOGY;
  private final Path folder;
  private final Authority authority;
  private final List<Links> made = new ArrayList<>();

  TestLinks(Path folder) throws IOException {
    this.folder = folder;
    authority = new Authority(folder.resolve("authority.pem"));
  }

  TlsFiles certificateOf(String name) throws IOException {
    return authority.issue(name, folder);
  }

  End open(String name) throws IOException {
    return open(name, certificateOf(name), Runnable::run);
  }

  End open(String name, TlsFiles tls, Executor executor) throws IOException {
    End end = make(name, tls, executor);
    end.links().open();
    return end;
  }

  /** Makes a node's links, at a new address each time. */
  End make(String name, TlsFiles tls, Executor executor) throws IOException {
    Address link = PortBlocks.next();
    Endpoints own = new Endpoints(link, link, link);
    addresses.put(name, own);
    NodeConfig config =
        new NodeConfig(
            name,
            folder,
            folder,
            Plan.ADAPTIVE,
            Tokens.of("token"),
            Optional.empty(),
            tls,
            own,
            topology,
            new Book(),
            Connections.NONE,
            RetentionSettings.DEFAULT,
            shardSecret);
    BlockingQueue<Received> received = new LinkedBlockingQueue<>();
    made.add(
        new Links(
            config,
            executor,
            (from, what) -> received.add(new Received(from, what)),
            (from, what) ->
                what instanceof Message.Heartbeat && received.add(new Received(from, what))));
    return new End(made.get(made.size() - 1), received);
  }

  static void await(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left to wait").isPositive();
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Override
  public void close() {
    made.forEach(Links::close);
  }

  private final class Book implements AddressBook {
    @Override
    public Endpoints of(String node) {
      return addresses.getOrDefault(node, NOWHERE);
    }

    @Override
    public Instant certifiedFrom(String node) {
      return certifiedFrom.getOrDefault(node, Instant.MIN);
    }
  }
}

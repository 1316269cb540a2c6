package dev.insitu.server.site;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.api.routes.SiteApi;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.site.Site;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.EventPage;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The site of a {@link JitWarmup}. It filters by the first rules and encodes its reports, but its
 * log is a queue, nobody hears it, and its time passes only with each batch.
 */
final class WarmupSite implements SiteApi, Network {
  private static final long BATCH_MS = 50;

  private final NodeConfig config;
  private final Script script;
  private final Queue<byte[]> log = new ArrayDeque<>();
  private final PrometheusRegistry metrics = new PrometheusRegistry();
  private final LinkEncoder encoder;
  private final Site site;
  private long index;
  private long nowMs = 1_000_000_000_000L;

  WarmupSite(NodeConfig config, Script script) {
    this.config = config;
    this.script = script;
    encoder = new LinkEncoder(config.topology().beatMs());
    site =
        new Site(config.name(), config.topology(), this, entry -> completedFuture(log.add(entry)));
    site.onLeadership(true);
    passTime();
    String coordinator = config.topology().coordinators().get(0);
    site.receive(coordinator, catalog());
    site.receive(
        coordinator,
        new Message.Subscribe(Message.Subscribe.Action.TRY, 0, Message.Subscribe.LATEST));
  }

  private Message.Catalog catalog() {
    List<LaneSpec> lanes = new ArrayList<>();
    for (List<Rule> group : Lane.group(script.rules())) {
      lanes.add(LaneSpec.of(lanes.size(), config.plan(), group));
    }
    return new Message.Catalog(1, nowMs, script.catalogStreams(), lanes);
  }

  private void passTime() {
    nowMs += BATCH_MS;
    site.poll(nowMs);
    while (!log.isEmpty()) {
      site.apply(index++, log.remove());
    }
  }

  @Override
  public CompletableFuture<Receipt> save(Batch batch, String source) {
    passTime();
    byte[] entry = site.entryFor(List.of(BatchCodec.encode(batch)), nowMs);
    return completedFuture(BatchCodec.receipts(site.apply(index++, entry)).get(0));
  }

  @Override
  public CompletableFuture<Optional<Receipt>> receiptFor(Batch.Identity identity) {
    return completedFuture(site.receiptFor(identity));
  }

  @Override
  public CompletableFuture<EventPage> read(String stream, long fromSeq, int limit) {
    return completedFuture(site.read(stream, fromSeq, limit));
  }

  @Override
  public String site() {
    return config.group().name();
  }

  @Override
  public List<Schema> streams() {
    return script.streams();
  }

  @Override
  public Optional<String> hindrance() {
    return Optional.empty();
  }

  @Override
  public long monotonicMs() {
    return nowMs;
  }

  @Override
  public long clusterMs(long monotonicMs) {
    return monotonicMs;
  }

  @Override
  public PrometheusRegistry metrics() {
    return metrics;
  }

  @Override
  public void send(String node, Message message) {
    encoder.encode(message);
  }

  @Override
  public boolean isCongested(String node) {
    return false;
  }
}

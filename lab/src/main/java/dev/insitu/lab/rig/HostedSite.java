package dev.insitu.lab.rig;

import dev.insitu.host.clock.MachineClocks;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.protocol.catalog.SharedRules;
import dev.insitu.protocol.clock.ClusterClock;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.TokenSync;
import dev.insitu.rules.Event;
import dev.insitu.server.alertlog.WitnessFile;
import dev.insitu.server.site.BacktestWorker;
import dev.insitu.server.site.LateMoves;
import dev.insitu.server.site.ScratchPages;
import dev.insitu.site.Site;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.lookup.LookupServer;
import dev.insitu.transport.Links;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * A site of one member, with a real core, clock and links. Its log is not replicated or stored: an
 * entry is applied in the thread's next turn. Other sites share that thread. It sends the console
 * no figures, since working those out for 400 sites would take a core. The sites of a process share
 * their compiled rules.
 */
final class HostedSite implements Network {
  private static final long NEWEST_PAGES_BYTES = 2 << 20;
  private static final long INDEX_BYTES = 32 << 20;

  private static final Executor BACKTEST_THREAD = BacktestWorker.newThread();
  private static final SharedRules RULES = new SharedRules();

  private final NodeConfig config;
  private final Executor thread;
  private final MachineClocks machine;
  private final Supplier<SiteNews> news;
  private final Links links;
  private final ClusterClock clock;
  private final WitnessFile witness;
  private final Site site;
  private final LookupServer lookups = new LookupServer(System::nanoTime);
  private final BacktestWorker backtests;
  private Map<String, Long> payloadBytes = Map.of();
  private long index;
  private long behindMs;
  private boolean leading = true;
  private boolean ready;

  HostedSite(NodeConfig config, Executor thread, MachineClocks machine, Supplier<SiteNews> news)
      throws IOException {
    this.config = config;
    this.thread = thread;
    this.machine = machine;
    this.news = news;
    links = new Links(config, thread, this::receive, this::answerProbe);
    clock =
        new ClusterClock(config.name(), config.topology(), links, machine.read(), Optional.empty());
    witness = new WitnessFile(config.data().resolve("witness"));
    ScratchPages pages = new ScratchPages(config.data().resolve("scratch"), NEWEST_PAGES_BYTES);
    site =
        new Site(
            config.name(),
            config.topology(),
            pages,
            this,
            LateMoves.of(this::append, thread, () -> behindMs));
    site.share(RULES);
    site.limitIndexes(INDEX_BYTES);
    site.onLeadership(true);
    backtests =
        new BacktestWorker(
            site, thread, () -> CompletableFuture.completedFuture(true), BACKTEST_THREAD, links);
    links.open();
  }

  String name() {
    return config.group().name();
  }

  void poll() {
    long monotonicMs = machine.monotonicMs();
    backtests.poll();
    clock.poll(monotonicMs);
    clock.compare(monotonicMs);
    if (clock.isSet()) {
      site.poll(clock, monotonicMs);
    }
    if (!ready && site.isReady() && site.catalog().version() > 0 && !site.awaitsRollbackCheck()) {
      ready = true;
      news.get().count(SiteNews.Count.READY_SITES, 1);
    }
  }

  void tellPayloads() {
    Map<String, Long> earlier = payloadBytes;
    payloadBytes = links.distant().byKind().totals("");
    news.get().countPayloads(earlier, payloadBytes);
  }

  /** A site without a leader stands for one that holds an election. */
  void setLeading(boolean leads) {
    if (leads != leading) {
      leading = leads;
      site.onLeadership(leads);
    }
  }

  void setBehindMs(long ms) {
    behindMs = ms;
  }

  /** Gives no receipt if the calls must be offered again. */
  Optional<Receipt.Saved> save(List<Event> calls, String source) {
    if (!leading) {
      return Optional.empty();
    }
    Batch batch = new Batch(Traffic.CALLS, null, 0, calls);
    byte[] encoded = BatchCodec.encode(batch);
    AdmissionControl.Verdict verdict =
        site.admission().admit(source, site.estimate(batch, encoded.length).load());
    if (verdict != AdmissionControl.Verdict.ADMITTED) {
      news.get().count(SiteNews.Count.REFUSED_BATCHES, 1);
      return Optional.empty();
    }
    byte[] entry = site.entryFor(List.of(encoded), clock.notAhead(machine.monotonicMs()));
    return BatchCodec.receipts(site.apply(++index, entry)).get(0) instanceof Receipt.Saved saved
        ? Optional.of(saved)
        : Optional.empty();
  }

  private CompletableFuture<?> append(byte[] entry) {
    CompletableFuture<byte[]> applied = new CompletableFuture<>();
    thread.execute(() -> applied.complete(site.apply(++index, entry)));
    return applied;
  }

  /** Any thread may call this. */
  void tellIfOverdue() {
    site.tellIfOverdue(clock.notAhead(machine.monotonicMs()), links);
  }

  /** Runs on the links' thread. */
  private boolean answerProbe(String from, Message message) {
    if (message instanceof Message.Probe) {
      site.answerProbe(from, clock.notAhead(machine.monotonicMs()), links);
    }
    return message instanceof Message.Probe;
  }

  private void receive(String from, Message message) {
    if (message instanceof Message.Requests requests) {
      news.get().count(SiteNews.Count.REQUESTS, requests.requests().size());
    }
    if (message instanceof Message.KeepMark keep) {
      links.send(from, witness.receive(keep));
    } else if (message instanceof Message.Envelope envelope
        && envelope.body().hasEventQuestions()) {
      site.lookUp(lookups, envelope.body().getEventQuestions())
          .ifPresent(answers -> links.send(from, answers));
    } else if (message instanceof Message.Envelope envelope
        && envelope.body().hasBacktestQuestion()) {
      backtests.receive(from, envelope.body().getBacktestQuestion());
    } else if (message instanceof Message.Envelope envelope && envelope.body().hasTokenSync()) {
      // Coordinators offer their tokens every second until a member says that it has the same.
      TokenSync.Builder same =
          envelope.body().getTokenSync().toBuilder().clearFacts().setAnswer(true);
      links.send(
          from, new Message.Envelope(envelope.body().toBuilder().setTokenSync(same).build()));
    } else if (!clock.receive(from, message, machine.monotonicMs())) {
      site.receive(from, message);
    }
  }

  @Override
  public void send(String node, Message message) {
    if (message instanceof Message.Reports reports) {
      count(reports);
    } else if (message instanceof Message.Restatements restated) {
      news.get().count(SiteNews.Count.RESTATED, restated.statements().size());
    }
    links.send(node, message);
  }

  private void count(Message.Reports reports) {
    List<Statement> said = reports.statements();
    news.get()
        .count(
            SiteNews.Count.CLAIMS, said.stream().filter(Statement.Claim.class::isInstance).count());
    news.get()
        .count(
            SiteNews.Count.PUSHES, said.stream().filter(Statement.Push.class::isInstance).count());
  }

  @Override
  public boolean isCongested(String node) {
    return links.isCongested(node);
  }
}

package dev.insitu.server.connect;

import dev.insitu.alertlog.change.ConnectorRows;
import dev.insitu.connectors.Connector;
import dev.insitu.host.config.KafkaSettings;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ConnectorDeposit;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.protocol.proto.SiteConnectors;
import dev.insitu.protocol.proto.StoredConnector;
import dev.insitu.server.runtime.CoreThread;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * A member's copy of its site's connectors. It lies in the data folder, so that any member can run
 * them while the site is cut off. The member compares it with a gateway's after each start, and
 * otherwise only when a gateway asks. A member may miss a change and return during a cut, so from
 * level 16 on the members also compare theirs, after each start and each change. It has a thread of
 * its own.
 */
public final class SiteSources implements AutoCloseable {
  private static final long POLL_MS = 500;
  private static final long ASK_AGAIN_MS = 5_000;

  private final NodeRuntime runtime;
  private final Supplier<FeatureLevel> level;
  private final NodeConnectors connectors;
  private final CoreThread thread;
  private final CheckedFile<SiteConnectors> file;
  private final DepositKeeper deposits;
  private List<StoredConnector> rows;
  private List<StoredConnector> saved;
  private boolean isAnswered;
  private long askMs = Long.MIN_VALUE;
  private int asked;

  /** The other members that are known to have all of these rows, or later ones. */
  private final Set<String> agreeing = new HashSet<>();

  private long compareMs = Long.MIN_VALUE;

  public SiteSources(
      NodeRuntime runtime,
      Supplier<FeatureLevel> level,
      BiFunction<KafkaSettings, IntSupplier, Connector> maker) {
    this.runtime = runtime;
    this.level = level;
    connectors =
        new NodeConnectors(
            runtime, (settings, row) -> maker.apply(settings.kafka().orElseThrow(), this::count));
    thread = runtime.newThread("connectors");
    file = new CheckedFile<>(runtime.config().data(), "connectors", SiteConnectors.parser());
    deposits = new DepositKeeper(runtime.config().data());
    rows = file.read().map(SiteConnectors::getConnectorsList).orElse(List.of());
    saved = rows;
  }

  private int count() {
    return connectors.running().size();
  }

  public void start() {
    thread.repeat(POLL_MS, this::poll);
  }

  private void poll() {
    if (!runtime.clock().isSet()) {
      return;
    }
    connectors.follow(rows);
    save();
    if (!isAnswered && level.get().allows(FeatureLevel.V15) && runtime.monotonicMs() >= askMs) {
      askMs = runtime.monotonicMs() + ASK_AGAIN_MS;
      List<String> gateways = new ArrayList<>(runtime.topology().peersOf(runtime.config().name()));
      gateways.retainAll(runtime.topology().coordinators());
      if (!gateways.isEmpty()) {
        send(gateways.get(asked++ % gateways.size()), false);
      }
    }
    if (level.get().allows(FeatureLevel.V16) && runtime.monotonicMs() >= compareMs) {
      compareMs = runtime.monotonicMs() + ASK_AGAIN_MS;
      site().members().stream()
          .filter(member -> !member.equals(runtime.config().name()) && !agreeing.contains(member))
          .forEach(member -> runtime.links().send(member, messageOf(rows, false)));
    }
  }

  private Topology.Group site() {
    List<Topology.Group> sites = runtime.topology().sites();
    return sites.get(Topology.indexOf(sites, runtime.config().name()));
  }

  private void setRows(List<StoredConnector> later) {
    if (!later.equals(rows)) {
      rows = later;
      agreeing.clear();
    }
  }

  private void compareWith(String member, SiteConnectors message) {
    long latestMs = runtime.nowMs() + Time.CLOCKS_DIFFER_MS;
    List<StoredConnector> theirs =
        SourceSender.soundRows(message, site().name(), latestMs, latestMs);
    setRows(
        ConnectorRows.merged(
            rows, rows.size() < SourceSender.MOST_ROWS_OF_A_SITE ? theirs : List.of()));
    if (Set.copyOf(theirs).containsAll(ConnectorRows.merged(theirs, rows))) {
      agreeing.add(member);
    } else {
      agreeing.remove(member);
    }
    poll();
    if (!message.getAnswer() && saved.equals(rows)) {
      runtime.links().send(member, messageOf(rows, true));
    }
  }

  /** Any thread may call it. */
  public void receive(String from, SiteConnectors theirs) {
    if (!runtime.clock().isSet()) {
      return;
    } else if (site().members().contains(from)) {
      thread.execute(() -> compareWith(from, theirs));
    } else if (runtime.topology().coordinators().contains(from)) {
      thread.execute(
          () -> {
            // The coordinators have seen to it that their rows don't clash.
            setRows(ConnectorRows.merged(theirs.getConnectorsList(), rows));
            isAnswered |= theirs.getAnswer();
            poll();
            if (!theirs.getAnswer() && saved.equals(rows)) {
              send(from, true);
            }
          });
    }
  }

  /** Any thread may call it. */
  public void receive(String from, ConnectorDeposit deposit) {
    if (runtime.topology().coordinators().contains(from)) {
      thread.execute(
          () ->
              runtime
                  .links()
                  .send(from, Depositor.messageOf(deposits.exchange(from, deposit.getSealed()))));
    }
  }

  private void send(String coordinator, boolean isAnswer) {
    runtime
        .links()
        .send(coordinator, messageOf(ConnectorRows.merged(rows, connectors.offers()), isAnswer));
  }

  static Message messageOf(List<StoredConnector> rows, boolean isAnswer) {
    SiteConnectors.Builder all =
        SiteConnectors.newBuilder().addAllConnectors(rows).setAnswer(isAnswer);
    return new Message.Envelope(MessageBody.newBuilder().setSiteConnectors(all).build());
  }

  public Optional<String> warning() {
    return connectors.warning();
  }

  private void save() {
    if (!saved.equals(rows)
        && file.write(SiteConnectors.newBuilder().addAllConnectors(rows).build())) {
      saved = rows;
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}

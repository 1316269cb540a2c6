package dev.insitu.lab;

import dev.insitu.alertlog.LostEvents;
import dev.insitu.analysis.backtest.Backtest;
import dev.insitu.analysis.backtest.BacktestReport;
import dev.insitu.analysis.backtest.BacktestSpec;
import dev.insitu.analysis.backtest.ListedAlerts;
import dev.insitu.analysis.backtest.TableMemory;
import dev.insitu.analysis.backtest.TaskCourier;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.BacktestResult;
import dev.insitu.protocol.proto.BacktestTask;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.protocol.proto.ListEdits;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.site.backtest.BacktestServer;
import dev.insitu.site.backtest.SiteAccess;
import dev.insitu.site.log.Entry;
import dev.insitu.site.log.EntryCodec;
import dev.insitu.site.log.SiteState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Each coordinator has a courier, and c0 asks. */
final class BacktestedSites extends AskedSites {
  LostEvents lostEvents = LostEvents.NONE;

  static final long START_MS = 100_000_000;
  private static final long STEP_MS = 25;

  record Outcome(BacktestReport report, List<Command.Alert> alerts) {}

  final List<Event> saved = new ArrayList<>();
  double lostShare;
  long siteMemoryBytes = 32 << 20;
  long memoryBytes = 32 << 20;
  TableMemory tables = TableMemory.UNLIMITED;
  int mostTasks = Integer.MAX_VALUE;
  Runnable onEachStep = () -> {};
  int tasks;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Schema> streams;
  private final Map<String, TaskCourier> couriers = new HashMap<>();
  private final Map<String, BacktestServer> servers = new HashMap<>();

  BacktestedSites(
      int count, List<Schema> streams, Map<String, Set<String>> lists, LaneSpec... lanes) {
    super(count, List.of("c0", "c1"), List.of("c2"), START_MS, STEP_MS);
    this.streams = streams;
    for (String name : topology.coordinators()) {
      couriers.put(name, new TaskCourier(name, () -> topology, networkOf(name), 0));
    }
    CatalogExtras extras =
        CatalogExtras.newBuilder()
            .setLevel(9)
            .addAllFilledLists(new TreeSet<>(lists.keySet()))
            .build();
    begin(new Message.Catalog(1, 0, streams, List.of(lanes)).with(extras));
    lists.forEach(this::fill);
  }

  private void fill(String list, Set<String> entries) {
    ListVersion version = ListVersion.newBuilder().setNumber(1).build();
    Iterator<Change> changes =
        entries.stream().map(it -> Change.of(it, true)).sorted(Change.ORDER).iterator();
    ListPiece.Builder piece =
        ListPiece.newBuilder()
            .setRun(ListRun.newBuilder().setId(1).setChanges(entries.size()).setFloor(version))
            .setChanges(ChangeWriter.piece(changes, Integer.MAX_VALUE))
            .setLast(true);
    ListEdits.Builder end =
        ListEdits.newBuilder().setRun(1).setFrom(version).setTo(version).setComplete(true);
    for (ListUpdate.Builder update :
        List.of(ListUpdate.newBuilder().setPiece(piece), ListUpdate.newBuilder().setEdits(end))) {
      byte[] entry = EntryCodec.encode(new Entry.OfList(update.setList(list).build()));
      applyAtAll(entry);
    }
  }

  /** Saves each event at its site, now. */
  void save(Schema stream, List<Event> events) {
    saved.addAll(events);
    events.stream()
        .collect(Collectors.groupingBy(Event::site))
        .forEach((name, own) -> saveAt(Integer.parseInt(name.substring(1)), stream, own));
  }

  Outcome backtest(String text, long sinceMs, long untilMs) {
    pass(500);
    tasks = 0;
    BacktestSpec spec =
        new BacktestSpec(
            Script.parseRule(text, streams), sinceMs, untilMs, nowMs, lostEvents, Map.of());
    ListedAlerts alerts = new ListedAlerts();
    List<BacktestReport> reports = new ArrayList<>();
    new Backtest(
            spec,
            topology.siteList().names(),
            this::ask,
            random.nextLong(),
            memoryBytes,
            tables,
            () -> false,
            alerts,
            reports::add)
        .run();
    return new Outcome(
        reports.get(reports.size() - 1),
        IntStream.range(0, alerts.size()).mapToObj(alerts::get).toList());
  }

  private Map<String, BacktestResult> ask(
      BacktestTask task, List<String> asked, DoubleConsumer progress) {
    if (++tasks > mostTasks) {
      throw new CancellationException();
    }
    CompletableFuture<Map<String, BacktestResult>> results = new CompletableFuture<>();
    couriers.get("c0").send(task, asked, results, progress);
    while (!results.isDone()) {
      pass(STEP_MS);
      onEachStep.run();
    }
    return results.join();
  }

  @Override
  void poll() {
    servers.values().forEach(BacktestServer::poll);
    couriers.get("c0").poll(Set::of, nowMs);
  }

  @Override
  void deliver(String from, String to, Message.Envelope message) {
    if (random.nextDouble() < lostShare) {
      return;
    } else if (couriers.containsKey(to)) {
      couriers.get(to).receive(from, message, nowMs);
      return;
    }
    servers
        .computeIfAbsent(to, this::serverOf)
        .answer(message.body().getBacktestQuestion(), false)
        .ifPresent(answer -> networkOf(to).send(from, answer));
  }

  @Override
  long tripMs(String from, String to) {
    return random.nextInt(10, 75);
  }

  private BacktestServer serverOf(String member) {
    SiteAccess access =
        new SiteAccess() {
          @Override
          public void catchUp() {}

          @Override
          public <T> Optional<T> ask(Function<SiteState, Optional<T>> question) {
            return siteOf(member).inspect(question);
          }
        };
    return new BacktestServer(
        new BacktestServer.Host(access, Runnable::run, this::jitteryNanos, siteMemoryBytes),
        failure -> {
          throw failure;
        });
  }

  /** It cuts slices short at random places. */
  private long jitteryNanos() {
    return nowMs * 1_000_000 + random.nextInt(1_500_000);
  }
}

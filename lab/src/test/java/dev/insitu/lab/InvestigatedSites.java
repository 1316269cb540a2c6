package dev.insitu.lab;

import dev.insitu.coordinator.investigation.EventSearch;
import dev.insitu.coordinator.investigation.Findings;
import dev.insitu.coordinator.investigation.Investigator;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.Selection;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.Site;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.lookup.LookupServer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Sites whose three members share one core, and two locations' investigators, of which c0 asks. */
final class InvestigatedSites {
  private static final long STEP_MS = 5;
  private static final long FAR_MS = 75;

  private record Delivery(long atMs, String from, String to, Message.Envelope message) {}

  final Set<String> dead = new HashSet<>();
  final Set<String> away = new HashSet<>();
  long nowMs = 1_000_000;
  long answerBytes;
  int messagesToDead;

  private final Script script;
  private final Topology topology;
  private final List<Site> sites = new ArrayList<>();
  private final List<FoundEvent> saved = new ArrayList<>();
  private final Map<String, Investigator> investigators = new HashMap<>();
  private final Map<String, LookupServer> servers = new HashMap<>();
  private final Queue<Runnable> commits = new ArrayDeque<>();
  private final Queue<Delivery> inFlight =
      new PriorityQueue<>(Comparator.comparingLong(Delivery::atMs));
  private long index;

  InvestigatedSites(int count, String rule) {
    script = Script.parse("CREATE STREAM calls (caller TEXT, duration INT);" + rule);
    topology =
        new Topology(
            IntStream.range(0, count)
                .mapToObj(i -> "s" + i)
                .map(name -> new Topology.Group(name, List.of(name + "a", name + "b", name + "c")))
                .toList(),
            List.of(
                new Topology.Group("west", List.of("c0", "c1", "c2")),
                new Topology.Group("east", List.of("c3"))),
            500);
    for (String name : topology.coordinators()) {
      investigators.put(name, new Investigator(name, () -> topology, networkOf(name), 0));
    }
    topology.sites().forEach(group -> start(group.members().get(0)));
    pass(100);
    List<LaneSpec> lanes =
        List.of(
            LaneSpec.of(0, Plan.ADAPTIVE, script.rules())
                .keeping(
                    Selection.isNeededBy(script.rules().get(0))
                        ? new LaneSpec.Keep(rule, Time.MIN_TIME)
                        : null));
    sites.forEach(site -> site.receive("c0", new Message.Catalog(1, 0, script.streams(), lanes)));
    pass(1_000);
  }

  private void start(String member) {
    int position = sites.size();
    Site site =
        new Site(
            member,
            topology,
            Network.NOWHERE,
            entry -> {
              commits.add(() -> sites.get(position).apply(++index, entry));
              return new CompletableFuture<>();
            });
    sites.add(site);
    site.onLeadership(true);
  }

  void save(int position, List<Event> calls) {
    Site site = sites.get(position);
    byte[] batch = BatchCodec.encode(new Batch(script.streams().get(0), null, 0, calls));
    Receipt.Saved receipt =
        (Receipt.Saved)
            BatchCodec.receipts(site.apply(++index, site.entryFor(List.of(batch), nowMs))).get(0);
    for (int i = 0; i < calls.size(); i++) {
      Event call = new Event(calls.get(i).time(), "s" + position, calls.get(i).values());
      saved.add(new FoundEvent(receipt.firstSeq() + i, receipt.savedAtMs(), call));
    }
  }

  List<FoundEvent> saved(String caller, long sinceMs, long untilMs) {
    return saved.stream()
        .filter(it -> it.event().values().get(0).equals(new Value.Text(caller)))
        .filter(it -> it.event().time() >= sinceMs && it.event().time() <= untilMs)
        .toList();
  }

  CompletableFuture<Findings> ask(EventSearch search) {
    return investigators.get("c0").ask(search, nowMs).orElseThrow();
  }

  Findings find(EventSearch search) {
    CompletableFuture<Findings> findings = ask(search);
    while (!findings.isDone()) {
      pass(STEP_MS);
    }
    return findings.join();
  }

  void pass(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; ) {
      nowMs += STEP_MS;
      sites.forEach(site -> site.poll(nowMs));
      while (!commits.isEmpty()) {
        commits.remove().run();
      }
      while (!inFlight.isEmpty() && inFlight.element().atMs() <= nowMs) {
        deliver(inFlight.remove());
      }
      investigators.get("c0").poll(() -> away, nowMs);
    }
  }

  private void deliver(Delivery delivery) {
    String to = delivery.to();
    if (dead.contains(to)) {
      messagesToDead++;
      return;
    } else if (investigators.containsKey(to)) {
      investigators.get(to).receive(delivery.from(), delivery.message(), nowMs);
      return;
    }
    LookupServer server =
        servers.computeIfAbsent(to, unused -> new LookupServer(() -> nowMs * 1_000_000));
    Message.Envelope answers =
        sites
            .get(Topology.indexOf(topology.sites(), to))
            .lookUp(server, delivery.message().body().getEventQuestions())
            .orElseThrow();
    answerBytes += answers.body().getEventAnswers().getSerializedSize();
    networkOf(to).send(delivery.from(), answers);
  }

  private Network networkOf(String from) {
    return new Network() {
      @Override
      public void send(String to, Message message) {
        List<String> west = topology.teams().get(0).members();
        long tripMs = west.contains(from) && west.contains(to) ? 0 : FAR_MS;
        inFlight.add(new Delivery(nowMs + tripMs, from, to, (Message.Envelope) message));
      }

      @Override
      public boolean isCongested(String node) {
        return false;
      }
    };
  }
}

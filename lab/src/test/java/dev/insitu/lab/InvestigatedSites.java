package dev.insitu.lab;

import dev.insitu.analysis.investigation.EventSearch;
import dev.insitu.analysis.investigation.Findings;
import dev.insitu.analysis.investigation.Investigator;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.Selection;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.lookup.LookupServer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Each coordinator has an investigator, and c0 asks. */
final class InvestigatedSites extends AskedSites {
  private static final long STEP_MS = 5;
  private static final long FAR_MS = 75;

  final Set<String> away = new HashSet<>();
  long answerBytes;
  final Lane firstLane;

  private final Script script;
  private final List<FoundEvent> saved = new ArrayList<>();
  private final Map<String, Investigator> investigators = new HashMap<>();
  private final Map<String, LookupServer> servers = new HashMap<>();

  InvestigatedSites(int count, String rule) {
    this(count, "caller TEXT, duration INT NULL", rule);
  }

  InvestigatedSites(int count, String columns, String rule) {
    super(count, List.of("c0", "c1", "c2"), List.of("c3"), 1_000_000, STEP_MS);
    script = Script.parse("CREATE STREAM calls (" + columns + ");" + rule);
    for (String name : topology.coordinators()) {
      investigators.put(name, new Investigator(name, () -> topology, networkOf(name), 0));
    }
    List<LaneSpec> lanes = new ArrayList<>();
    for (Rule own : script.rules()) {
      lanes.add(
          LaneSpec.of(lanes.size(), Plan.ADAPTIVE, List.of(own))
              .keeping(
                  Selection.isNeededBy(own) ? new LaneSpec.Keep(own.text(), Time.MIN_TIME) : null));
    }
    firstLane = new Lane(lanes.get(0), script.streams());
    begin(new Message.Catalog(1, 0, script.streams(), lanes));
  }

  void save(int position, List<Event> calls) {
    Receipt.Saved receipt = saveAt(position, script.streams().get(0), calls);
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

  @Override
  void poll() {
    investigators.get("c0").poll(() -> away, nowMs);
  }

  @Override
  void deliver(String from, String to, Message.Envelope message) {
    if (investigators.containsKey(to)) {
      investigators.get(to).receive(from, message, nowMs);
      return;
    }
    LookupServer server =
        servers.computeIfAbsent(to, unused -> new LookupServer(() -> nowMs * 1_000_000));
    Message.Envelope answers =
        siteOf(to).lookUp(server, message.body().getEventQuestions()).orElseThrow();
    answerBytes += answers.body().getEventAnswers().getSerializedSize();
    networkOf(to).send(from, answers);
  }

  @Override
  long tripMs(String from, String to) {
    List<String> west = topology.teams().get(0).members();
    return west.contains(from) && west.contains(to) ? 0 : FAR_MS;
  }
}

package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.alertlog.LostEvents;
import dev.insitu.analysis.investigation.EventCursor;
import dev.insitu.analysis.investigation.EventSearch;
import dev.insitu.analysis.investigation.Findings;
import dev.insitu.analysis.investigation.KeyStanding;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.ingest.Json;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Shadow;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.Cost;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Serves a key's events from all sites, with how it stands under each rule. */
final class InvestigationRoutes {
  private static final int MAX_PAGE = 10_000;
  private static final int PAGE_BYTES = 8 << 20;

  /** For all rules of one answer together, and for any one of them. */
  private static final long ALL_UNITS = 200 * WorkBudget.UNITS_PER_MILLISECOND;

  private static final long RULE_UNITS = 50 * WorkBudget.UNITS_PER_MILLISECOND;

  private final CoordinatorApi coordinator;
  private final KeyQuestionPacer pacer;
  private final Executor calculator =
      SideThreads.of("key-standing", 1, 64, "too many keys are being investigated");

  InvestigationRoutes(CoordinatorApi coordinator, KeyQuestionPacer pacer) {
    this.pacer = pacer;
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/keys", Route.Access.READ, this::keys),
        new Route("GET", "/v1/streams/{stream}/events", Route.Access.READ, this::events)
            .withQuery("column", "value", "since", "until", "after", "limit"));
  }

  private CompletableFuture<Reply> keys(Request request) {
    HealthRoutes.requireServing(coordinator);
    Map<String, Map<String, Set<String>>> byStream = new TreeMap<>();
    for (Lane lane : coordinator.lanes()) {
      inForce(lane, nowMs())
          .forEach(
              member ->
                  byStream
                      .computeIfAbsent(lane.stream().label(), unused -> new TreeMap<>())
                      .computeIfAbsent(lane.keyName(), unused -> new TreeSet<>())
                      .add(member.rule().name()));
    }
    return completedFuture(Reply.json(json -> writeKeys(json, byStream)));
  }

  private static void writeKeys(JsonGenerator json, Map<String, Map<String, Set<String>>> byStream)
      throws IOException {
    json.writeArrayFieldStart("keys");
    for (Map.Entry<String, Map<String, Set<String>>> stream : byStream.entrySet()) {
      for (Map.Entry<String, Set<String>> column : stream.getValue().entrySet()) {
        json.writeStartObject();
        json.writeStringField("stream", stream.getKey());
        json.writeStringField("column", column.getKey());
        Json.writeNames(json, "rules", List.copyOf(column.getValue()));
        json.writeEndObject();
      }
    }
    json.writeEndArray();
  }

  private CompletableFuture<Reply> events(Request request) {
    String stream =
        Stream.of(request.arguments().get(0).split(",", -1))
            .sorted()
            .collect(Collectors.joining(","));
    if (request.parameter("column").isEmpty() || request.parameter("value").isEmpty()) {
      throw Problem.badRequest(
          "give column and value, as in ?column=caller&value=V; only a site lists all its events");
    }
    String column = request.parameter("column").orElseThrow();
    HealthRoutes.requireServing(coordinator);
    return pacer.ask(
        request,
        stream + column + request.parameter("value").orElseThrow(),
        () -> knowing(stream, column).thenCompose(known -> investigate(request, stream, column)));
  }

  /** Another coordinator may have created the rule a moment ago. */
  private CompletableFuture<?> knowing(String stream, String column) {
    return lanesOf(stream, column).isEmpty() ? coordinator.catchUp() : completedFuture(true);
  }

  private CompletableFuture<Reply> investigate(Request request, String stream, String column) {
    List<Lane> lanes = lanesOf(stream, column);
    if (lanes.isEmpty()) {
      throw refusalOf(stream, column);
    }
    EventSearch search = searchOf(request, stream, lanes.get(0));
    Act act =
        new Act(
            request.caller(),
            Act.Kind.KEY,
            search.key(),
            "investigate",
            stream + "." + lanes.get(0).keyName());
    long nowMs = nowMs();
    return coordinator
        .investigate(search)
        .thenCombine(coordinator.audit().note(act), (findings, noted) -> findings)
        .thenApplyAsync(
            findings -> Reply.json(json -> write(json, search, findings, lanes, nowMs)),
            calculator);
  }

  private List<Lane> lanesOf(String stream, String column) {
    return coordinator.lanes().stream().filter(lane -> lane.hasKeyNamed(stream, column)).toList();
  }

  private Problem refusalOf(String stream, String column) {
    for (String name : stream.split(",", -1)) {
      if (Schema.named(name, coordinator.streams()).isEmpty()) {
        return Problem.notFound("there is no stream " + name);
      }
    }
    Set<String> keys = new TreeSet<>();
    coordinator.heldRules().stream()
        .filter(rule -> rule.stream().reads(stream) || rule.stream().label().equals(stream))
        .forEach(rule -> keys.add(rule.key().describe(rule.stream())));
    return keys.contains(column)
        ? Problem.unavailable("this coordinator is still taking up the rule with this key")
        : Problem.badRequest(
            "sites can look up only what a rule is partitioned by, which for %s is %s"
                .formatted(stream, keys.isEmpty() ? "nothing" : String.join(" or ", keys)));
  }

  private static EventSearch searchOf(Request request, String stream, Lane lane) {
    long sinceMs = request.time("since", Time.MIN_TIME);
    long untilMs = request.time("until", Time.MAX_TIME);
    if (sinceMs > untilMs) {
      throw Problem.badRequest("since must not be later than until");
    }
    return new EventSearch(
        stream,
        lane.key().heldAs(lane.stream()),
        KeySpelling.of(lane.key(), request.parameter("value").orElseThrow()),
        sinceMs,
        untilMs,
        request.parameter("after").map(InvestigationRoutes::decode).orElse(EventCursor.END),
        request.limit(MAX_PAGE, MAX_PAGE));
  }

  private void write(
      JsonGenerator json, EventSearch search, Findings findings, List<Lane> lanes, long nowMs)
      throws IOException {
    Schema stream =
        Schema.named(search.stream(), coordinator.streams()).orElse(lanes.get(0).stream());
    json.writeStringField("key", search.key());
    json.writeArrayFieldStart("events");
    Findings shown =
        findings.cutTo(PAGE_BYTES, found -> Json.object(out -> write(out, stream, found)).length);
    for (FoundEvent found : shown.events()) {
      json.writeStartObject();
      write(json, stream, found);
      json.writeEndObject();
    }
    json.writeEndArray();
    LostEvents lost = coordinator.lostEvents();
    writeMissing(json, findings, lost, firstMs(search, lanes, nowMs));
    EventCursor next = shown.next();
    if (next != null) {
      json.writeStringField("next", next.savedAtMs() + "." + next.seq() + "." + next.site());
    }
    if (search.before().equals(EventCursor.END)) {
      json.writeArrayFieldStart("rules");
      for (KeyStanding standing : standings(search, findings, lost, lanes, nowMs)) {
        write(json, standing);
      }
      json.writeEndArray();
    }
  }

  private static void write(JsonGenerator json, Schema stream, FoundEvent found)
      throws IOException {
    json.writeStringField("site", found.event().site());
    json.writeNumberField("seq", found.seq());
    json.writeNumberField("saved_at", found.savedAtMs());
    Json.writeEvent(json, stream, found.event());
  }

  /** Without a beginning, a search goes as far back as the sites keep events. */
  private static long firstMs(EventSearch search, List<Lane> lanes, long nowMs) {
    long keptMs =
        nowMs - lanes.stream().mapToLong(lane -> lane.neededFromMs(nowMs)).min().orElseThrow();
    return search.sinceMs() > Time.MIN_TIME
        ? search.sinceMs()
        : Math.min(nowMs, search.untilMs()) - keptMs;
  }

  private static void writeMissing(
      JsonGenerator json, Findings findings, LostEvents lost, long firstMs) throws IOException {
    Json.writeNames(json, "unheard", lost.unheard(findings.unheard(), site -> true, firstMs));
    List<Long> keptFromMs = new ArrayList<>(findings.keptFromMs().values());
    lost.damaged().values().stream().filter(fromMs -> fromMs > firstMs).forEach(keptFromMs::add);
    if (!keptFromMs.isEmpty()) {
      json.writeNumberField("kept_from", Collections.max(keptFromMs));
    }
  }

  private List<KeyStanding> standings(
      EventSearch search, Findings findings, LostEvents lost, List<Lane> lanes, long nowMs) {
    List<LaneRule> rules =
        lanes.stream()
            .filter(lane -> lane.stream().label().equals(search.stream()))
            .flatMap(lane -> inForce(lane, nowMs))
            .sorted(Comparator.comparing(member -> member.rule().name()))
            .toList();
    List<KeyStanding> standings = new ArrayList<>();
    long unitsLeft = ALL_UNITS;
    for (LaneRule rule : rules) {
      Lane lane = lanes.stream().filter(it -> it.members().contains(rule)).findAny().orElseThrow();
      LongFunction<Long> judge =
          units -> {
            WorkBudget work = WorkBudget.of(units);
            standings.add(KeyStanding.of(lane, rule, search, findings, lost, nowMs, work));
            return work.spent();
          };
      long units = Math.min(RULE_UNITS, unitsLeft);
      unitsLeft -=
          coordinator.tables().reserving(Cost.windowBytes(rule.rule()), units, () -> true, judge);
    }
    return standings;
  }

  private static void write(JsonGenerator json, KeyStanding standing) throws IOException {
    json.writeStartObject();
    json.writeStringField("name", standing.rule().name());
    json.writeStringField("status", standing.status().name().toLowerCase(Locale.ROOT));
    json.writeNumberField("end", standing.endMs());
    json.writeNumberField("probability", standing.probability());
    Json.writeNames(json, "unheard", standing.unheard());
    RecordJson.writeTotals(json, standing.summary());
    json.writeEndObject();
  }

  private static Stream<LaneRule> inForce(Lane lane, long nowMs) {
    return lane.members().stream()
        .filter(it -> !Shadow.isShadow(it.rule().name()))
        .filter(it -> !it.isPreparing() && it.fromMs() <= nowMs && nowMs < it.untilMs());
  }

  private long nowMs() {
    return coordinator
        .coordinatorsTimeMs()
        .orElseThrow(() -> Problem.unavailable("this node has yet to learn the time"));
  }

  private static EventCursor decode(String next) {
    String[] parts = next.split("\\.", 3);
    try {
      return new EventCursor(Long.parseLong(parts[0]), parts[2], Long.parseLong(parts[1]));
    } catch (NumberFormatException | IndexOutOfBoundsException notOurs) {
      throw Problem.badRequest("after must be the 'next' of an earlier page");
    }
  }
}

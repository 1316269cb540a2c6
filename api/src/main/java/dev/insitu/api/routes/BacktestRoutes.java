package dev.insitu.api.routes;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.analysis.backtest.BacktestSpec;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.ingest.Json;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Rule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;

/** Starts, shows and cancels backtests. The client names each, so every call is safe to repeat. */
final class BacktestRoutes {
  private static final String PATH = "/v1/backtests/{id}";
  private static final long USUAL_SPAN_MS = 3_600_000;
  private static final long USUAL_SECONDS = 120;
  private static final long MOST_SECONDS = 900;
  private static final int MAX_PAGE = 1000;

  private final CoordinatorApi coordinator;
  private final Executor parser =
      SideThreads.of("backtest-start", 1, 8, "too many backtests are starting");

  BacktestRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("PUT", PATH, Route.Access.READ, this::put)
            .withQuery("since", "until", "seconds", "lists"),
        new Route("GET", PATH, Route.Access.READ, this::get),
        new Route("DELETE", PATH, Route.Access.READ, this::cancel),
        new Route("GET", PATH + "/alerts", Route.Access.READ, this::alerts)
            .withQuery("from", "limit"));
  }

  private CompletableFuture<Reply> put(Request request) {
    String id = request.arguments().get(0);
    long seconds = request.number("seconds", USUAL_SECONDS);
    if (!id.matches("[\\w.-]{1,64}")) {
      throw Problem.badRequest(
          "the id of a backtest has up to 64 letters, digits, dots and dashes");
    } else if (seconds < 1 || seconds > MOST_SECONDS) {
      throw Problem.badRequest("seconds must be from 1 to " + MOST_SECONDS);
    }
    return coordinator
        .catchUp()
        .thenCompose(
            current ->
                wantsCurrentLists(request)
                    ? coordinator.lists().all()
                    : CompletableFuture.completedFuture(List.<ListsApi.Status>of()))
        .thenApplyAsync(lists -> reply(id, start(id, request, seconds, lists)), parser);
  }

  private boolean wantsCurrentLists(Request request) {
    String lists = request.parameter("lists").orElse("saved");
    if (lists.equals("current")) {
      coordinator.requireLevel(FeatureLevel.V15, "backtests with the current lists");
    } else if (!lists.equals("saved")) {
      throw Problem.badRequest("lists is 'saved', for those of each event's time, or 'current'");
    }
    return lists.equals("current");
  }

  private static Map<String, ListVersion> versionsFor(Rule rule, List<ListsApi.Status> lists) {
    Map<String, ListVersion> versions = new HashMap<>();
    for (ListsApi.Status list : lists) {
      if (rule.lists().contains(list.head().getName())) {
        if (!list.lost().isEmpty()) {
          throw Problem.unavailable(
              "the coordinators' log has lost changes of " + list.head().getName());
        }
        versions.put(list.head().getName(), list.head().getVersion());
      }
    }
    return versions;
  }

  private BacktestsApi.Status start(
      String id, Request request, long seconds, List<ListsApi.Status> lists) {
    Rule rule = RuleRoutes.parse(coordinator, request.body());
    coordinator.checkSites(rule);
    long nowMs = coordinator.backtests().nowMs();
    long untilMs = Math.min(nowMs, request.time("until", nowMs));
    long sinceMs = request.time("since", Math.max(0, untilMs - USUAL_SPAN_MS));
    if (sinceMs > untilMs) {
      throw Problem.badRequest("since must not be later than until, or than the present");
    }
    BacktestSpec spec =
        new BacktestSpec(
            rule, sinceMs, untilMs, nowMs, coordinator.lostEvents(), versionsFor(rule, lists));
    BacktestsApi.Status status = coordinator.backtests().start(id, spec, 1000 * seconds);
    BacktestSpec known = status.spec();
    if (!known.rule().text().equals(rule.text())
        || known.lists().isEmpty() != spec.lists().isEmpty()
        || request.time("since", known.sinceMs()) != known.sinceMs()
        || Math.min(known.asOfMs(), request.time("until", known.untilMs())) != known.untilMs()) {
      throw Problem.conflict("the backtest " + id + " is of another rule or span; choose a new id");
    }
    return status;
  }

  private CompletableFuture<Reply> get(Request request) {
    return CompletableFuture.completedFuture(reply(request.arguments().get(0), find(request)));
  }

  private CompletableFuture<Reply> cancel(Request request) {
    coordinator.backtests().cancel(request.arguments().get(0));
    return get(request);
  }

  private BacktestsApi.Status find(Request request) {
    String id = request.arguments().get(0);
    return coordinator
        .backtests()
        .find(id)
        .orElseThrow(
            () ->
                Problem.notFound(
                    "this coordinator has no backtest " + id + "; put it again to run it here"));
  }

  private static Reply reply(String id, BacktestsApi.Status status) {
    return Reply.json(json -> BacktestJson.write(json, id, status));
  }

  private CompletableFuture<Reply> alerts(Request request) {
    BacktestsApi.Status status = find(request);
    long from = request.number("from", 0);
    long until = Math.min(status.alerts().size(), from + request.limit(MAX_PAGE, MAX_PAGE));
    Rule rule = status.spec().rule();
    RecordJson records = new RecordJson(rule.stream()::sources, (offset, alert) -> rule.severity());
    Set<String> columns = status.spec().columnNames();
    return CompletableFuture.completedFuture(
        Reply.json(
            json -> {
              int count =
                  Json.writePage(
                      json,
                      "records",
                      LongStream.range(from, until).boxed().toList(),
                      offset ->
                          out -> {
                            JsonNode record =
                                records.tree(offset, status.alerts().get(offset.intValue()));
                            record.get("events").forEach(event -> keepOnly(columns, event));
                            for (Map.Entry<String, JsonNode> field : record.properties()) {
                              out.writeFieldName(field.getKey());
                              out.writeRawValue(field.getValue().toString());
                            }
                          });
              json.writeNumberField("next", from + count);
            }));
  }

  /** A column that was not fetched must not pass for missing. */
  private static void keepOnly(Set<String> columns, JsonNode event) {
    String prefix = event.path("stream").asText() + ".";
    event
        .properties()
        .removeIf(
            field ->
                !(List.of("site", "seq", "time").contains(field.getKey())
                    || columns.contains(field.getKey())
                    || columns.contains(prefix + field.getKey())));
  }
}

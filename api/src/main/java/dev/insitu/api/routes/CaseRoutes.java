package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.insitu.alertlog.records.Spellings;
import dev.insitu.api.csv.CaseCsv;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.casework.cases.CaseSearch;
import dev.insitu.casework.cases.QueuePlace;
import dev.insitu.ingest.Json;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.CaseTally;
import dev.insitu.rules.Severity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists and shows cases. */
final class CaseRoutes {
  static final String PATH = "/v1/cases/{case}";
  private static final int USUAL_PAGE = 100;
  private static final int MAX_PAGE = 1000;
  private static final ObjectMapper TREES = new ObjectMapper();

  private static final String[] FILTERS = {
    "status", "key", "rule", "assignee", "unassigned", "min_severity", "before", "limit"
  };

  private interface Writer<T> {
    void write(JsonGenerator json, T item) throws IOException;
  }

  private final CoordinatorApi coordinator;

  CaseRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/cases", Route.Access.READ, this::search).withQuery(FILTERS),
        new Route("GET", "/v1/queue", Route.Access.READ, this::queue).withQuery(FILTERS),
        new Route("GET", "/v1/precision", Route.Access.READ, this::precision),
        new Route(
            "GET",
            PATH,
            Route.Access.READ,
            request ->
                coordinator
                    .cases()
                    .find(idOf(request))
                    .thenApply(one -> reply(one, coordinator.featureLevel()))),
        new Route("GET", PATH + "/alerts", Route.Access.READ, this::alerts)
            .withQuery("before", "limit"),
        new Route("GET", PATH + "/history", Route.Access.READ, this::history)
            .withQuery("after", "limit"));
  }

  static long idOf(Request request) {
    return Request.number("a case's id", request.arguments().get(0));
  }

  static Reply reply(Case one, FeatureLevel level) {
    return new Reply.Whole(
        200,
        "application/json",
        Json.object(json -> CaseJson.write(json, one, level)),
        Map.of("ETag", CaseJson.tagOf(one, level)));
  }

  static CaseStatus statusOf(String word) {
    return CaseSearch.ANY_STATUS.stream()
        .filter(status -> CaseJson.word(status).equals(word))
        .findAny()
        .orElseThrow(() -> Problem.badRequest("a status is open, fraud or false_alarm"));
  }

  private CompletableFuture<Reply> search(Request request) {
    return coordinator
        .cases()
        .search(
            searchOf(request),
            request.number("before", Long.MAX_VALUE),
            request.limit(USUAL_PAGE, MAX_PAGE))
        .thenApply(
            page ->
                CsvPage.isWanted(request)
                    ? CsvPage.of(
                        request,
                        CaseCsv.COLUMNS,
                        page.cases().stream().map(this::csvRow),
                        page.next())
                    : page("cases", page.cases(), this::write, page.next()));
  }

  private CompletableFuture<Reply> queue(Request request) {
    return coordinator
        .cases()
        .queue(
            searchOf(request),
            request.parameter("before").map(CaseRoutes::placeOf).orElse(QueuePlace.TOP),
            request.limit(USUAL_PAGE, MAX_PAGE))
        .thenApply(
            queue ->
                CsvPage.isWanted(request)
                    ? CsvPage.of(
                        request,
                        CaseCsv.COLUMNS,
                        queue.cases().stream().map(this::csvRow),
                        queue.next())
                    : Reply.json(
                        json -> {
                          writeAll(json, "cases", queue.cases(), this::write);
                          if (queue.next().isPresent()) {
                            json.writeStringField("next", queue.next().get().toString());
                          }
                        }));
  }

  private static QueuePlace placeOf(String text) {
    return QueuePlace.parse(text)
        .orElseThrow(() -> Problem.badRequest("before takes the next of an earlier page"));
  }

  private void write(JsonGenerator json, Case one) throws IOException {
    CaseJson.write(json, one, coordinator.featureLevel());
  }

  private CaseSearch searchOf(Request request) {
    if (request.flag("unassigned") && request.parameter("assignee").isPresent()) {
      throw Problem.badRequest("give assignee or unassigned, but not both");
    }
    String rule = request.parameter("rule").orElse(null);
    Optional<String> key = request.parameter("key");
    Spellings spellings =
        key.map(written -> KeySpelling.all(coordinator.heldRules(), rule, written))
            .orElse(Spellings.NONE);
    return new CaseSearch(
        request.parameter("status").map(CaseRoutes::statusesOf).orElse(CaseSearch.ANY_STATUS),
        key.map(spellings::with).orElse(Set.of()),
        rule,
        request.flag("unassigned") ? "" : request.parameter("assignee").orElse(null),
        request.parameter("min_severity").map(CaseRoutes::severityOf).orElse(0),
        spellings);
  }

  private static Set<CaseStatus> statusesOf(String words) {
    return Stream.of(words.split(",", -1)).map(CaseRoutes::statusOf).collect(Collectors.toSet());
  }

  private static int severityOf(String word) {
    return Severity.named(word)
        .map(Severity::rank)
        .orElseThrow(() -> Problem.badRequest("a severity is low, medium, high or critical"));
  }

  private String csvRow(Case one) {
    try {
      return CaseCsv.row(TREES.readTree(Json.object(json -> write(json, one))));
    } catch (IOException impossibleInMemory) {
      throw new UncheckedIOException(impossibleInMemory);
    }
  }

  private CompletableFuture<Reply> precision(Request request) {
    return coordinator
        .cases()
        .tallies()
        .thenApply(
            tallies ->
                Reply.json(
                    json -> {
                      CaseJson.write(
                          json,
                          tallies.stream().findFirst().orElse(CaseTally.getDefaultInstance()));
                      writeAll(json, "rules", tallies.stream().skip(1).toList(), CaseJson::write);
                    }));
  }

  private CompletableFuture<Reply> alerts(Request request) {
    int limit = request.limit(USUAL_PAGE, MAX_PAGE);
    return coordinator
        .cases()
        .alerts(idOf(request), request.number("before", Long.MAX_VALUE), limit)
        .thenApply(
            alerts ->
                page(
                    "alerts",
                    alerts,
                    CaseJson::write,
                    next(alerts, limit, it -> it.alert().getEndMs())));
  }

  private CompletableFuture<Reply> history(Request request) {
    int limit = request.limit(USUAL_PAGE, USUAL_PAGE);
    return coordinator
        .cases()
        .edits(idOf(request), request.number("after", 0), limit)
        .thenApply(
            edits ->
                page("history", edits, CaseJson::write, next(edits, limit, CaseEdit::getAtMs)));
  }

  private static <T> OptionalLong next(List<T> items, int limit, ToLongFunction<T> place) {
    return items.size() < limit
        ? OptionalLong.empty()
        : OptionalLong.of(place.applyAsLong(items.get(items.size() - 1)));
  }

  private static <T> Reply page(String field, List<T> items, Writer<T> writer, OptionalLong next) {
    return Reply.json(
        json -> {
          writeAll(json, field, items, writer);
          if (next.isPresent()) {
            json.writeNumberField("next", next.getAsLong());
          }
        });
  }

  private static <T> void writeAll(
      JsonGenerator json, String field, List<T> items, Writer<T> writer) throws IOException {
    json.writeArrayFieldStart(field);
    for (T item : items) {
      json.writeStartObject();
      writer.write(json, item);
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}

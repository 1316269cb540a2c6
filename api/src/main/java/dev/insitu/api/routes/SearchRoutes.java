package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.alertlog.records.AlertCounts;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.OlderPage;
import dev.insitu.api.csv.RecordCsv;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.rules.Shadow;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Searches all retained records, newest first, and counts the alerts for charts. */
final class SearchRoutes {
  private static final int USUAL_PAGE = 100;
  private static final int MAX_PAGE = 1000;

  private final CoordinatorApi coordinator;
  private final RecordJson recordJson;

  SearchRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
    this.recordJson = new RecordJson(coordinator);
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/alerts/search", Route.Access.READ, this::search)
            .withQuery(AlertQuery.and("before", "limit")),
        new Route("GET", "/v1/alerts/counts", Route.Access.READ, this::count)
            .withQuery(AlertQuery.and()));
  }

  private CompletableFuture<Reply> search(Request request) {
    long before = request.number("before", Long.MAX_VALUE);
    return coordinator
        .newestRecords(filterOf(request), before, request.limit(USUAL_PAGE, MAX_PAGE))
        .thenApply(page -> CsvPage.isWanted(request) ? csv(request, page) : json(page));
  }

  private Reply json(OlderPage page) {
    return Reply.json(
        json -> {
          int count = recordJson.writePage(json, page.items());
          if (page.hasMore() || count < page.items().size()) {
            json.writeNumberField("next", page.items().get(count - 1).offset());
          }
        });
  }

  private Reply csv(Request request, OlderPage page) {
    Stream<String> rows =
        page.items().stream()
            .map(item -> RecordCsv.row(recordJson.tree(item.offset(), item.record())));
    return CsvPage.of(request, RecordCsv.COLUMNS, rows, next(page));
  }

  private static OptionalLong next(OlderPage page) {
    return page.hasMore()
        ? OptionalLong.of(page.items().get(page.items().size() - 1).offset())
        : OptionalLong.empty();
  }

  private CompletableFuture<Reply> count(Request request) {
    return coordinator
        .countAlerts(filterOf(request))
        .thenApply(counts -> Reply.json(json -> write(json, counts)));
  }

  private static void write(JsonGenerator json, AlertCounts counts) throws IOException {
    json.writeNumberField("since", counts.sinceMs());
    json.writeNumberField("period_ms", counts.periodMs());
    json.writeArrayFieldStart("rules");
    for (Map.Entry<String, long[]> rule : counts.byRule().entrySet()) {
      json.writeStartObject();
      json.writeStringField("name", Shadow.plainName(rule.getKey()));
      json.writeNumberField("total", LongStream.of(rule.getValue()).sum());
      json.writeFieldName("counts");
      json.writeArray(rule.getValue(), 0, rule.getValue().length);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private AlertFilter filterOf(Request request) {
    return AlertQuery.spelled(AlertQuery.filterOf(request), coordinator);
  }
}

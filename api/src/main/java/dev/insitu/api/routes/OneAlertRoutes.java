package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.OlderPage;
import dev.insitu.api.console.ProbabilityTimeline;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.casework.backup.EventLayouts;
import dev.insitu.ingest.Json;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Shadow;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves one alert with its revisions and its window, and how its probability rose. */
final class OneAlertRoutes {
  /** Each revision has heard a further site. */
  private static final int MOST_REVISIONS = 1000;

  private final CoordinatorApi coordinator;
  private final RecordJson recordJson;

  /** An exact probability can take a second, which neither HTTP nor shards may wait for. */
  private final Executor calculator =
      SideThreads.of("rise", 1, 16, "too many alerts are being worked through");

  /** An old version has to be parsed, which the log's other readers may not wait for. */
  private final Executor describer =
      SideThreads.of("one-alert", 1, 1024, "too many single alerts are being read");

  private record Found(long offset, Command.Alert alert) {}

  OneAlertRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
    this.recordJson = new RecordJson(coordinator);
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/alerts/{offset}", Route.Access.READ, this::describe)
            .withQuery("shadow"),
        new Route("GET", "/v1/alerts/{offset}/rise", Route.Access.READ, this::rise)
            .withQuery("shadow"));
  }

  private CompletableFuture<Found> find(Request request) {
    long offset = Request.number("the offset", request.arguments().get(0));
    AlertFilter all = AlertQuery.inLogOf(request, AlertFilter.ALL);
    return coordinator
        .records(all, offset, 1, 0)
        .thenCompose(
            page ->
                // Another coordinator may have served the alert already.
                page.items().isEmpty()
                    ? coordinator
                        .catchUp()
                        .thenCompose(done -> coordinator.records(all, offset, 1, 0))
                    : completedFuture(page))
        .thenApply(
            page -> {
              if (page.items().isEmpty()
                  || page.items().get(0).offset() != offset
                  || !(page.items().get(0).record() instanceof Command.Alert alert)) {
                throw Problem.notFound("there is no alert at this offset");
              }
              return new Found(offset, alert);
            });
  }

  private CompletableFuture<Reply> describe(Request request) {
    return find(request).thenCompose(found -> describe(request, found));
  }

  private CompletableFuture<Reply> describe(Request request, Found found) {
    Command.Alert alert = found.alert();
    AlertFilter sameWindow =
        new AlertFilter(Shadow.plainName(alert.rule()), alert.key(), alert.endMs(), alert.endMs());
    return coordinator
        .newestRecords(AlertQuery.inLogOf(request, sameWindow), Long.MAX_VALUE, MOST_REVISIONS)
        .thenApplyAsync(
            same -> {
              Optional<Rule> rule = coordinator.ruleOf(found.offset(), alert);
              return Reply.json(json -> write(json, found, same, rule));
            },
            describer);
  }

  private void write(JsonGenerator json, Found found, OlderPage same, Optional<Rule> rule)
      throws IOException {
    json.writeObjectFieldStart("record");
    recordJson.writeFields(json, found.offset(), found.alert());
    json.writeEndObject();
    json.writeArrayFieldStart("history");
    for (AlertPage.Item item :
        same.items().stream().sorted(Comparator.comparingLong(AlertPage.Item::offset)).toList()) {
      if (item.record() instanceof Command.Alert other && other.id().equals(found.alert().id())) {
        json.writeStartObject();
        json.writeNumberField("offset", item.offset());
        json.writeStringField("type", other.revision() ? "revision" : "alert");
        json.writeNumberField("probability", other.probability());
        json.writeNumberField("raised_at", other.raisedAtMs());
        Json.writeNames(json, "unheard", other.unheard());
        json.writeEndObject();
      }
    }
    json.writeEndArray();
    if (rule.isPresent()) {
      json.writeObjectFieldStart("window");
      json.writeStringField("stream", rule.get().stream().label());
      json.writeStringField("column", rule.get().key().describe(rule.get().stream()));
      json.writeNumberField("since", rule.get().firstMs(found.alert().endMs()));
      json.writeNumberField("until", rule.get().lastMs(found.alert().endMs()));
      json.writeEndObject();
    }
  }

  private CompletableFuture<Reply> rise(Request request) {
    return find(request).thenApplyAsync(found -> reply(timelineOf(found)), calculator);
  }

  private ProbabilityTimeline timelineOf(Found found) {
    Rule rule =
        coordinator
            .ruleOf(found.offset(), found.alert())
            .orElseThrow(() -> Problem.notFound("the alert's rule is no longer known"));
    return ProbabilityTimeline.of(
        rule,
        EventLayouts.asReadBy(rule, found.alert(), coordinator.streams()),
        coordinator.tables());
  }

  private static Reply reply(ProbabilityTimeline rise) {
    return Reply.json(
        json -> {
          json.writeStringField("text", Shadow.plainText(rise.rule().text()));
          json.writeStringField("stream", rise.rule().stream().label());
          json.writeNumberField("threshold", rise.rule().threshold());
          json.writeBooleanField("complete", rise.complete());
          json.writeBooleanField("lower_bounds", !rise.rule().settles());
          json.writeArrayFieldStart("steps");
          for (ProbabilityTimeline.Step step : rise.steps()) {
            json.writeStartObject();
            json.writeStringField("site", step.exhibit().event().site());
            json.writeNumberField("seq", step.exhibit().seq());
            json.writeNumberField("time", step.exhibit().event().time());
            json.writeNumberField("probability", step.probability());
            json.writeEndObject();
          }
          json.writeEndArray();
        });
  }
}

package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.api.console.Asset;
import dev.insitu.api.console.OverviewCollector;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Overview;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Serves the web console's files, and what it shows besides alerts and rules. */
final class ConsoleRoutes {
  private final CoordinatorApi coordinator;
  private final List<Asset> assets = Asset.all();

  ConsoleRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/", Route.Access.ANYONE, request -> file(Asset.PAGE)),
        new Route("GET", "/console/{file}", Route.Access.ANYONE, it -> file(it.arguments().get(0))),
        new Route("GET", "/v1/overview", Route.Access.READ, this::overview).withQuery("since"));
  }

  private CompletableFuture<Reply> file(String name) {
    Asset asset =
        assets.stream()
            .filter(known -> known.name().equals(name))
            .findAny()
            .orElseThrow(() -> Problem.notFound("the console has no such file"));
    Map<String, String> headers =
        Map.of(
            "Content-Security-Policy",
            Asset.policy(tokenEndpoint()),
            "Referrer-Policy",
            "no-referrer");
    return completedFuture(new Reply.Whole(200, asset.mediaType(), asset.content(), headers));
  }

  /** Tokens open the console while the provider is down. */
  private Optional<URI> tokenEndpoint() {
    try {
      return coordinator.tokens().signIn().map(TokensApi.SignIn::tokenEndpoint);
    } catch (Problem unanswered) {
      return Optional.empty();
    }
  }

  private CompletableFuture<Reply> overview(Request request) {
    return coordinator
        .overview(request.number("since", 0))
        .thenApplyAsync(
            standing -> Reply.json(json -> write(json, standing.records(), standing.view())),
            request.thread());
  }

  private void write(JsonGenerator json, long records, OverviewCollector.View view)
      throws IOException {
    json.writeStringField("active", view.team());
    json.writeObjectFieldStart("standby");
    StandbyRoutes.write(json, coordinator.standby().status());
    json.writeEndObject();
    json.writeNumberField("records", records);
    json.writeArrayFieldStart("sites");
    for (Overview.Site site : view.overview().sites()) {
      json.writeStartObject();
      json.writeStringField("name", site.name());
      json.writeBooleanField("reachable", site.reachable());
      if (site.lagMs() != Overview.UNKNOWN) {
        json.writeNumberField("lag_ms", site.lagMs());
      }
      Message.Vitals vitals = site.vitals();
      if (vitals.isKnown()) {
        json.writeNumberField("clock_offset_ms", vitals.clockOffsetMs());
        writeRates(
            json,
            vitals.eventsPerMinute(),
            vitals.bytesPerMinute(),
            vitals.centralBytesPerMinute());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("traffic");
    for (Overview.Sample sample : view.overview().traffic()) {
      json.writeStartObject();
      json.writeNumberField("time", sample.timeMs());
      writeRates(
          json, sample.eventsPerMinute(), sample.bytesPerMinute(), sample.centralBytesPerMinute());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeRates(JsonGenerator json, long events, long bytes, long centralBytes)
      throws IOException {
    json.writeNumberField("events_per_minute", events);
    json.writeNumberField("bytes_per_minute", bytes);
    json.writeNumberField("central_bytes_per_minute", centralBytes);
  }
}

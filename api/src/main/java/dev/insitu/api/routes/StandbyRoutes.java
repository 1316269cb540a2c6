package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.coordinator.liveness.StandbyStatus;
import dev.insitu.protocol.cluster.FeatureLevel;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Says whether the standby is warm, and hands the work over to it. */
final class StandbyRoutes {
  private final CoordinatorApi coordinator;

  StandbyRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/standby", Route.Access.READ, request -> completedFuture(show())),
        new Route("POST", "/v1/teams/{team}/hand-over", Route.Access.ADMINISTER, this::handOver));
  }

  private Reply show() {
    StandbyStatus status = status();
    return Reply.json(json -> write(json, status));
  }

  private StandbyStatus status() {
    HealthRoutes.requireServing(coordinator);
    StandbyStatus status = coordinator.standby().status();
    if (status.active().isEmpty()) {
      throw Problem.unavailable("no location of coordinators is known to be active");
    }
    return status;
  }

  /** The call names the team that is to yield, so that repeating it hands nothing back. */
  private CompletableFuture<Reply> handOver(Request request) {
    String from = request.arguments().get(0);
    List<String> teams = coordinator.standby().teams();
    if (!teams.contains(from)) {
      throw Problem.notFound("there is no team '%s'; choose from %s".formatted(from, teams));
    }
    StandbyStatus status = status();
    if (!status.active().equals(from)) {
      return completedFuture(show());
    }
    coordinator.requireLevel(FeatureLevel.V15, "handovers");
    if (!status.isWarm()) {
      throw Problem.conflict("%s stays active: %s".formatted(from, status.detail()));
    }
    return coordinator
        .audit()
        .note(new Act(request.caller(), Act.Kind.CLUSTER, from, "hand-over", status.team()))
        .thenCompose(noted -> coordinator.standby().handOver(from))
        .thenApplyAsync(done -> show(), request.thread());
  }

  static void write(JsonGenerator json, StandbyStatus status) throws IOException {
    json.writeStringField("active", status.active());
    json.writeStringField("state", status.word());
    json.writeStringField("detail", status.detail());
    if (!status.team().isEmpty()) {
      json.writeStringField("team", status.team());
      json.writeNumberField("shards", status.shards());
      json.writeNumberField("behind_ms", status.behindMs());
    }
    json.writeArrayFieldStart("joining");
    for (String node : status.joining()) {
      json.writeString(node);
    }
    json.writeEndArray();
  }
}

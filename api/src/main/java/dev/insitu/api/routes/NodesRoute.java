package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.api.health.HealthCollector;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.protocol.message.NodeStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells how all nodes are. Asking them costs a message to each, so clients that accept an earlier
 * answer share one. Only the server's thread may use it.
 */
final class NodesRoute {
  private final CoordinatorApi coordinator;
  private @Nullable Reply last;
  private long lastAskedMs;

  NodesRoute(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/nodes", Route.Access.READ, this::answer).withQuery("max_age"),
        new Route(
            "GET",
            "/v1/coordinators",
            Route.Access.READ,
            request -> CompletableFuture.completedFuture(Reply.json(this::writeDoors))));
  }

  private void writeDoors(JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("coordinators");
    for (CoordinatorApi.Door door : coordinator.doors()) {
      json.writeStartObject();
      json.writeStringField("name", door.name());
      json.writeStringField("address", door.address());
      json.writeBooleanField("serving", door.serving());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private CompletableFuture<Reply> answer(Request request) {
    long nowMs = coordinator.monotonicMs();
    long mostAgeMs = request.number("max_age", 0);
    if (last != null && nowMs - lastAskedMs < mostAgeMs) {
      return CompletableFuture.completedFuture(last);
    }
    return coordinator
        .nodes()
        .thenApplyAsync(
            report -> {
              last = listing(report);
              lastAskedMs = nowMs;
              return last;
            },
            request.thread());
  }

  private static Reply listing(HealthCollector.Report report) {
    return Reply.json(
        json -> {
          json.writeStringField("seen_by", report.seenBy());
          json.writeArrayFieldStart("nodes");
          for (HealthCollector.Group group : report.groups()) {
            for (NodeStatus status : group.nodes()) {
              json.writeStartObject();
              json.writeStringField("name", status.node());
              json.writeStringField("role", group.role());
              json.writeStringField("group", group.name());
              json.writeStringField("state", status.state().name().toLowerCase(Locale.ROOT));
              json.writeStringField("detail", status.detail());
              json.writeStringField("note", status.note());
              json.writeEndObject();
            }
          }
          json.writeEndArray();
        });
  }
}

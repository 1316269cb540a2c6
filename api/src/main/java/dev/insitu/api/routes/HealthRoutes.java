package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.api.health.HealthCollector;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.protocol.message.NodeStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What every node tells about itself. */
final class HealthRoutes {
  private final NodeApi node;

  HealthRoutes(NodeApi node) {
    this.node = node;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/ready", Route.Access.ANYONE, this::ready),
        new Route("GET", "/metrics", Route.Access.READ, this::metrics),
        new Route("POST", "/v1/nodes/{node}/force-vote", Route.Access.ADMINISTER, this::forceVote));
  }

  static void requireServing(NodeApi node) {
    Optional<String> hindrance = node.hindrance();
    if (hindrance.isPresent()) {
      throw Problem.unavailable(node.whyNotReady().orElse(hindrance.get()));
    }
  }

  /** The route by which a coordinator tells about all nodes. */
  static Route allNodes(CoordinatorApi coordinator) {
    return new Route(
        "GET",
        "/v1/nodes",
        Route.Access.READ,
        request -> coordinator.nodes().thenApplyAsync(HealthRoutes::listing, request.thread()));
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

  private CompletableFuture<Reply> ready(Request request) {
    Optional<String> reason = node.whyNotReady();
    if (reason.isPresent()) {
      throw Problem.unavailable(reason.get());
    }
    return completedFuture(Reply.json(json -> json.writeBooleanField("ready", true)));
  }

  private CompletableFuture<Reply> forceVote(Request request) {
    node.forceVote(request.arguments().get(0));
    return completedFuture(Reply.json(json -> json.writeBooleanField("forced", true)));
  }

  private CompletableFuture<Reply> metrics(Request request) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, node.metrics().scrape());
    } catch (IOException impossibleInMemory) {
      throw new UncheckedIOException(impossibleInMemory);
    }
    return completedFuture(Reply.ok(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray()));
  }
}

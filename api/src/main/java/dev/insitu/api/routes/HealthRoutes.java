package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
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
        new Route("GET", "/metrics", Route.Access.METRICS, this::metrics),
        new Route("POST", "/v1/nodes/{node}/force-vote", Route.Access.ADMINISTER, this::forceVote));
  }

  static void requireServing(NodeApi node) {
    Optional<String> hindrance = node.hindrance();
    if (hindrance.isPresent()) {
      throw Problem.unavailable(node.whyNotReady().orElse(hindrance.get()));
    }
  }

  private CompletableFuture<Reply> ready(Request request) {
    Optional<String> reason = node.whyNotReady();
    if (reason.isPresent()) {
      throw Problem.unavailable(reason.get());
    }
    return completedFuture(Reply.json(json -> json.writeBooleanField("ready", true)));
  }

  private CompletableFuture<Reply> forceVote(Request request) {
    String name = request.arguments().get(0);
    node.forceVote(name);
    node.auditForcedVote(request.caller());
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

package dev.insitu.node.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.node.http.Problem;
import dev.insitu.node.http.Reply;
import dev.insitu.node.http.Request;
import dev.insitu.node.http.Route;
import dev.insitu.rules.Schema;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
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
        new Route("GET", "/v1/streams", Route.Access.ANY_TOKEN, this::streams),
        new Route("GET", "/metrics", Route.Access.READ, this::metrics));
  }

  static void requireServing(NodeApi node) {
    node.hindrance()
        .ifPresent(
            reason -> {
              throw Problem.unavailable(reason);
            });
  }

  private CompletableFuture<Reply> ready(Request request) {
    requireServing(node);
    return completedFuture(Reply.json(json -> json.writeBooleanField("ready", true)));
  }

  private CompletableFuture<Reply> streams(Request request) {
    record Declared(List<Schema> streams) {}
    return completedFuture(Reply.of(new Declared(node.streams())));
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

package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.ingest.Json;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Shows the cluster's streams on any node, and changes them on a coordinator. */
final class StreamRoutes {
  private static final String PATH = "/v1/streams/{stream}";

  private StreamRoutes() {}

  static List<Route> forReading(NodeApi node) {
    return List.of(
        new Route("GET", "/v1/streams", Route.Access.ANY_TOKEN, request -> list(node)),
        new Route(
            "GET",
            PATH,
            Route.Access.ANY_TOKEN,
            request -> completedFuture(show(named(request, known(node)), node))));
  }

  static Route forChanging(CoordinatorApi coordinator) {
    return new Route("PUT", PATH, Route.Access.ADMINISTER, request -> put(request, coordinator));
  }

  /** The stream that the request's path names. */
  static Schema named(Request request, List<Schema> streams) {
    return Schema.named(request.arguments().get(0), streams)
        .orElseThrow(
            () ->
                Problem.notFound(
                    "there is no such stream; this node knows of "
                        + String.join(", ", streams.stream().map(Schema::name).toList())));
  }

  /**
   * A node that has only just started knows no streams, which does not mean that there are none.
   */
  static List<Schema> known(NodeApi node) {
    if (node.streams().isEmpty()) {
      HealthRoutes.requireServing(node);
    }
    return node.streams();
  }

  private static CompletableFuture<Reply> list(NodeApi node) {
    List<Schema> streams = known(node);
    return node.askingTimeMs()
        .thenApply(
            nowMs ->
                Reply.json(
                    json -> {
                      if (nowMs.isPresent()) {
                        json.writeNumberField("now", nowMs.getAsLong());
                      }
                      json.writeArrayFieldStart("streams");
                      for (Schema stream : streams) {
                        json.writeStartObject();
                        writeFields(json, stream, node);
                        json.writeEndObject();
                      }
                      json.writeEndArray();
                      List<String> tables =
                          node.tableSchemas().stream().map(TableSchema::text).toList();
                      if (!tables.isEmpty()) {
                        Json.writeNames(json, "tables", tables);
                      }
                    }));
  }

  private static CompletableFuture<Reply> put(Request request, CoordinatorApi coordinator) {
    String name = request.arguments().get(0);
    Schema stream = RuleRoutes.parse(request.body(), Script::parseStream);
    if (!stream.name().equals(name)) {
      throw Problem.badRequest(
          "the text creates " + stream.name() + ", but the path names " + name);
    }
    stream
        .refusal()
        .ifPresent(
            reason -> {
              throw new Problem(422, reason);
            });
    return coordinator
        .putStream(stream, ChangeRequest.of(request))
        .thenApply(now -> show(now, coordinator));
  }

  private static Reply show(Schema stream, NodeApi node) {
    return Reply.json(json -> writeFields(json, stream, node));
  }

  private static void writeFields(JsonGenerator json, Schema stream, NodeApi node)
      throws IOException {
    json.writeStringField("name", stream.name());
    json.writeNumberField("version", stream.version());
    json.writeStringField("text", stream.text());
    if (!stream.unique().isEmpty()) {
      json.writeFieldName("unique");
      json.writeArray(stream.unique().toArray(String[]::new), 0, stream.unique().size());
    }
    if (!stream.lateness().isDeclaredUsual()) {
      json.writeNumberField("late_up_to", stream.lateness().declaredMs());
    }
    if (stream.lateness().changedMs() > 0) {
      json.writeNumberField("lateness_from", stream.lateness().changedMs());
    }
    if (node.takesRowIds()) {
      json.writeBooleanField("row_ids", true);
    }
    json.writeArrayFieldStart("columns");
    for (Schema.Column column : stream.declared().columns()) {
      json.writeStartObject();
      json.writeStringField("name", column.name());
      json.writeStringField("type", column.type().name());
      if (column.type() == Schema.Type.DECIMAL) {
        json.writeNumberField("precision", column.precision());
        json.writeNumberField("scale", column.scale());
      }
      if (!column.isRequired()) {
        json.writeFieldName("default");
        Json.writeValue(json, column, column.whenMissing());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}

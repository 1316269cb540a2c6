package dev.insitu.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.node.http.Json;
import dev.insitu.node.http.Reply;
import dev.insitu.node.http.Request;
import dev.insitu.node.http.Route;
import dev.insitu.protocol.Command;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Serves the alert log, as pages, long polls or server-sent events. */
final class AlertRoutes {
  private static final String EVENT_STREAM = "text/event-stream";
  private static final int MAX_PAGE = 1000;
  private static final long MAX_WAIT_MS = 60_000;

  /** A page ends with the record that takes it past this size. */
  private static final int PAGE_BYTES = 1 << 20;

  /** Likewise for a chunk of events, which is all that a stalled reader holds. */
  private static final int CHUNK_BYTES = 32 << 10;

  /** An idle stream gets a comment this often, which finds readers that are gone. */
  private static final long HEARTBEAT_MS = 10_000;

  private final CoordinatorApi coordinator;
  private final RecordJson recordJson;

  AlertRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
    this.recordJson = new RecordJson(coordinator.streams());
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/alerts", Route.Access.READ, this::read)
            .withQuery("from", "limit", "wait", "rule"));
  }

  private CompletableFuture<Reply> read(Request request) {
    long offset = request.number("from", 0);
    if (request.header("Accept").orElse("").contains(EVENT_STREAM)) {
      long resumed =
          request
              .header("Last-Event-ID")
              .map(id -> Request.number("Last-Event-ID", id) + 1)
              .orElse(offset);
      // Reading first turns a coordinator that can't serve into a 503, not an empty stream.
      return coordinator
          .records(resumed, 1, 0)
          .thenApply(
              unused -> new Reply.Endless(EVENT_STREAM, new Feed(resumed, request.thread())));
    }
    long waitMs = Math.min(request.number("wait", 0), MAX_WAIT_MS);
    return coordinator
        .records(offset, request.limit(MAX_PAGE, MAX_PAGE), waitMs)
        .thenApplyAsync(records -> page(offset, records), request.thread());
  }

  private Reply page(long offset, List<Command.Published> records) {
    return Reply.json(
        json -> {
          int count = 0;
          json.writeArrayFieldStart("records");
          for (; count < records.size() && Json.written(json) < PAGE_BYTES; count++) {
            json.writeStartObject();
            recordJson.writeFields(json, offset + count, records.get(count));
            json.writeEndObject();
          }
          json.writeEndArray();
          json.writeNumberField("next", offset + count);
        });
  }

  /** One reader's place in the log. */
  private final class Feed implements Supplier<CompletableFuture<byte[]>> {
    private final Executor thread;
    private long offset;

    Feed(long offset, Executor thread) {
      this.offset = offset;
      this.thread = thread;
    }

    @Override
    public CompletableFuture<byte[]> get() {
      return coordinator
          .records(offset, MAX_PAGE, HEARTBEAT_MS)
          .thenApplyAsync(this::chunk, thread);
    }

    private byte[] chunk(List<Command.Published> records) {
      StringBuilder text = new StringBuilder(records.isEmpty() ? ": idle\n\n" : "");
      for (int i = 0; i < records.size() && text.length() < CHUNK_BYTES; i++, offset++) {
        text.append("id: ").append(offset);
        text.append("\ndata: ").append(recordJson.render(offset, records.get(i))).append("\n\n");
      }
      return text.toString().getBytes(UTF_8);
    }
  }
}

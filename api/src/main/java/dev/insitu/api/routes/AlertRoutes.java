package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the alert log, as pages, long polls or server-sent events. */
final class AlertRoutes {
  private static final String EVENT_STREAM = "text/event-stream";
  private static final int MAX_PAGE = 1000;

  /**
   * A chunk of events ends with the one that takes it past this size. It is all that a stalled
   * reader holds.
   */
  private static final int CHUNK_BYTES = 32 << 10;

  /** About as many ordinary records as fill a chunk. */
  private static final int CHUNK_RECORDS = 48;

  /** An idle stream gets a comment this often, which finds readers that are gone. */
  private static final long HEARTBEAT_MS = 10_000;

  /** A reader who waits for one key has its spellings worked out again this often. */
  private static final long SPELLING_MS = 1000;

  private final CoordinatorApi coordinator;
  private final RecordJson recordJson;
  private final SharedReads<Position, Chunk> chunks = new SharedReads<>(Chunk::hasRecords);

  private record Position(AlertFilter filter, long offset) {}

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Chunk(byte[] text, long next, boolean hasRecords) {}

  AlertRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
    this.recordJson = new RecordJson(coordinator);
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/alerts", Route.Access.READ, this::readAsWitness)
            .withQuery(AlertQuery.and("from", "limit", "wait")));
  }

  private CompletableFuture<Reply> readAsWitness(Request request) {
    return Seen.of(request)
        .filter(seen -> !request.flag("shadow"))
        .map(seen -> coordinator.witness(seen).thenCompose(held -> read(request)))
        .orElseGet(() -> read(request));
  }

  private CompletableFuture<Reply> read(Request request) {
    AlertFilter filter = AlertQuery.filterOf(request);
    long offset =
        request.number(
            "from", filter.shadow() ? coordinator.firstShadowOffset() : coordinator.firstOffset());
    long waitMs = Math.min(request.number("wait", 0), HttpLimits.DEFAULT.timeoutMs());
    int limit = request.limit(MAX_PAGE, MAX_PAGE);
    if (request.header("Accept").orElse("").contains(EVENT_STREAM)) {
      long resumed =
          request
              .header("Last-Event-ID")
              .map(id -> Request.number("Last-Event-ID", id) + 1)
              .orElse(offset);
      // Reading first turns a refusal into a status, where there would be an empty stream.
      return coordinator
          .records(filter, resumed, 1, 0)
          .thenApply(unused -> new Reply.Endless(EVENT_STREAM, new EventStream(filter, resumed)));
    }
    return records(filter, offset, limit, waitMs).thenApply(page -> reply(filter, page));
  }

  /** A rule that is put while a reader waits may spell the key in a new way. */
  private CompletableFuture<AlertPage> records(
      AlertFilter filter, long offset, int limit, long waitMs) {
    if (filter.key() == null) {
      return coordinator.records(filter, offset, limit, waitMs);
    }
    AlertFilter spelled = AlertQuery.spelled(filter, coordinator);
    long leftMs = Math.max(0, waitMs - SPELLING_MS);
    return coordinator
        .records(spelled, offset, limit, waitMs - leftMs)
        .thenCompose(
            page -> {
              if (!spelled.equals(AlertQuery.spelled(filter, coordinator))) {
                return records(filter, offset, limit, leftMs);
              }
              return page.items().isEmpty() && leftMs > 0
                  ? records(filter, page.next(), limit, leftMs)
                  : CompletableFuture.completedFuture(page);
            });
  }

  /** Readers are witnesses only of the alert log itself. */
  private Optional<Seen> seenBefore(AlertFilter filter, long offset) {
    return filter.shadow() ? Optional.empty() : coordinator.seenBefore(offset);
  }

  private Reply reply(AlertFilter filter, AlertPage page) {
    return Reply.json(
        json -> {
          int count = recordJson.writePage(json, page.items());
          json.writeNumberField("next", page.nextAfter(count));
          Seen.write(json, seenBefore(filter, page.nextAfter(count)));
        });
  }

  /** One reader's place in the log. It is asked for a chunk only once it has given the last. */
  private final class EventStream implements Supplier<CompletableFuture<byte[]>> {
    private final AlertFilter filter;
    private long offset;

    /** Null until the reader has been told why the stream ends. */
    private @Nullable Problem end;

    EventStream(AlertFilter filter, long offset) {
      this.filter = filter;
      this.offset = offset;
    }

    @Override
    public CompletableFuture<byte[]> get() {
      return end != null
          ? CompletableFuture.failedFuture(end)
          : CompletableFuture.completedFuture(offset)
              .thenCompose(this::read)
              .exceptionally(this::lastEvent);
    }

    private byte[] lastEvent(Throwable failure) {
      end =
          failure.getCause() instanceof Problem problem
              ? problem
              : Problem.unavailable("this node can't read the alert log");
      if (end.reply().status() == 503) {
        // The reader has only to reconnect, as it does after any stream's end.
        throw end;
      }
      return ("event: error\ndata: " + new String(end.reply().body(), UTF_8) + "\n\n")
          .getBytes(UTF_8);
    }

    private CompletableFuture<byte[]> read(long from) {
      return chunks
          .get(
              new Position(filter, from),
              () ->
                  records(filter, from, CHUNK_RECORDS, HEARTBEAT_MS)
                      .thenApply(page -> chunk(page, from)))
          .thenApply(
              chunk -> {
                offset = chunk.next();
                return chunk.text();
              });
    }

    private Chunk chunk(AlertPage page, long from) {
      StringBuilder text = new StringBuilder();
      int count = 0;
      for (; count < page.items().size() && text.length() < CHUNK_BYTES; count++) {
        AlertPage.Item item = page.items().get(count);
        text.append("id: ").append(item.offset());
        text.append("\ndata: ")
            .append(recordJson.render(item.offset(), item.record()))
            .append("\n\n");
      }
      if (count == 0) {
        // An id without data is no event, but a reader who reconnects resumes after it.
        text.append(page.next() > from ? "id: " + (page.next() - 1) : ": idle").append("\n\n");
      }
      if (page.nextAfter(count) > from) {
        seenBefore(filter, page.nextAfter(count))
            .ifPresent(seen -> text.append(": seen ").append(seen.text()).append("\n\n"));
      }
      return new Chunk(text.toString().getBytes(UTF_8), page.nextAfter(count), count > 0);
    }
  }
}

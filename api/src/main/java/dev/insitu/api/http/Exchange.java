package dev.insitu.api.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request, from its first line to its reply. The body of a refused one is still read and
 * dropped, because many clients can't hear an answer until they have sent everything.
 */
final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  /** A body that is dropped may come in only so many tiny chunks, which are costly to decode. */
  private static final int MOST_TINY_PARTS = 256;

  private static final int TINY_PART_BYTES = 64;

  private final HttpRequest head;
  private final String connection;
  private final ServerState server;
  private final ArrivalClock.Arrival arrival;
  private final Client client;
  private Router.@Nullable Match match;
  private @Nullable Problem refusal;
  private String label = "none";

  /** Null unless the body is being kept. */
  private @Nullable ByteBuf body;

  private BufferBudget.@Nullable Lease lease;
  private @Nullable FileBody file;
  private int tinyPartsDropped;

  Exchange(HttpRequest head, String address, String connection, ServerState server) {
    this.connection = connection;
    this.head = head;
    this.server = server;
    this.arrival = server.clock.read();
    try {
      match =
          server.router.route(
              head, address, route -> label = route.method() + " " + route.pattern());
    } catch (Problem problem) {
      refusal = problem;
    }
    String token = match == null ? "" : match.token();
    this.client = new Client(token, address, head.headers().get("Source", ""));
    long announcedBytes = HttpUtil.getContentLength(head, 0L);
    if (match != null && match.route().handler() instanceof Route.FileHandler handler) {
      refusingOnProblem(() -> file = new FileBody(handler, announcedBytes));
      return;
    }
    // A body that comes without a token is dropped, or strangers could use up the memory of all.
    // So is that of a GET, which means nothing, and which a long poll would hold while it waits.
    if (!token.isEmpty() && fits(announcedBytes) && !head.method().equals(HttpMethod.GET)) {
      body =
          Unpooled.buffer(
              0,
              announcedBytes > 0 && !HttpUtil.isTransferEncodingChunked(head)
                  ? (int) announcedBytes
                  : server.limits.bodyBytes());
      lease = server.uploads.open(client, announcedBytes, this::onEvicted);
    }
  }

  Client client() {
    return client;
  }

  boolean isRefused() {
    return refusal != null;
  }

  /** Where it must wait for a turn. A long poll does not, as it would spend its turn on waiting. */
  Optional<ReadScheduler> queue() {
    if (match == null || match.token().isEmpty()) {
      return Optional.of(server.anonymous);
    }
    return isRead() && !match.query().containsKey("wait") && !match.route().isPaced()
        ? Optional.of(server.reads)
        : Optional.empty();
  }

  boolean wastesTime() {
    return tinyPartsDropped > MOST_TINY_PARTS;
  }

  void add(ByteBuf part) {
    int bytes = part.readableBytes();
    FileBody target = file;
    if (target != null) {
      refusingOnProblem(() -> target.add(part));
    } else if (body == null || lease == null) {
      tinyPartsDropped += bytes < TINY_PART_BYTES ? 1 : 0;
    } else if (bytes > 0 && fits(body.writerIndex() + bytes)) {
      lease.onProgress(bytes);
      if (lease.grow(bytes)) {
        body.writeBytes(part);
      }
    }
  }

  /**
   * How many times its time the client has earned: once for each part of a file that is as large as
   * any other body.
   */
  long extensions() {
    return file == null ? 0 : file.size() / server.limits.bodyBytes();
  }

  private void refusingOnProblem(Runnable action) {
    try {
      action.run();
    } catch (Problem problem) {
      refusal = problem;
      release();
    }
  }

  /** Runs the route. The future never fails, and completes on the server's thread. */
  CompletableFuture<Reply> answer(Executor thread) {
    return run(thread)
        .exceptionally(this::explain)
        .whenCompleteAsync((reply, never) -> finish(reply), thread);
  }

  /** Gives up the body. */
  void release() {
    if (lease != null) {
      lease.release();
    }
    if (file != null) {
      file.delete();
    }
    file = null;
    body = null;
  }

  private CompletableFuture<Reply> run(Executor thread) {
    if (match == null || refusal != null) {
      return CompletableFuture.failedFuture(Objects.requireNonNull(refusal));
    }
    byte[] bytes =
        body == null ? new byte[0] : ByteBufUtil.getBytes(body, 0, body.writerIndex(), false);
    body = null;
    if (lease != null) {
      lease.pin();
    }
    server.readsInProgress += isRead() ? 1 : 0;
    Router.Match route = match;
    return GzipBody.isAnnouncedBy(head)
        ? GzipBody.inflate(bytes, server.limits.bodyBytes())
            .thenComposeAsync(inflated -> handle(route, charged(inflated), thread), thread)
        : handle(route, bytes, thread);
  }

  /** An inflated body must find room like any other. */
  private byte[] charged(byte[] inflated) {
    release();
    lease = server.uploads.open(client, inflated.length, this::onEvicted);
    if (!lease.grow(inflated.length)) {
      throw Objects.requireNonNull(refusal);
    }
    lease.pin();
    return inflated;
  }

  private CompletableFuture<Reply> handle(Router.Match match, byte[] bytes, Executor thread) {
    Request request =
        new Request(
            match.arguments(),
            match.query(),
            head.headers(),
            bytes,
            arrival,
            match.token(),
            match.caller(),
            connection,
            server.readsInProgress + server.reads.queued(),
            thread);
    Route.Handler handler = file == null ? match.route().handler() : file::handle;
    CompletableFuture<Reply> reply =
        ifStillAdmitted(match, completedFuture(request)).thenCompose(handler::handle);
    return head.method().equals(HttpMethod.GET)
        ? (reply.isDone() ? reply : ifStillAdmitted(match, reply))
            .thenApply(it -> endingWithItsToken(match, unlessKnown(it, request)))
        : reply;
  }

  /** A client that names the answer's ETag in If-None-Match has it already. */
  private static Reply unlessKnown(Reply reply, Request request) {
    return reply instanceof Reply.Whole whole
            && whole.headers().containsKey("ETag")
            && Precondition.of(request).excludes(whole.headers().get("ETag"))
        ? new Reply.Whole(
            HttpResponseStatus.NOT_MODIFIED.code(),
            whole.mediaType(),
            whole.body(),
            whole.headers())
        : reply;
  }

  private Reply endingWithItsToken(Router.Match match, Reply reply) {
    return reply instanceof Reply.Endless endless
        ? new Reply.Endless(
            endless.mediaType(), () -> ifStillAdmitted(match, endless.chunks().get()))
        : reply;
  }

  /** A token may be revoked while a body arrives, or while a reader waits. */
  private <T> CompletableFuture<T> ifStillAdmitted(Router.Match match, CompletableFuture<T> step) {
    return step.thenApply(
        result -> {
          server.router.admit(match.route(), head, client.address());
          return result;
        });
  }

  private void finish(Reply reply) {
    release();
    server.readsInProgress -= isRead() ? 1 : 0;
    // The label is the route's pattern, which unlike the path holds no key.
    server.metrics.count(
        label,
        reply instanceof Reply.Whole whole ? whole.status() : 200,
        server.clock.read().monotonicMs() - arrival.monotonicMs());
  }

  private boolean isRead() {
    return match != null
        && refusal == null
        && (match.route().access() == Route.Access.READ
            || match.route().access() == Route.Access.METRICS);
  }

  private boolean fits(long bytes) {
    int most = server.limits.bodyBytes();
    if (bytes > most) {
      refusal = Problem.tooLarge("the body is too large: send at most " + most + " bytes");
      release();
    }
    return bytes <= most;
  }

  private void onEvicted() {
    refusal =
        Problem.overloaded(
            "this node is short of memory for requests, and this one came too slowly or its"
                + " sender has more than its share");
    body = null;
  }

  private Reply explain(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof Problem problem) {
      return problem.reply();
    }
    LOG.error("A request to {} met a bug", label, cause);
    return new Problem(500, "this node met a bug; its log has the details").reply();
  }
}

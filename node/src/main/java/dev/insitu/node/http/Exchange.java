package dev.insitu.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Objects;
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

  private final HttpRequest head;
  private final ArrivalClock.Arrival arrival;
  private Router.@Nullable Match match;

  /** Null once the request is refused or answered. */
  private @Nullable Upload upload;

  private @Nullable Problem refusal;

  Exchange(HttpRequest head, ArrivalClock.Arrival arrival, Router router, Upload.Room room) {
    this.head = head;
    this.arrival = arrival;
    try {
      match = router.route(head);
      upload = room.open(HttpUtil.getContentLength(head, 0L));
    } catch (Problem problem) {
      refusal = problem;
    }
  }

  boolean isRefused() {
    return refusal != null;
  }

  /** The route's pattern, which unlike the path holds no key. */
  String label() {
    return match == null ? "none" : match.route().method() + " " + match.route().pattern();
  }

  long arrivedMs() {
    return arrival.steadyMs();
  }

  /** A body sent without a token is dropped, or strangers could use up the room for all. */
  void add(ByteBuf part) {
    try {
      if (match != null && upload != null && match.route().access() != Route.Access.ANYONE) {
        upload.add(part);
      }
    } catch (Problem problem) {
      refusal = problem;
      release();
    }
  }

  /** Runs the route. The future never fails: every failure becomes a problem document. */
  CompletableFuture<Reply> answer(Executor thread) {
    if (match == null || upload == null) {
      return CompletableFuture.completedFuture(Objects.requireNonNull(refusal).reply());
    }
    Request request =
        new Request(
            match.arguments(), match.query(), head.headers(), upload.bytes(), arrival, thread);
    return CompletableFuture.completedFuture(request)
        .thenCompose(match.route().handler()::handle)
        .exceptionally(this::explain);
  }

  void release() {
    if (upload != null) {
      upload.release();
      upload = null;
    }
  }

  private Reply explain(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof Problem problem) {
      return problem.reply();
    }
    LOG.error("A request to {} met a bug", label(), cause);
    return new Problem(500, "this node met a bug; its log has the details").reply();
  }
}

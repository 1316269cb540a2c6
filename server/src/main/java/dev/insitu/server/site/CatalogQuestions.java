package dev.insitu.server.site;

import dev.insitu.connectors.KafkaSource;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CatalogAnswer;
import dev.insitu.protocol.proto.CatalogQuestion;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.server.runtime.NodeRuntime;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Asks the voters for the version of their catalog, and keeps the freshest answer. */
final class CatalogQuestions implements KafkaSource.CatalogCheck {
  /** How long an answer is waited for. After that none is, until one has come again. */
  private static final long PATIENCE_MS = 500;

  /** Under steady traffic, the next answer is there before the last one has run out. */
  private static final long RENEWAL_MS = Time.NOTICE_MS - PATIENCE_MS;

  private final NodeRuntime runtime;

  /** Its queue is bounded by the memory that the server grants to unanswered bodies. */
  private final Executor waiter =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("catalog-questions", true));

  private long askedMs = Long.MIN_VALUE;
  private boolean isCutOff;
  private CatalogAnswer latest = CatalogAnswer.newBuilder().setAskedMs(Long.MIN_VALUE).build();

  CatalogQuestions(NodeRuntime runtime) {
    this.runtime = runtime;
  }

  @Override
  public synchronized boolean confirms(long catalogVersion, long monotonicMs)
      throws InterruptedException {
    long nowMs = runtime.monotonicMs();
    if (askedMs <= nowMs - RENEWAL_MS
        || (latest.getAskedMs() < monotonicMs && !(isCutOff && askedMs > nowMs - PATIENCE_MS))) {
      ask(nowMs);
    }
    while (latest.getAskedMs() < monotonicMs && !isCutOff) {
      long leftMs = nowMs + PATIENCE_MS - runtime.monotonicMs();
      isCutOff = leftMs <= 0;
      if (!isCutOff) {
        wait(leftMs);
      }
    }
    return latest.getAskedMs() >= monotonicMs && latest.getVersion() <= catalogVersion;
  }

  /** The opposite of {@link #confirms}, for a thread that must not wait. */
  CompletableFuture<Boolean> doubts(long catalogVersion, long monotonicMs) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return !confirms(catalogVersion, monotonicMs);
          } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            return true;
          }
        },
        waiter);
  }

  private void ask(long nowMs) {
    askedMs = nowMs;
    CatalogQuestion question = CatalogQuestion.newBuilder().setAskedMs(nowMs).build();
    Message message =
        new Message.Envelope(MessageBody.newBuilder().setCatalogQuestion(question).build());
    runtime.topology().voters().forEach(node -> runtime.links().send(node, message));
  }

  synchronized void receive(String from, CatalogAnswer answer) {
    if (runtime.topology().coordinators().contains(from)
        && answer.getAskedMs() > latest.getAskedMs()
        && answer.getAskedMs() <= askedMs) {
      latest = answer;
      isCutOff = false;
      notifyAll();
    }
  }
}

package dev.insitu.coordinator.query;

import dev.insitu.coordinator.ingress.ShardDispatcher;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingWindow;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An owner's side of the {@link QueryClient}. A page of all keys costs every shard some work, so
 * only one is worked out at a time, for all who had asked for it when it was begun.
 */
public final class QueryServer {
  private record Asker(String node, long id) {}

  private record KeyQuestion(CompletableFuture<KeyStatus> answer, long sinceMs) {}

  private static final class PageQuestion {
    final Message.PendingQuery query;
    final long sinceMs;

    /** Null until it is its turn. */
    @Nullable Scan scan;

    PageQuestion(Message.PendingQuery query, long sinceMs) {
      this.query = query;
      this.sinceMs = sinceMs;
    }
  }

  private record Scan(
      long shards,
      List<CompletableFuture<List<PendingWindow>>> parts,
      CompletableFuture<List<PendingWindow>> page) {}

  private final ShardDispatcher shards;
  private final BiConsumer<String, Message> send;
  private final Map<Asker, KeyQuestion> keys = new LinkedHashMap<>();
  private final Map<Asker, PageQuestion> pages = new LinkedHashMap<>();

  public QueryServer(ShardDispatcher shards, BiConsumer<String, Message> send) {
    this.shards = shards;
    this.send = send;
  }

  /** The answer will count all that was saved before now. */
  public void receive(String from, Message.KeyQuery query, long nowMs) {
    Asker asker = new Asker(from, query.id());
    long shard = QueryClient.shardsOf(query.key()) & shards.owned();
    if (shard != Shards.NONE && keys.size() < QueryClient.MOST_OPEN && !keys.containsKey(asker)) {
      shards.dispatch(shard, nowMs);
      keys.put(
          asker,
          new KeyQuestion(
              shards.shard(Shards.of(query.key())).keyStatus(query.rule(), query.key(), nowMs),
              nowMs));
    }
  }

  public void receive(String from, Message.PendingQuery query, long nowMs) {
    if (pages.size() < QueryClient.MOST_OPEN) {
      pages.putIfAbsent(new Asker(from, query.id()), new PageQuestion(query, nowMs));
    }
  }

  /** Drops all questions, as shards have moved. Their askers repeat them. */
  public void clear() {
    keys.values().forEach(question -> question.answer().cancel(false));
    pages.values().forEach(QueryServer::cancel);
    keys.clear();
    pages.clear();
  }

  public void poll(long nowMs) {
    keys.entrySet().removeIf(entry -> finish(entry.getKey(), entry.getValue(), nowMs));
    pages.entrySet().removeIf(entry -> finish(entry.getKey(), entry.getValue(), nowMs));
    boolean scanning =
        pages.values().stream()
            .anyMatch(question -> question.scan != null && question.query.key().isEmpty());
    for (PageQuestion question : pages.values()) {
      if (question.scan == null && !question.query.key().isEmpty()) {
        question.scan = begin(question.query, QueryClient.shardsOf(question.query.key()));
      } else if (question.scan == null && !scanning) {
        scanning = true;
        Scan scan = begin(question.query, Shards.ALL);
        pages.values().stream()
            .filter(other -> isSamePage(other.query, question.query))
            .forEach(other -> other.scan = scan);
      }
    }
  }

  private Scan begin(Message.PendingQuery query, long wanted) {
    List<CompletableFuture<List<PendingWindow>>> parts = new ArrayList<>();
    Shards.forEach(
        wanted & shards.owned(),
        id -> parts.add(shards.shard(id).pending(query.key(), query.after(), query.limit())));
    return new Scan(
        wanted & shards.owned(),
        parts,
        CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
            .thenApply(
                all ->
                    QueryClient.firstOf(
                        parts.stream().flatMap(part -> part.join().stream()), query.limit())));
  }

  private boolean finish(Asker asker, KeyQuestion question, long nowMs) {
    if (question.answer().isDone()) {
      send.accept(asker.node(), new Message.KeyAnswer(asker.id(), question.answer().join()));
      return true;
    }
    return QueryClient.isGivenUp(question.sinceMs(), nowMs) && question.answer().cancel(false);
  }

  private boolean finish(Asker asker, PageQuestion question, long nowMs) {
    Scan scan = question.scan;
    if (scan != null && scan.page().isDone()) {
      if (!scan.page().isCompletedExceptionally()) {
        send.accept(
            asker.node(), new Message.PendingAnswer(asker.id(), scan.shards(), scan.page().join()));
      }
      return true;
    }
    boolean givenUp = QueryClient.isGivenUp(question.sinceMs, nowMs);
    if (givenUp) {
      cancel(question);
    }
    return givenUp;
  }

  private static void cancel(PageQuestion question) {
    if (question.scan != null) {
      question.scan.parts().forEach(part -> part.cancel(false));
    }
  }

  private static boolean isSamePage(Message.PendingQuery one, Message.PendingQuery other) {
    return one.key().equals(other.key())
        && one.after().equals(other.after())
        && one.limit() == other.limit();
  }
}

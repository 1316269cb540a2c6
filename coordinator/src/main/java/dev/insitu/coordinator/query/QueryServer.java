package dev.insitu.coordinator.query;

import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingPage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An owner's side of the {@link QueryClient}. A page of all keys costs every shard some work, so
 * only a few are worked out at a time, each for all who had asked for it when it was begun.
 */
public final class QueryServer {
  private static final int MOST_PAGES = 4;

  private record Asker(String node, long id) {}

  private record KeyQuestion(CompletableFuture<KeyStatus> answer, long sinceMs) {}

  private static final class PageQuestion {
    final Message.PendingQuery query;
    final long sinceMs;

    /** Null until it is its turn. */
    @Nullable PageMerge scan;

    PageQuestion(Message.PendingQuery query, long sinceMs) {
      this.query = query;
      this.sinceMs = sinceMs;
    }
  }

  private final ShardDispatcher shards;
  private final BiConsumer<String, Message> send;
  private final Map<Asker, KeyQuestion> keys = new LinkedHashMap<>();
  private final Map<Asker, PageQuestion> pages = new LinkedHashMap<>();

  public QueryServer(ShardDispatcher shards, BiConsumer<String, Message> send) {
    this.shards = shards;
    this.send = send;
  }

  /**
   * The answer will count all that was saved before now. A site whose clock is ahead has dated some
   * of that a little later, so the window ends later too.
   */
  public void receive(String from, Message.KeyQuery query, long nowMs) {
    Asker asker = new Asker(from, query.id());
    long shard = QueryClient.shardsOf(query.key()) & shards.owned();
    if (shard != Shards.NONE && keys.size() < QueryClient.MOST_OPEN && !keys.containsKey(asker)) {
      shards.dispatch(shard, nowMs);
      keys.put(
          asker,
          new KeyQuestion(
              shards
                  .shard(Shards.of(query.key()))
                  .keyStatus(query.rule(), query.key(), nowMs + Time.CLOCK_TOLERANCE_MS),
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
    long scans =
        pages.values().stream()
            .filter(question -> question.scan != null && question.query.key().isEmpty())
            .map(question -> question.scan)
            .distinct()
            .count();
    for (PageQuestion question : pages.values()) {
      if (question.scan == null && !question.query.key().isEmpty()) {
        question.scan = begin(question.query, QueryClient.shardsOf(question.query.key()));
      } else if (question.scan == null && scans < MOST_PAGES) {
        scans++;
        PageMerge scan = begin(question.query, Shards.ALL);
        pages.values().stream()
            .filter(other -> other.scan == null && isSamePage(other.query, question.query))
            .forEach(other -> other.scan = scan);
      }
    }
  }

  private PageMerge begin(Message.PendingQuery query, long wanted) {
    return new PageMerge(shards, query, wanted & shards.owned());
  }

  private boolean finish(Asker asker, KeyQuestion question, long nowMs) {
    if (question.answer().isDone()) {
      send.accept(asker.node(), new Message.KeyAnswer(asker.id(), question.answer().join()));
      return true;
    }
    return QueryClient.isGivenUp(question.sinceMs(), nowMs) && question.answer().cancel(false);
  }

  private boolean finish(Asker asker, PageQuestion question, long nowMs) {
    PageMerge scan = question.scan;
    PendingPage page = scan == null ? null : scan.poll();
    if (scan != null && page != null) {
      send.accept(asker.node(), new Message.PendingAnswer(asker.id(), scan.shards(), page));
      return true;
    } else if (scan != null && scan.isCancelled()) {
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
      question.scan.cancel();
    }
  }

  private static boolean isSamePage(Message.PendingQuery one, Message.PendingQuery other) {
    return one.key().equals(other.key())
        && one.after().equals(other.after())
        && one.limit() == other.limit();
  }
}

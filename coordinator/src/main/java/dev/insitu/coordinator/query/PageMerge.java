package dev.insitu.coordinator.query;

import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.PendingWindow.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Puts one page of pending windows together from some shards. Keys are spread evenly, so each shard
 * is first asked for little more than its share. Only one that may have more for the page is asked
 * again.
 */
final class PageMerge {
  private static final int SPARE_WINDOWS = 6;

  private record Part(int shard, int limit, CompletableFuture<PendingPage> answer) {}

  private final ShardDispatcher dispatcher;
  private final Message.PendingQuery query;
  private final long shards;
  private List<Part> parts = new ArrayList<>();
  private PendingPage page = PendingPage.EMPTY;

  PageMerge(ShardDispatcher dispatcher, Message.PendingQuery query, long shards) {
    this.dispatcher = dispatcher;
    this.query = query;
    this.shards = shards;
    long share = 2L * query.limit() / Math.max(1, Long.bitCount(shards)) + SPARE_WINDOWS;
    int limit = (int) Math.min(query.limit(), share);
    Shards.forEach(shards, shard -> parts.add(ask(shard, query.after(), limit)));
  }

  long shards() {
    return shards;
  }

  /** The page, once it is whole. It never is if it has been cancelled. */
  @Nullable PendingPage poll() {
    if (parts.isEmpty()) {
      return page;
    } else if (!parts.stream().allMatch(part -> part.answer().isDone()) || isCancelled()) {
      return null;
    }
    List<PendingPage> answers = parts.stream().map(part -> part.answer().join()).toList();
    PendingPage all =
        new PendingPage(
            answers.stream().flatMap(answer -> answer.windows().stream()).toList(),
            answers.stream().allMatch(PendingPage::complete));
    page = page.merge(all, query.limit());
    List<Part> further = new ArrayList<>();
    for (Part part : parts) {
      List<PendingWindow> windows = part.answer().join().windows();
      if (windows.size() == part.limit() && hasRoomAfter(lastOf(windows))) {
        further.add(ask(part.shard(), lastOf(windows), query.limit()));
      }
    }
    parts = further;
    return parts.isEmpty() ? page : null;
  }

  boolean isCancelled() {
    return parts.stream().anyMatch(part -> part.answer().isCompletedExceptionally());
  }

  void cancel() {
    parts.forEach(part -> part.answer().cancel(false));
  }

  private Part ask(int shard, Cursor after, int limit) {
    return new Part(shard, limit, dispatcher.shard(shard).pending(query.key(), after, limit));
  }

  private boolean hasRoomAfter(Cursor cursor) {
    return page.windows().size() < query.limit() || cursor.compareTo(lastOf(page.windows())) < 0;
  }

  private static Cursor lastOf(List<PendingWindow> windows) {
    return windows.get(windows.size() - 1).cursor();
  }
}

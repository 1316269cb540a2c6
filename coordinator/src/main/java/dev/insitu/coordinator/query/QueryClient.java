package dev.insitu.coordinator.query;

import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks the owners of shards, again and again until they answer or the question is given up. */
public final class QueryClient {
  static final int MOST_OPEN = 4096;

  private static final class Question<T> {
    final CompletableFuture<T> answer = new CompletableFuture<>();
    PendingPage gathered = PendingPage.EMPTY;
    final Message query;
    final long sinceMs;
    long unanswered;
    long askedMs = Time.MIN_TIME;
    @Nullable Assignment askedUnder;

    Question(Message query, long shards, long sinceMs) {
      this.query = query;
      this.unanswered = shards;
      this.sinceMs = sinceMs;
    }
  }

  private final BiConsumer<String, Message> send;
  private final Map<Long, Question<KeyStatus>> keys = new LinkedHashMap<>();
  private final Map<Long, Question<PendingPage>> pages = new LinkedHashMap<>();

  private long nextId;

  /** The way to send must also deliver what this coordinator sends to itself. */
  public QueryClient(BiConsumer<String, Message> send) {
    this.send = send;
  }

  public CompletableFuture<KeyStatus> keyStatus(String rule, String key, long nowMs) {
    long id = newId(nowMs);
    return ask(keys, id, new Question<>(new Message.KeyQuery(id, rule, key), shardsOf(key), nowMs));
  }

  public CompletableFuture<PendingPage> pending(
      String key, PendingWindow.Cursor after, int limit, long nowMs) {
    long id = newId(nowMs);
    long shards = key.isEmpty() ? Shards.ALL : shardsOf(key);
    return ask(
        pages, id, new Question<>(new Message.PendingQuery(id, key, after, limit), shards, nowMs));
  }

  public void receive(Message.KeyAnswer answer) {
    Optional.ofNullable(keys.remove(answer.id()))
        .ifPresent(question -> question.answer.complete(answer.status()));
  }

  public void receive(Message.PendingAnswer answer) {
    Question<PendingPage> question = pages.get(answer.id());
    if (question == null || (question.unanswered & answer.shards()) == Shards.NONE) {
      return;
    }
    // An owner that has gained shards answers for its old ones again. Their new windows must count
    // too, since they may have pushed others off its page.
    Set<PendingWindow.Cursor> seen =
        question.gathered.windows().stream().map(PendingWindow::cursor).collect(Collectors.toSet());
    List<PendingWindow> unseen =
        answer.page().windows().stream().filter(window -> !seen.contains(window.cursor())).toList();
    question.gathered =
        question.gathered.merge(
            new PendingPage(unseen, answer.page().complete()),
            ((Message.PendingQuery) question.query).limit());
    question.unanswered &= ~answer.shards();
    if (question.unanswered == Shards.NONE) {
      pages.remove(answer.id());
      question.answer.complete(question.gathered);
    }
  }

  /** A page is not asked for unless it is known who is heard, as it would lack a site's windows. */
  public void poll(Assignment assignment, boolean knowsWhoIsHeard, long nowMs) {
    keys.values().removeIf(question -> repeat(question, assignment, true, nowMs));
    pages.values().removeIf(question -> repeat(question, assignment, knowsWhoIsHeard, nowMs));
  }

  static boolean isGivenUp(long sinceMs, long nowMs) {
    return Math.abs(nowMs - sinceMs) > 3 * Timeouts.ALERT_DEADLINE_MS / 2;
  }

  static long shardsOf(String key) {
    return Shards.only(Shards.of(key));
  }

  /**
   * Ids follow the clock, so that a late answer to an earlier life of this process fits nothing.
   */
  private long newId(long nowMs) {
    nextId = Math.max(nextId + 1, nowMs << 8);
    return nextId;
  }

  private <T> CompletableFuture<T> ask(Map<Long, Question<T>> open, long id, Question<T> question) {
    if (open.size() >= MOST_OPEN) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("too many questions are open"));
    }
    open.put(id, question);
    return question.answer;
  }

  /** Returns whether the question is given up. */
  private boolean repeat(Question<?> question, Assignment assignment, boolean mayAsk, long nowMs) {
    if (isGivenUp(question.sinceMs, nowMs)) {
      question.answer.completeExceptionally(
          new IllegalStateException("no active coordinator answered"));
      return true;
    }
    if (mayAsk
        && (nowMs - question.askedMs >= 3 * Timeouts.ROUND_TRIP_MS
            || !assignment.equals(question.askedUnder))) {
      question.askedUnder = assignment;
      question.askedMs = nowMs;
      assignment.members().stream()
          .filter(member -> (assignment.shardsOf(member) & question.unanswered) != 0)
          .forEach(owner -> send.accept(owner, question.query));
    }
    return false;
  }
}

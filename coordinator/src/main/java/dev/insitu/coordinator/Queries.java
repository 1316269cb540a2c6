package dev.insitu.coordinator;

import dev.insitu.protocol.KeyStatus;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.PendingWindow;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Clients' questions about keys. Any coordinator takes a question and puts it to every team; the
 * active one {@link Answers}.
 */
final class Queries {
  private static final long ASK_EVERY_MS = 600;
  private static final long GIVE_UP_MS = 3_000;
  static final int MOST_OPEN = 4096;

  private static final class Asked<T> {
    final CompletableFuture<T> answer = new CompletableFuture<>();
    final Map<String, List<PendingWindow>> parts = new HashMap<>();
    final Message query;
    final List<String> addressees;
    final long sinceMs;
    long askedMs = Time.DAWN;

    Asked(Message query, List<String> addressees, long sinceMs) {
      this.query = query;
      this.addressees = addressees;
      this.sinceMs = sinceMs;
    }
  }

  private final Topology topology;
  private final BiConsumer<String, Message> send;
  private final Map<Long, Asked<KeyStatus>> keys = new LinkedHashMap<>();
  private final Map<Long, Asked<List<PendingWindow>>> lists = new LinkedHashMap<>();

  private long nextId;

  /** The way to send must also deliver what this coordinator sends to itself. */
  Queries(Topology topology, BiConsumer<String, Message> send) {
    this.topology = topology;
    this.send = send;
  }

  CompletableFuture<KeyStatus> keyStatus(String rule, String key, long nowMs) {
    List<String> owners =
        topology.teams().stream()
            .map(team -> team.members().get(Docket.shardOf(key, team.members().size())))
            .toList();
    long id = newId(nowMs);
    return ask(keys, id, new Asked<>(new Message.KeyQuery(id, rule, key), owners, nowMs));
  }

  CompletableFuture<List<PendingWindow>> pending(
      String key, PendingWindow.Cursor after, int limit, long nowMs) {
    long id = newId(nowMs);
    return ask(
        lists,
        id,
        new Asked<>(
            new Message.PendingQuery(id, key, after, limit), topology.coordinators(), nowMs));
  }

  void receive(Message.KeyAnswer answer) {
    Optional.ofNullable(keys.remove(answer.id()))
        .ifPresent(asked -> asked.answer.complete(answer.status()));
  }

  void receive(String from, Message.PendingAnswer answer) {
    Asked<List<PendingWindow>> asked = lists.get(answer.id());
    if (asked == null) {
      return;
    }
    asked.parts.put(from, answer.windows());
    List<String> team = topology.teamOf(from).members();
    if (asked.parts.keySet().containsAll(team)) {
      lists.remove(answer.id());
      asked.answer.complete(
          team.stream()
              .flatMap(member -> asked.parts.getOrDefault(member, List.of()).stream())
              .sorted(Comparator.comparing(PendingWindow::cursor))
              .limit(((Message.PendingQuery) asked.query).limit())
              .toList());
    }
  }

  void poll(long nowMs) {
    keys.values().removeIf(asked -> repeat(asked, nowMs));
    lists.values().removeIf(asked -> repeat(asked, nowMs));
  }

  static boolean isGivenUp(long sinceMs, long nowMs) {
    return Math.abs(nowMs - sinceMs) > GIVE_UP_MS;
  }

  /**
   * Ids follow the clock, so that a late answer to an earlier life of this process fits nothing.
   */
  private long newId(long nowMs) {
    nextId = Math.max(nextId + 1, nowMs << 8);
    return nextId;
  }

  private <T> CompletableFuture<T> ask(Map<Long, Asked<T>> open, long id, Asked<T> asked) {
    if (open.size() >= MOST_OPEN) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("too many questions are open"));
    }
    open.put(id, asked);
    return asked.answer;
  }

  /** Returns whether the question is given up. */
  private boolean repeat(Asked<?> asked, long nowMs) {
    if (isGivenUp(asked.sinceMs, nowMs)) {
      asked.answer.completeExceptionally(
          new IllegalStateException("no active coordinator answered"));
      return true;
    }
    if (nowMs - asked.askedMs >= ASK_EVERY_MS) {
      asked.askedMs = nowMs;
      asked.addressees.forEach(addressee -> send.accept(addressee, asked.query));
    }
    return false;
  }
}

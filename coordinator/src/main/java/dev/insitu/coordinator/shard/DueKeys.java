package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.protocol.Time;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The keys of one lane and shard that wait to be evaluated. They fall into three queues that take
 * turns, each in the order of its deadlines: keys of which some site spoke in a short report, keys
 * that came only in bulk from several sites, and those that came in bulk from one. A flood fills
 * one of the last two, and so delays few keys but its own.
 */
final class DueKeys {
  private final List<Set<OpenKey>> queues =
      List.of(new LinkedHashSet<>(), new LinkedHashSet<>(), new LinkedHashSet<>());
  private int turn;

  int size() {
    return queues.get(0).size() + queues.get(1).size() + queues.get(2).size();
  }

  /** Adds the key, or moves it to the queue that it now belongs in. */
  void add(OpenKey key, long nowMs) {
    Set<OpenKey> queue = queues.get(!key.onlyInBulk ? 0 : contributors(key.state) > 1 ? 1 : 2);
    if (!queue.contains(key)) {
      key.dueSinceMs = remove(key) ? key.dueSinceMs : nowMs;
      queue.add(key);
    }
  }

  boolean remove(OpenKey key) {
    return queues.get(0).remove(key) || queues.get(1).remove(key) || queues.get(2).remove(key);
  }

  /** Some key must be due. */
  OpenKey take() {
    do {
      turn = (turn + 1) % queues.size();
    } while (queues.get(turn).isEmpty());
    OpenKey next = queues.get(turn).iterator().next();
    queues.get(turn).remove(next);
    return next;
  }

  /** Since when the first key has waited that did not come in bulk, or {@link Time#MAX_TIME}. */
  long urgentSinceMs() {
    return queues.get(0).isEmpty() ? Time.MAX_TIME : queues.get(0).iterator().next().dueSinceMs;
  }

  long delayMs(long nowMs) {
    long delayMs = 0;
    for (Set<OpenKey> queue : queues) {
      delayMs =
          queue.isEmpty() ? delayMs : Math.max(delayMs, nowMs - queue.iterator().next().dueSinceMs);
    }
    return delayMs;
  }

  private static int contributors(KeyState state) {
    int contributors = 0;
    for (int i = 0; i < state.parties().size() && contributors < 2; i++) {
      contributors += state.parties().get(i).contributes() ? 1 : 0;
    }
    return contributors;
  }
}

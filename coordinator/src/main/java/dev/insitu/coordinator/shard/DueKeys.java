package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.protocol.Time;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The keys of one lane and shard that wait to be evaluated. They fall into four queues that take
 * turns, each in the order of its deadlines: keys of which some site spoke in a short report, the
 * same once they have an urgent pull, keys that came only in bulk from several sites, and those
 * that came in bulk from one. A flood fills one of the last two, and so delays few keys but its
 * own. A takeover fills the first, which an alert then passes only once.
 *
 * <p>The work of rules that lag or are preparing waits in a queue of its own, for an idle worker.
 */
final class DueKeys {
  private final List<Set<OpenKey>> queues =
      Stream.<Set<OpenKey>>generate(LinkedHashSet::new).limit(4).toList();

  /** With the time at which each was added. A key may be in one of the other queues as well. */
  private final Map<OpenKey, Long> postponed = new LinkedHashMap<>();

  private int size;
  private int turn;

  int size() {
    return size;
  }

  /** Adds the key, or moves it to the queue that it now belongs in. */
  void add(OpenKey key, long nowMs) {
    Set<OpenKey> queue = queues.get(queueOf(key));
    if (!queue.contains(key)) {
      key.dueSinceMs = remove(key) ? key.dueSinceMs : nowMs;
      queue.add(key);
      key.due = true;
      size++;
    }
  }

  private static int queueOf(OpenKey key) {
    if (key.onlyInBulk) {
      return contributors(key.state) > 1 ? 2 : 3;
    }
    return key.hasUrgentPull() ? 1 : 0;
  }

  private boolean remove(OpenKey key) {
    if (!key.due) {
      return false;
    }
    queues.forEach(queue -> queue.remove(key));
    key.due = false;
    size--;
    return true;
  }

  /** Some key must be due. */
  OpenKey take() {
    do {
      turn = (turn + 1) % queues.size();
    } while (queues.get(turn).isEmpty());
    OpenKey next = queues.get(turn).iterator().next();
    remove(next);
    return next;
  }

  void postpone(OpenKey key, long nowMs) {
    postponed.putIfAbsent(key, nowMs);
  }

  boolean hasPostponed() {
    return !postponed.isEmpty();
  }

  boolean isPostponed(OpenKey key) {
    return postponed.containsKey(key);
  }

  /** Some key must be postponed. */
  OpenKey takePostponed() {
    OpenKey next = postponed.keySet().iterator().next();
    forget(next);
    return next;
  }

  void forget(OpenKey key) {
    remove(key);
    postponed.remove(key);
  }

  long postponedForMs(long nowMs) {
    return postponed.isEmpty() ? 0 : nowMs - postponed.values().iterator().next();
  }

  /** Since when the first key has waited that did not come in bulk, or {@link Time#MAX_TIME}. */
  long urgentSinceMs() {
    return Math.min(sinceMs(queues.get(0)), sinceMs(queues.get(1)));
  }

  private static long sinceMs(Set<OpenKey> queue) {
    return queue.isEmpty() ? Time.MAX_TIME : queue.iterator().next().dueSinceMs;
  }

  long delayMs(long nowMs) {
    long delayMs = 0;
    for (Set<OpenKey> queue : queues) {
      delayMs = Math.max(delayMs, nowMs - sinceMs(queue));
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

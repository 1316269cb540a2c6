package dev.insitu.coordinator.shard;

import dev.insitu.protocol.clock.Time;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;

/** First-in, first-out queues of keys that take turns. A key is in at most one of them. */
final class KeyQueues {
  static final int NONE = -1;

  private record Place(int queue, long sinceMs) {}

  /** In the order of their next turns. None is empty. */
  private final Map<Integer, Set<OpenKey>> queues = new LinkedHashMap<>();

  private final Map<OpenKey, Place> places = new HashMap<>();

  int size() {
    return places.size();
  }

  int sizeOf(int queue) {
    return queues.getOrDefault(queue, Set.of()).size();
  }

  /** The queue that holds the key, or {@link #NONE}. */
  int queueOf(OpenKey key) {
    Place place = places.get(key);
    return place == null ? NONE : place.queue;
  }

  /** Puts the key last in a queue. If it was in another, it has still been waiting since then. */
  void add(int queue, OpenKey key, long nowMs) {
    Place before = places.get(key);
    remove(key);
    places.put(key, new Place(queue, before == null ? nowMs : before.sinceMs));
    queues.computeIfAbsent(queue, unused -> new LinkedHashSet<>()).add(key);
  }

  void remove(OpenKey key) {
    Place place = places.remove(key);
    if (place != null) {
      queues.computeIfPresent(
          place.queue, (unused, keys) -> keys.remove(key) && keys.isEmpty() ? null : keys);
    }
  }

  /** The first of the chosen queues in the order of turns, or {@link #NONE}. */
  int next(IntPredicate chosen) {
    for (int queue : queues.keySet()) {
      if (chosen.test(queue)) {
        return queue;
      }
    }
    return NONE;
  }

  /** Takes a queue's first key, and gives all other queues a turn before its next. */
  OpenKey take(int queue) {
    Set<OpenKey> keys = Objects.requireNonNull(queues.remove(queue));
    queues.put(queue, keys);
    OpenKey first = keys.iterator().next();
    remove(first);
    return first;
  }

  /** Since when the first keys of the chosen queues have waited, or {@link Time#MAX_TIME}. */
  long sinceMs(IntPredicate chosen) {
    long sinceMs = Time.MAX_TIME;
    for (Map.Entry<Integer, Set<OpenKey>> queue : queues.entrySet()) {
      if (chosen.test(queue.getKey())) {
        Place first = Objects.requireNonNull(places.get(queue.getValue().iterator().next()));
        sinceMs = Math.min(sinceMs, first.sinceMs);
      }
    }
    return sinceMs;
  }
}

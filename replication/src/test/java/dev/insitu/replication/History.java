package dev.insitu.replication;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Checks what the clients and the replicas of a group have seen against the one sequence that a log
 * promises. Every entry's text must be unique. Safe for concurrent use.
 */
final class History {
  private final Map<Long, String> textAt = new ConcurrentHashMap<>();
  private final Map<String, Long> indexOf = new ConcurrentHashMap<>();
  private final NavigableMap<Long, String> acknowledged = new ConcurrentSkipListMap<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();

  /** Some replica has applied this entry. */
  void applied(long index, String text) {
    String earlier = textAt.putIfAbsent(index, text);
    require(earlier == null || earlier.equals(text), "%d was %s, then %s", index, earlier, text);
    Long place = indexOf.putIfAbsent(text, index);
    require(place == null || place == index, "%s is at both %d and %d", text, place, index);
  }

  /** An append that began after {@code before} was acknowledged has been answered. */
  void acknowledged(long before, long index, String text) {
    require(index > before, "%s got %d after %d was acknowledged", text, index, before);
    applied(index, text);
    acknowledged.put(index, text);
  }

  /** A barrier that began after {@code before} was acknowledged has passed at this replica. */
  void passedBarrier(long before, NavigableMap<Long, String> replica) {
    require(
        before == 0 || replica.isEmpty() || replica.ceilingKey(before) != null,
        "a barrier passed before entry %d was applied",
        before);
  }

  /** A replica that is up to date must hold each acknowledged entry in this range. */
  void holdsAll(String member, Map<Long, String> replica, long first, long last) {
    acknowledged
        .subMap(first, true, last, true)
        .forEach(
            (index, text) ->
                require(text.equals(replica.get(index)), "%s lost %s at %d", member, text, index));
  }

  long lastAcknowledged() {
    return acknowledged.isEmpty() ? 0 : acknowledged.lastKey();
  }

  int acknowledgements() {
    return acknowledged.size();
  }

  List<String> violations() {
    return List.copyOf(violations);
  }

  private void require(boolean holds, String violation, Object... details) {
    if (!holds && violations.size() < 20) {
      violations.add(violation.formatted(details));
    }
  }
}

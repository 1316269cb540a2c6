package dev.insitu.coordinator.marks;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Command.Mark;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The marks that this coordinator has made, and has yet to see in the log. They are sent again
 * until it does, even if their shard has moved meanwhile, as nobody else may know of their events.
 * Safe for concurrent use.
 */
public final class UnloggedMarks {
  /** With so many waiting, the log is too slow for what the sites send. */
  private static final int MANY = 1 << 15;

  /** About what a mark takes in an entry, beside its key. */
  private static final int MARK_BYTES = 10;

  /** Some marks of one key, which reach the log together. */
  static final class OfKey {
    final String key;
    final int shard;

    final List<CompletableFuture<Void>> waiters = new ArrayList<>(0);

    List<Mark> marks = new ArrayList<>(1);

    /** How many there were when they were last joined. */
    int joinedSize = 1;

    boolean isQueued = true;

    /** A replay from this beat would bring their events again. */
    long sinceBeat = Long.MAX_VALUE;

    OfKey(String key) {
      this.key = key;
      this.shard = Shards.of(key);
    }

    CompletableFuture<Void> whenLogged() {
      if (waiters.isEmpty()) {
        waiters.add(new CompletableFuture<>());
      }
      return waiters.get(0);
    }

    int bytes() {
      return key.length() / 2 + MARK_BYTES * marks.size();
    }
  }

  /** The parts that depend on one entry, and the command that it must hold. */
  public record Taken(List<OfKey> parts, Optional<Command> command) {}

  /** By key, the parts in flight and then the queued one. A list is replaced, and never changed. */
  private final Map<String, List<OfKey>> parts = new ConcurrentHashMap<>();

  /** It may also hold parts that have been taken out of their turn. */
  private final Deque<OfKey> queue = new ArrayDeque<>();

  /** How many parts have each {@link OfKey#sinceBeat}. */
  private final Long2IntSortedMap sinceBeats = new Long2IntAVLTreeMap();

  /** How many marks are queued, by shard and site. There are no zeros. */
  private final List<Object2IntOpenHashMap<String>> counts =
      Stream.<Object2IntOpenHashMap<String>>generate(Object2IntOpenHashMap::new)
          .limit(Shards.COUNT)
          .toList();

  private int count;
  private long bytesInFlight;
  private long latestBeat = Long.MIN_VALUE;

  /**
   * Takes some marks of one key.
   *
   * @param beat the present one
   * @param sinceBeat a replay from this beat would bring their events again
   */
  public synchronized void add(String key, List<Mark> marks, long beat, long sinceBeat) {
    latestBeat = Math.max(latestBeat, beat);
    enqueue(key, marks, sinceBeat);
  }

  /** A mark leaves here only once the state machine has it, so ask here first. */
  public List<Mark> of(String key) {
    // Most keys have none, and the shards need no lock to find that out.
    if (!parts.containsKey(key)) {
      return List.of();
    }
    synchronized (this) {
      return marksOf(partsOf(key));
    }
  }

  /** Completes when the log has all the marks that these keys have now. */
  public synchronized CompletableFuture<Void> whenLogged(Collection<String> keys) {
    // What a client waits for goes first.
    queuedOf(keys).filter(part -> part.waiters.isEmpty()).forEach(queue::addFirst);
    return CompletableFuture.allOf(
        keys.stream()
            .flatMap(key -> partsOf(key).stream())
            .map(OfKey::whenLogged)
            .toArray(CompletableFuture[]::new));
  }

  /** A replay from this beat would bring the events of all marks again. */
  public synchronized long sinceBeat() {
    return sinceBeats.isEmpty() ? Long.MAX_VALUE : sinceBeats.firstLongKey();
  }

  public synchronized int queued() {
    return count;
  }

  public synchronized boolean areMany() {
    return count >= MANY;
  }

  /** Tells how many of a shard's marks are queued for each site. */
  public synchronized void countBySite(int shard, ObjIntConsumer<String> visitor) {
    counts
        .get(shard)
        .object2IntEntrySet()
        .fastForEach(it -> visitor.accept(it.getKey(), it.getIntValue()));
  }

  /** The next for an entry of about this size, unless so many bytes are in flight already. */
  public synchronized Taken takeNext(int entryBytes, int mostInFlight) {
    List<OfKey> taken = new ArrayList<>(0);
    long untilBytes = Math.min(mostInFlight, bytesInFlight + entryBytes);
    while (!queue.isEmpty() && bytesInFlight < untilBytes) {
      OfKey next = queue.remove();
      if (next.isQueued) {
        taken.add(take(next));
      }
    }
    return new Taken(taken, commandFor(taken));
  }

  /**
   * Takes these keys out of their turn. What is in flight of them comes again, as an earlier entry
   * may be lost while a later one is not.
   */
  public synchronized Taken takeAll(Collection<String> keys) {
    List<OfKey> taken = queuedOf(keys).map(this::take).toList();
    return new Taken(
        taken, commandFor(keys.stream().flatMap(key -> partsOf(key).stream()).toList()));
  }

  /** The entry that took these has been applied here, or else may be lost. */
  public void finish(Taken taken, boolean applied) {
    leaveFlight(taken.parts(), applied);
    if (applied) {
      taken.parts().forEach(part -> part.waiters.forEach(waiter -> waiter.complete(null)));
    }
  }

  private OfKey take(OfKey part) {
    part.isQueued = false;
    join(part);
    count(part, part.marks, -1);
    bytesInFlight += part.bytes();
    return part;
  }

  private Optional<Command> commandFor(List<OfKey> some) {
    return some.isEmpty()
        ? Optional.empty()
        : Optional.of(new Command.Sent(latestBeat, marksOf(some)));
  }

  private static List<Mark> marksOf(List<OfKey> some) {
    List<Mark> marks = new ArrayList<>(some.size());
    some.forEach(part -> marks.addAll(part.marks));
    return marks;
  }

  private synchronized void leaveFlight(List<OfKey> landed, boolean applied) {
    for (OfKey part : landed) {
      if (!applied) {
        enqueue(part.key, part.marks, part.sinceBeat).waiters.addAll(part.waiters);
      }
      parts.computeIfPresent(
          part.key,
          (key, own) -> own.size() == 1 ? null : own.stream().filter(it -> it != part).toList());
      bytesInFlight -= part.bytes();
      forgetSinceBeat(part);
    }
  }

  private OfKey enqueue(String key, List<Mark> marks, long sinceBeat) {
    List<OfKey> own = partsOf(key);
    OfKey part = queuedAmong(own);
    if (part == null) {
      part = new OfKey(key);
      queue.add(part);
      parts.put(
          key,
          own.isEmpty() ? List.of(part) : Stream.concat(own.stream(), Stream.of(part)).toList());
    } else {
      forgetSinceBeat(part);
    }
    part.marks.addAll(marks);
    count(part, marks, 1);
    if (part.marks.size() >= 2 * part.joinedSize) {
      join(part);
    }
    part.sinceBeat = Math.min(part.sinceBeat, sinceBeat);
    sinceBeats.put(part.sinceBeat, sinceBeats.get(part.sinceBeat) + 1);
    return part;
  }

  /** A hot key has marks of all sites, and sorting them for each new one would take too long. */
  private void join(OfKey part) {
    if (part.marks.size() > part.joinedSize) {
      count(part, part.marks, -1);
      part.marks = new ArrayList<>(Mark.joined(part.marks));
      part.joinedSize = part.marks.size();
      count(part, part.marks, 1);
    }
  }

  private void forgetSinceBeat(OfKey part) {
    if (sinceBeats.put(part.sinceBeat, sinceBeats.get(part.sinceBeat) - 1) == 1) {
      sinceBeats.remove(part.sinceBeat);
    }
  }

  private List<OfKey> partsOf(String key) {
    return parts.getOrDefault(key, List.of());
  }

  private Stream<OfKey> queuedOf(Collection<String> keys) {
    return keys.stream().flatMap(key -> Stream.ofNullable(queuedAmong(partsOf(key))));
  }

  private static @Nullable OfKey queuedAmong(List<OfKey> own) {
    return own.isEmpty() || !own.get(own.size() - 1).isQueued ? null : own.get(own.size() - 1);
  }

  private void count(OfKey part, List<Mark> marks, int sign) {
    Object2IntOpenHashMap<String> bySite = counts.get(part.shard);
    for (Mark mark : marks) {
      if (bySite.addTo(mark.site(), sign) == -sign) {
        bySite.removeInt(mark.site());
      }
    }
    count += sign * marks.size();
  }
}

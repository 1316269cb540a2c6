package dev.insitu.coordinator.marks;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Command.Mark;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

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

    final List<CompletableFuture<Void>> waiters = new ArrayList<>(0);

    List<Mark> marks = List.of();

    /** A replay from this beat would bring their events again. */
    long sinceBeat = Long.MAX_VALUE;

    OfKey(String key) {
      this.key = key;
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

  private final Map<String, OfKey> queued = new LinkedHashMap<>();
  private final Map<String, List<OfKey>> inFlight = new HashMap<>();

  /** The queued keys for which an answer to a client waits. They go first. */
  private final Set<String> awaited = new LinkedHashSet<>();

  /** How many marks are queued, by shard and site. */
  private final List<Map<String, Integer>> counts =
      Stream.<Map<String, Integer>>generate(HashMap::new).limit(Shards.COUNT).toList();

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
  public synchronized List<Mark> of(String key) {
    return partsOf(key).stream().flatMap(part -> part.marks.stream()).toList();
  }

  /** Completes when the log has all the marks that these keys have now. */
  public synchronized CompletableFuture<Void> whenLogged(Collection<String> keys) {
    keys.stream().filter(queued::containsKey).forEach(awaited::add);
    return CompletableFuture.allOf(
        keys.stream()
            .flatMap(key -> partsOf(key).stream())
            .map(OfKey::whenLogged)
            .toArray(CompletableFuture[]::new));
  }

  /** A replay from this beat would bring the events of all marks again. */
  public synchronized long sinceBeat() {
    return Stream.concat(queued.values().stream(), inFlight.values().stream().flatMap(List::stream))
        .mapToLong(part -> part.sinceBeat)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  public synchronized int queued() {
    return count;
  }

  public synchronized boolean areMany() {
    return count >= MANY;
  }

  /** Tells how many of a shard's marks are queued for each site. */
  public synchronized void countBySite(int shard, ObjIntConsumer<String> visitor) {
    counts.get(shard).forEach(visitor::accept);
  }

  /** The next for an entry of about this size, unless so many bytes are in flight already. */
  public synchronized Taken takeNext(int entryBytes, int mostInFlight) {
    List<OfKey> taken = new ArrayList<>(0);
    long untilBytes = Math.min(mostInFlight, bytesInFlight + entryBytes);
    while (!queued.isEmpty() && bytesInFlight < untilBytes) {
      taken.add(take((awaited.isEmpty() ? queued.keySet() : awaited).iterator().next()));
    }
    return new Taken(taken, commandFor(taken));
  }

  /**
   * Takes these keys out of their turn. What is in flight of them comes again, as an earlier entry
   * may be lost while a later one is not.
   */
  public synchronized Taken takeAll(Collection<String> keys) {
    List<OfKey> taken = keys.stream().filter(queued::containsKey).map(this::take).toList();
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

  private OfKey take(String key) {
    OfKey part = Objects.requireNonNull(queued.remove(key));
    awaited.remove(key);
    count(part, -1);
    inFlight.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(part);
    bytesInFlight += part.bytes();
    return part;
  }

  private Optional<Command> commandFor(List<OfKey> parts) {
    List<Mark> marks = parts.stream().flatMap(part -> part.marks.stream()).toList();
    return marks.isEmpty() ? Optional.empty() : Optional.of(new Command.Sent(latestBeat, marks));
  }

  private synchronized void leaveFlight(List<OfKey> parts, boolean applied) {
    for (OfKey part : parts) {
      inFlight.computeIfPresent(
          part.key, (key, own) -> own.remove(part) && own.isEmpty() ? null : own);
      bytesInFlight -= part.bytes();
      if (!applied) {
        enqueue(part.key, part.marks, part.sinceBeat).waiters.addAll(part.waiters);
      }
    }
  }

  private OfKey enqueue(String key, List<Mark> marks, long sinceBeat) {
    OfKey part = queued.computeIfAbsent(key, OfKey::new);
    count(part, -1);
    part.marks = Mark.joined(Stream.concat(part.marks.stream(), marks.stream()).toList());
    part.sinceBeat = Math.min(part.sinceBeat, sinceBeat);
    count(part, 1);
    return part;
  }

  private List<OfKey> partsOf(String key) {
    List<OfKey> parts = new ArrayList<>(inFlight.getOrDefault(key, List.of()));
    Stream.ofNullable(queued.get(key)).forEach(parts::add);
    return parts;
  }

  private void count(OfKey part, int sign) {
    Map<String, Integer> bySite = counts.get(Shards.of(part.key));
    part.marks.forEach(mark -> bySite.merge(mark.site(), sign, Integer::sum));
    count += sign * part.marks.size();
  }
}

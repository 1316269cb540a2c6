package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.evaluation.WholeWindows;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CopiedEnds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The keys of one lane in one shard whose windows have yet to fall due, which can take a month.
 * Such a key is closed meanwhile, and is opened again when its rule's watermark has come to that
 * beat.
 *
 * <p>A checkpoint covers the keys that fall due within a minute, and names as many of the next as
 * it has room for. So a new owner has those at once. It finds the others among its {@code
 * InheritedWindows}.
 */
public final class DueWindows {
  private static final long NAMED_AHEAD_MS = 60_000;

  /** Far longer than a load takes. Each name costs a few bits in every checkpoint. */
  private static final long OFFERED_AHEAD_MS = 30 * NAMED_AHEAD_MS;

  /** About what one of them takes of the heap. */
  private static final int BYTES = 300;

  /** A replay from {@code sinceBeat} would find these windows again. */
  private record Waiting(String key, Decision.Due due, long sinceBeat) {}

  /** Those under one rule. */
  private static final class Queue {
    final Map<String, Waiting> byKey = new HashMap<>();
    final NavigableSet<Waiting> byBeat = sorted(it -> it.due().beat());
    final NavigableSet<Waiting> bySinceBeat = sorted(Waiting::sinceBeat);

    private static NavigableSet<Waiting> sorted(ToLongFunction<Waiting> beat) {
      return new TreeSet<>(Comparator.comparingLong(beat).thenComparing(Waiting::key));
    }

    void add(Waiting waiting) {
      byKey.put(waiting.key(), waiting);
      byBeat.add(waiting);
      bySinceBeat.add(waiting);
    }

    void remove(Waiting waiting) {
      byKey.remove(waiting.key());
      byBeat.remove(waiting);
      bySinceBeat.remove(waiting);
    }
  }

  private final LaneState lane;

  /** By the id of the rule. None is empty. */
  private final Map<Integer, Queue> byRule = new TreeMap<>();

  public DueWindows(LaneState lane) {
    this.lane = lane;
  }

  public boolean isEmpty() {
    return byRule.isEmpty();
  }

  public long heapBytes() {
    return isEmpty()
        ? 0
        : byRule.values().stream().mapToLong(queue -> (long) BYTES * queue.byKey.size()).sum();
  }

  /** A replay from {@code sinceBeat} would open these ends of the key. */
  public void add(LaneRule rule, String key, Decision.Due due, long sinceBeat) {
    Queue queue = byRule.computeIfAbsent(rule.id(), unused -> new Queue());
    long since =
        Math.max(
            Math.min(sinceBeat, due.beat()), due.beat() - NAMED_AHEAD_MS / lane.context().beatMs());
    Waiting before = queue.byKey.get(key);
    if (before == null) {
      queue.add(new Waiting(key, due, since));
    } else {
      queue.remove(before);
      queue.add(new Waiting(key, due.and(before.due()), Math.min(since, before.sinceBeat())));
    }
  }

  public void takeOver(DueWindows earlier) {
    byRule.putAll(earlier.byRule);
  }

  /** What the key has here, for another coordinator. */
  public Stream<CopiedEnds> copyOf(String key) {
    return byRule.entrySet().stream()
        .flatMap(
            rule ->
                Stream.ofNullable(rule.getValue().byKey.get(key))
                    .map(
                        it ->
                            CopiedEnds.newBuilder()
                                .setKey(key)
                                .setFirstMs(it.due().ends().firstMs())
                                .setLastMs(it.due().ends().lastMs())
                                .setSinceBeat(it.sinceBeat())
                                .setRule(rule.getKey())
                                .setDueBeat(it.due().beat())
                                .build()));
  }

  /** Has a checkpoint's key looked up ahead of the load, if a deadline has yet to run for it. */
  public void inherit(Command.Checkpoint.OpenKey named, long checkpointBeat) {
    int beatMs = lane.context().beatMs();
    for (LaneRule rule : lane.lane().members()) {
      long beat = WholeWindows.earliestBeatOf(named.fromMs(), rule.rule(), beatMs);
      if (rule.rule().settles() && beat + Time.GRAIN_MS / beatMs >= checkpointBeat) {
        lane.open().onDue(named.key(), rule, Span.from(named.fromMs()), named.sinceBeat());
      }
    }
  }

  /** Forgets the rule's windows, and returns the first of their ends, or {@link Time#MAX_TIME}. */
  public long giveUp(LaneRule rule) {
    return Stream.ofNullable(byRule.remove(rule.id()))
        .flatMap(queue -> queue.byKey.values().stream())
        .mapToLong(waiting -> waiting.due().ends().firstMs())
        .reduce(Time.MAX_TIME, Math::min);
  }

  /**
   * Whether an earlier form of the rule, which lags, has yet to judge a window of the key that was
   * due by this beat, and whose alert could stand for a window of the later form.
   */
  public boolean holdsUp(String key, LaneRule later, long beat) {
    for (Map.Entry<Integer, Queue> entry : byRule.entrySet()) {
      Waiting waiting = entry.getValue().byKey.get(key);
      LaneRule earlier = lane.lane().member(entry.getKey());
      if (waiting != null
          && earlier != null
          && earlier.untilMs() <= later.fromMs()
          && earlier.rule().name().equals(later.rule().name())
          && waiting.due().beat() <= beat
          && later.fromMs() - waiting.due().ends().lastMs()
              < Math.max(earlier.rule().quietMs(), later.rule().quietMs())) {
        return true;
      }
    }
    return false;
  }

  /** Opens the keys whose beat has come. Call it when a watermark may have moved. */
  public void openDue() {
    if (isEmpty()) {
      return;
    }
    byRule
        .entrySet()
        .removeIf(
            entry -> {
              LaneRule rule = lane.lane().member(entry.getKey());
              return rule == null || openDue(rule, entry.getValue());
            });
  }

  /** Returns whether none is left. */
  private boolean openDue(LaneRule rule, Queue queue) {
    long beat = lane.context().forRule(rule).asOfBeat();
    while (!queue.byBeat.isEmpty() && queue.byBeat.first().due().beat() <= beat) {
      Waiting next = queue.byBeat.first();
      queue.remove(next);
      lane.open().onDue(next.key(), rule, next.due().ends(), next.sinceBeat());
    }
    return queue.byKey.isEmpty();
  }

  /** For each rule, the first keys that a replay from this beat would not open in time. */
  public Stream<Command.Checkpoint.OpenKey> missedBy(long beat, int most) {
    return byRule.values().stream()
        .flatMap(
            queue -> queue.bySinceBeat.stream().takeWhile(it -> it.sinceBeat() < beat).limit(most))
        .map(it -> entryOf(it, it.sinceBeat()));
  }

  /** For each rule, the next keys after those. They may fall due before a new owner has loaded. */
  public Stream<Command.Checkpoint.OpenKey> following(long beat, int most) {
    long lastBeat = lane.context().asOfBeat() + OFFERED_AHEAD_MS / lane.context().beatMs();
    return byRule.values().stream()
        .flatMap(queue -> queue.byBeat.stream().limit(most))
        .filter(it -> it.sinceBeat() >= beat && it.due().beat() <= lastBeat)
        .sorted(Comparator.comparingLong(it -> it.due().beat()))
        .map(it -> entryOf(it, beat - 1));
  }

  private Command.Checkpoint.OpenKey entryOf(Waiting waiting, long sinceBeat) {
    return new Command.Checkpoint.OpenKey(
        lane.id(), waiting.key(), Time.floor(waiting.due().ends().firstMs()), sinceBeat);
  }
}

package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.WholeWindows;
import dev.insitu.coordinator.state.SpillArea;
import dev.insitu.coordinator.state.SpilledDueWindows;
import dev.insitu.coordinator.state.WaitingWindows;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CopiedEnds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one lane in one shard whose windows have yet to fall due, which can take a month.
 * Such a key is closed meanwhile, and is opened again when its rule's watermark has come to that
 * beat. When the heap is short, those that fall due last wait on the disk, and a key that falls due
 * is parked at once.
 *
 * <p>A checkpoint covers the keys that fall due within a minute, and names as many of the next as
 * it has room for. So a new owner has those at once. It finds the others among its {@code
 * InheritedWindows}.
 */
public final class DueWindows {
  private static final long NAMED_AHEAD_MS = 60_000;

  /** Far longer than a load takes. Each name costs a few bits in every checkpoint. */
  private static final long OFFERED_AHEAD_MS = 30 * NAMED_AHEAD_MS;

  /** So many of a rule's keys are opened at a time, whatever room others have left. */
  private static final int LEAST_OPENED = 2;

  /** Those under one rule. A key may have some in the heap and others on the disk. */
  private static final class Queue {
    final Map<String, WaitingWindows> byKey = new HashMap<>();
    final NavigableSet<WaitingWindows> byBeat = sorted(WaitingWindows::beat);
    final NavigableSet<WaitingWindows> bySinceBeat = sorted(WaitingWindows::sinceBeat);
    final SpilledDueWindows spilled;
    long heapBytes;

    Queue(SpillArea area) {
      spilled = new SpilledDueWindows(area);
    }

    private static NavigableSet<WaitingWindows> sorted(ToLongFunction<WaitingWindows> beat) {
      return new TreeSet<>(Comparator.comparingLong(beat).thenComparing(WaitingWindows::key));
    }

    void add(WaitingWindows more) {
      WaitingWindows before = byKey.get(more.key());
      if (before != null) {
        remove(before);
      }
      WaitingWindows all = more.and(before);
      byKey.put(all.key(), all);
      byBeat.add(all);
      bySinceBeat.add(all);
      heapBytes += all.heapBytes();
    }

    void remove(WaitingWindows waiting) {
      byKey.remove(waiting.key());
      byBeat.remove(waiting);
      bySinceBeat.remove(waiting);
      heapBytes -= waiting.heapBytes();
    }

    @Nullable WaitingWindows get(String key) {
      WaitingWindows held = byKey.get(key);
      return held == null ? spilled.get(key) : held.and(spilled.get(key));
    }

    long lastHeldBeat() {
      return byBeat.isEmpty() ? Long.MIN_VALUE : byBeat.last().beat();
    }
  }

  private final LaneState lane;

  /** By the id of the rule. None is empty. */
  private final Map<Integer, Queue> byRule = new TreeMap<>();

  private final SpillArea area;

  /** With so many keys open, those that fall due are parked. */
  private long mostOpenKeys = Long.MAX_VALUE;

  /** How many of the rule in hand have been opened in this move. */
  private int opened;

  DueWindows(LaneState lane, SpillArea area) {
    this.lane = lane;
    this.area = area;
  }

  public boolean isEmpty() {
    return byRule.isEmpty();
  }

  public long heapBytes() {
    long bytes = 0;
    for (Queue queue : byRule.values()) {
      bytes += queue.heapBytes;
    }
    return bytes;
  }

  /** A replay from {@code sinceBeat} would open these ends of the key. */
  public void add(LaneRule rule, String key, Decision.Due due, long sinceBeat) {
    long since = Math.max(Math.min(sinceBeat, due.beat()), due.beat() - namedBeats());
    byRule
        .computeIfAbsent(rule.id(), unused -> new Queue(area))
        .add(new WaitingWindows(key, due.ends(), due.beat(), since));
  }

  private long namedBeats() {
    return NAMED_AHEAD_MS / lane.context().beatMs();
  }

  public void takeOver(DueWindows earlier) {
    byRule.putAll(earlier.byRule);
  }

  /**
   * Moves those that fall due last to the disk, and returns how much heap that has freed.
   *
   * @param sparesNear whether those stay that a checkpoint would have to name
   */
  long spill(long bytes, boolean sparesNear) {
    long keptBeat =
        sparesNear
            ? lane.context().nowMs() / lane.context().beatMs() + 2 * namedBeats()
            : Long.MIN_VALUE;
    PriorityQueue<Queue> latestFirst =
        new PriorityQueue<>(Comparator.comparingLong(Queue::lastHeldBeat).reversed());
    latestFirst.addAll(byRule.values());
    long freed = 0;
    while (freed < bytes && !isEmpty() && latestFirst.element().lastHeldBeat() > keptBeat) {
      Queue queue = latestFirst.remove();
      WaitingWindows last = queue.byBeat.last();
      if (!queue.spilled.add(last)) {
        break;
      }
      queue.remove(last);
      latestFirst.add(queue);
      freed += last.heapBytes();
    }
    return freed;
  }

  /** A replay from this beat would find those on the disk, which no checkpoint names. */
  public long spilledSinceBeat() {
    return byRule.values().stream()
        .filter(queue -> !queue.spilled.isEmpty())
        .mapToLong(queue -> queue.spilled.firstBeat() - namedBeats())
        .reduce(OpenKey.NO_BEAT, Math::min);
  }

  /** There is room to open so many further keys. */
  void allow(long keys) {
    mostOpenKeys = lane.open().size() + keys;
  }

  void discard() {
    byRule.values().forEach(queue -> queue.spilled.discard());
  }

  /** What the key has here, for another coordinator. */
  public Stream<CopiedEnds> copyOf(String key) {
    return byRule.entrySet().stream()
        .flatMap(
            rule ->
                Stream.ofNullable(rule.getValue().get(key))
                    .map(
                        it ->
                            CopiedEnds.newBuilder()
                                .setKey(key)
                                .setFirstMs(it.ends().firstMs())
                                .setLastMs(it.ends().lastMs())
                                .setSinceBeat(it.sinceBeat())
                                .setRule(rule.getKey())
                                .setDueBeat(it.beat())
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
    Queue queue = byRule.remove(rule.id());
    if (queue == null) {
      return Time.MAX_TIME;
    }
    long spilledMs = queue.spilled.firstEndMs();
    queue.spilled.discard();
    return queue.byKey.values().stream()
        .mapToLong(waiting -> waiting.ends().firstMs())
        .reduce(spilledMs, Math::min);
  }

  /**
   * Whether an earlier form of the rule, which lags, has yet to judge a window of the key that was
   * due by this beat, and whose alert could stand for a window of the later form.
   */
  public boolean holdsUp(String key, LaneRule later, long beat) {
    for (Map.Entry<Integer, Queue> entry : byRule.entrySet()) {
      LaneRule earlier = lane.lane().member(entry.getKey());
      if (earlier == null
          || earlier.untilMs() > later.fromMs()
          || !earlier.rule().name().equals(later.rule().name())) {
        continue;
      }
      WaitingWindows waiting = entry.getValue().get(key);
      if (waiting != null
          && waiting.beat() <= beat
          && later.fromMs() - waiting.ends().lastMs()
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
              boolean isDone = rule == null || openDue(rule, entry.getValue());
              if (isDone) {
                entry.getValue().spilled.discard();
              }
              return isDone;
            });
  }

  /** Returns whether none is left. */
  private boolean openDue(LaneRule rule, Queue queue) {
    long beat = dueBeat(rule);
    opened = 0;
    while (!queue.byBeat.isEmpty() && queue.byBeat.first().beat() <= beat) {
      WaitingWindows next = queue.byBeat.first();
      queue.remove(next);
      open(rule, next);
    }
    if (queue.spilled.firstBeat() <= beat) {
      queue.spilled.takeDue(beat, next -> open(rule, next));
    }
    return queue.byKey.isEmpty() && queue.spilled.isEmpty();
  }

  /**
   * While a site is unheard, no window gets a verdict, and each is listed as pending once it is
   * due. That must not wait for a slow site's watermark.
   */
  private long dueBeat(LaneRule rule) {
    EvaluationContext context = lane.context();
    long beat = context.forRule(rule).asOfBeat();
    return context.unheard().isEmpty() || !context.hasWatermark() || !context.keepsUp(rule)
        ? beat
        : Math.max(beat, (context.nowMs() - Timeouts.ALERT_DEADLINE_MS / 2) / context.beatMs());
  }

  /** A key that is parked keeps its ends, so no later window can be alerted ahead of them. */
  private void open(LaneRule rule, WaitingWindows due) {
    boolean wasOpen = lane.open().contains(due.key());
    OpenKey key = lane.open().onDue(due.key(), rule, due.ends(), due.sinceBeat());
    if (!wasOpen && ++opened > LEAST_OPENED && lane.open().size() > mostOpenKeys) {
      lane.parked().parkIfPossible(key);
    }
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
        .filter(it -> it.sinceBeat() >= beat && it.beat() <= lastBeat)
        .sorted(Comparator.comparingLong(WaitingWindows::beat))
        .map(it -> entryOf(it, beat - 1));
  }

  private Command.Checkpoint.OpenKey entryOf(WaitingWindows waiting, long sinceBeat) {
    return new Command.Checkpoint.OpenKey(
        lane.id(), waiting.key(), Time.floor(waiting.ends().firstMs()), sinceBeat);
  }
}

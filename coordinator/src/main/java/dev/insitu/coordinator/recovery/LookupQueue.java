package dev.insitu.coordinator.recovery;

import dev.insitu.coordinator.dispatch.ScanCursor;
import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.SlotSet;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.message.Message;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Gathers the slots that shards want looked up into rounds. A round goes to every site whose
 * snapshot is unfinished, and is done when all the heard ones have answered. A window bounds the
 * slots in flight, and so what other messages wait behind on a site's line.
 */
final class LookupQueue {

  private record Round(IntList slots, Map<SiteStream, ScanCursor> cursors) {}

  /**
   * A burst is cut into rounds of about so many slots. A site then answers one while the next is
   * still on its line, and the shards evaluate the first keys while the last are being answered.
   */
  private static final int SLOTS_PER_ROUND = 384;

  /**
   * A round is a message to every site and an answer from each, and with many sites those cost more
   * than the slots. So rounds are then fewer and larger, by one part for each so many sites.
   */
  private static final int SITES_PER_PART = 128;

  /** No round begins while so many answers are owed. The slots gather into a larger one. */
  private static final int MOST_UNANSWERED = 512;

  private final List<IntSortedSet> waiting =
      Stream.<IntSortedSet>generate(IntLinkedOpenHashSet::new).limit(Shards.COUNT).toList();
  private final int[] inFlight = new int[Shards.COUNT];
  private final IntSet slotsInFlight = new IntOpenHashSet();
  private final List<Round> rounds = new ArrayList<>();
  private final long gatherMs;
  private long withWaiting;
  private int parts;
  private long begunMs = Time.MIN_TIME;

  /** Rounds begin at least so far apart, since each is a message to every site. */
  LookupQueue(long gatherMs, int sites) {
    this.parts = 1 + sites / SITES_PER_PART;
    this.gatherMs = gatherMs;
  }

  /** Whether so many sites are asked that the messages of a round cost more than its slots. */
  boolean hasDearRounds() {
    return parts > 1;
  }

  boolean isIdleFor(long spanMs, long nowMs) {
    return Math.abs(nowMs - begunMs) >= spanMs;
  }

  boolean hasWaiting() {
    return withWaiting != Shards.NONE;
  }

  /**
   * Returns whether it is new. A slot that is in a round needs no other, since a site that returns
   * must answer that one.
   */
  boolean add(int slot) {
    if (slotsInFlight.contains(slot)) {
      return false;
    }
    withWaiting |= Shards.only(Slots.shardOf(slot));
    return waiting.get(Slots.shardOf(slot)).add(slot);
  }

  /** Returns whether the slot was waiting. */
  boolean remove(int slot) {
    IntSortedSet queue = waiting.get(Slots.shardOf(slot));
    boolean waited = queue.remove(slot);
    withWaiting &= queue.isEmpty() ? ~Shards.only(Slots.shardOf(slot)) : Shards.ALL;
    return waited;
  }

  int waitingSlots() {
    return waiting.stream().mapToInt(IntSortedSet::size).sum();
  }

  int slotsInFlight() {
    return slotsInFlight.size();
  }

  /** Whether enough time has passed for further rounds to begin. */
  boolean mayBegin(long nowMs) {
    return Math.abs(nowMs - begunMs) >= gatherMs * parts
        && rounds.stream().mapToInt(round -> round.cursors().size()).sum() < MOST_UNANSWERED;
  }

  /** Forgets the shards that are no longer owned, as their answers are no longer taken. */
  void retain(long owned) {
    withWaiting &= owned;
    Shards.forEach(
        ~owned,
        shard -> {
          waiting.get(shard).clear();
          inFlight[shard] = 0;
        });
    slotsInFlight.removeIf((int slot) -> !Shards.contains(owned, Slots.shardOf(slot)));
    for (Round round : rounds) {
      round.slots().removeIf((int slot) -> !Shards.contains(owned, Slots.shardOf(slot)));
      round.cursors().values().forEach(cursor -> cursor.retain(owned));
    }
  }

  /** Begins rounds for the slots that wait, as far as the window has room. */
  void beginRounds(List<SiteStream> streams, int windowPerShard, long nowMs) {
    if (!hasWaiting() || !mayBegin(nowMs)) {
      return;
    }
    parts =
        1
            + (int) streams.stream().filter(site -> site.loading() != Shards.NONE).count()
                / SITES_PER_PART;
    int mostSlots = parts > 1 ? Integer.MAX_VALUE : SLOTS_PER_ROUND;
    for (long left = withWaiting; left != Shards.NONE; ) {
      IntList slots = new IntArrayList();
      Map<Integer, SlotSet> sets = new HashMap<>();
      for (; left != Shards.NONE && slots.size() < mostSlots; left &= left - 1) {
        int shard = Long.numberOfTrailingZeros(left);
        takeWaiting(shard, windowPerShard - inFlight[shard], slots, sets);
      }
      if (!sets.isEmpty()) {
        begin(streams, slots, sets);
        begunMs = nowMs;
      }
    }
  }

  private void begin(List<SiteStream> streams, IntList slots, Map<Integer, SlotSet> sets) {
    long shards = sets.keySet().stream().mapToLong(Shards::only).sum();
    Map<SiteStream, ScanCursor> cursors = new LinkedHashMap<>();
    for (SiteStream stream : streams) {
      ScanCursor cursor = new ScanCursor(stream, Message.Scan.Scope.LOOKUP, sets);
      cursor.add(shards & stream.loading(), Message.Scan.Scope.LOOKUP, 0);
      cursors.put(stream, cursor);
    }
    rounds.add(new Round(slots, cursors));
    slotsInFlight.addAll(slots);
  }

  private void takeWaiting(int shard, int room, IntList slots, Map<Integer, SlotSet> sets) {
    IntSortedSet queue = waiting.get(shard);
    int[] taken = new int[Math.min(queue.size(), Math.max(0, room))];
    for (int i = 0; i < taken.length; i++) {
      taken[i] = queue.firstInt();
      queue.remove(taken[i]);
    }
    if (taken.length > 0) {
      slots.addElements(slots.size(), taken);
      sets.put(shard, SlotSet.of(taken));
      inFlight[shard] += taken.length;
    }
    withWaiting &= queue.isEmpty() ? ~Shards.only(shard) : Shards.ALL;
  }

  /** Ends the rounds that no heard site has yet to answer. A snapshot is as good as an answer. */
  void endRounds(IntConsumer lookedUp) {
    for (Iterator<Round> each = rounds.iterator(); each.hasNext(); ) {
      Round round = each.next();
      round.cursors().forEach((stream, cursor) -> cursor.retain(stream.loading()));
      round.cursors().values().removeIf(ScanCursor::isDone);
      if (round.cursors().keySet().stream().noneMatch(stream -> stream.heard)) {
        each.remove();
        round.slots().forEach((int slot) -> inFlight[Slots.shardOf(slot)]--);
        round.slots().forEach((int slot) -> slotsInFlight.remove(slot));
        round.slots().forEach(lookedUp);
      }
    }
  }

  void forEachCursor(BiConsumer<SiteStream, ScanCursor> action) {
    rounds.forEach(round -> round.cursors().forEach(action));
  }

  Stream<ScanCursor> cursorsOf(SiteStream stream) {
    return rounds.stream().map(round -> round.cursors().get(stream)).filter(Objects::nonNull);
  }
}

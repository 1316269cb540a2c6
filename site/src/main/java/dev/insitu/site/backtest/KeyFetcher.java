package dev.insitu.site.backtest;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.backtest.FetchedEvents;
import dev.insitu.protocol.backtest.TimeSlots;
import dev.insitu.protocol.proto.BacktestResult;
import dev.insitu.protocol.proto.BacktestTask;
import dev.insitu.protocol.proto.FetchedKey;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Collects the relevant events of the keys that a task names, as far as its result has room. */
final class KeyFetcher implements Pass.Collector {
  /**
   * It holds this many of the largest keys, so that one which proves too large displaces no other.
   */
  private static final int ROOM_IN_KEYS = 4;

  /** The heap that a key takes here, beside its text and its events: two maps, and a buffer. */
  private static final int HELD_KEY_BYTES = 340;

  /**
   * What a key counts in a result, beside its own bytes, as the coordinator makes objects of it.
   */
  private static final int SENT_KEY_BYTES = 48;

  private final Rule rule;
  private final BacktestTask task;
  private final int[] columns;
  private final Evaluator evaluator;
  private final TimeSlots slots;

  /** The place of each hash in the task. */
  private final Int2IntOpenHashMap wanted = new Int2IntOpenHashMap();

  private final NavigableMap<Integer, Map<String, FetchedEvents>> byHash = new TreeMap<>();
  private final Set<String> tooLarge = new HashSet<>();
  private final long roomBytes;
  private int untilHash;
  private long heldBytes;

  KeyFetcher(Rule rule, BacktestTask task, int[] columns, long memoryBytes) {
    this.rule = rule;
    this.task = task;
    this.columns = columns;
    roomBytes = memoryBytes / 2 + ROOM_IN_KEYS * (long) task.getFetch().getMostKeyBytes();
    evaluator = Evaluator.of(rule);
    untilHash = task.getUntilHash();
    slots = TimeSlots.of(task, rule.withinMs());
    int hash = 0;
    for (int step : task.getFetch().getHashStepsList()) {
      hash += step;
      wanted.put(hash, wanted.size());
    }
  }

  @Override
  public void add(HeldEvents.Block block, long keyed, int[] hashes) {
    for (int row = first(keyed); row < MOST_ROWS; row = next(keyed, row)) {
      if (hashes[row] < untilHash && isWanted(hashes[row], block.events().timeMs(row))) {
        addEvent(block.publicSeq().applyAsLong(row), block.events().event(row), hashes[row]);
      }
    }
  }

  private boolean isWanted(int hash, long timeMs) {
    int place = wanted.getOrDefault(hash, -1);
    return place >= 0
        && slots.slotOf(timeMs) >= task.getFetch().getSlots().byteAt(2 * place)
        && slots.slotOf(timeMs) <= task.getFetch().getSlots().byteAt(2 * place + 1);
  }

  private void addEvent(long seq, Event event, int hash) {
    String key = rule.keyOf(event);
    if (tooLarge.contains(key) || !evaluator.isRelevant(event)) {
      return;
    }
    Map<String, FetchedEvents> keys = byHash.computeIfAbsent(hash, unused -> new TreeMap<>());
    heldBytes += keys.containsKey(key) ? 0 : HELD_KEY_BYTES + key.length();
    FetchedEvents events = keys.computeIfAbsent(key, unused -> new FetchedEvents());
    heldBytes += events.add(seq, event, columns);
    long mostKeyBytes = task.getFetch().getMostKeyBytes();
    if (events.size() > mostKeyBytes) {
      tooLarge.add(key);
      heldBytes -= events.size();
      keys.put(key, new FetchedEvents());
    }
    while (heldBytes > roomBytes && byHash.size() > 1) {
      untilHash = byHash.lastKey();
      byHash
          .pollLastEntry()
          .getValue()
          .forEach((name, dropped) -> heldBytes -= HELD_KEY_BYTES + name.length() + dropped.size());
    }
  }

  @Override
  public void finish(BacktestResult.Builder result) {
    for (long bytes = 0; !byHash.isEmpty() && bytes < task.getMostBytes(); ) {
      for (Map.Entry<String, FetchedEvents> key : byHash.pollFirstEntry().getValue().entrySet()) {
        FetchedKey fetched = key.getValue().under(key.getKey());
        result.addKeys(fetched);
        bytes += SENT_KEY_BYTES + fetched.getSerializedSize();
      }
    }
    result.setUntilHash(byHash.isEmpty() ? untilHash : byHash.firstKey());
  }
}

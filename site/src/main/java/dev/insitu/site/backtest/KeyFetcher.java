package dev.insitu.site.backtest;

import dev.insitu.protocol.backtest.KeyHashes;
import dev.insitu.protocol.backtest.PackedEvents;
import dev.insitu.protocol.proto.BacktestResult;
import dev.insitu.protocol.proto.BacktestTask;
import dev.insitu.protocol.proto.FetchedKey;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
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

  private final Rule rule;
  private final BacktestTask task;
  private final int[] columns;
  private final Evaluator evaluator;
  private final IntSet wanted = new IntOpenHashSet();
  private final NavigableMap<Integer, Map<String, PackedEvents>> byHash = new TreeMap<>();
  private final Set<String> tooLarge = new HashSet<>();
  private int untilHash;
  private long heldBytes;

  KeyFetcher(Rule rule, BacktestTask task, int[] columns) {
    this.rule = rule;
    this.task = task;
    this.columns = columns;
    evaluator = Evaluator.of(rule);
    untilHash = task.getUntilHash();
    int hash = 0;
    for (int step : task.getFetch().getHashStepsList()) {
      hash += step;
      wanted.add(hash);
    }
  }

  @Override
  public void add(long seq, Event event) {
    String key = rule.keyOf(event);
    int hash = KeyHashes.of(key, task.getSecret());
    if (hash >= untilHash
        || !wanted.contains(hash)
        || tooLarge.contains(key)
        || !evaluator.isRelevant(event)) {
      return;
    }
    Map<String, PackedEvents> keys = byHash.computeIfAbsent(hash, unused -> new TreeMap<>());
    heldBytes += keys.containsKey(key) ? 0 : key.length();
    PackedEvents events = keys.computeIfAbsent(key, unused -> new PackedEvents());
    heldBytes += events.add(seq, event, columns);
    long mostKeyBytes = task.getFetch().getMostKeyBytes();
    if (events.size() > mostKeyBytes) {
      tooLarge.add(key);
      heldBytes -= events.size();
      keys.put(key, new PackedEvents());
    }
    while (heldBytes > ROOM_IN_KEYS * mostKeyBytes && byHash.size() > 1) {
      untilHash = byHash.lastKey();
      byHash
          .pollLastEntry()
          .getValue()
          .forEach((name, dropped) -> heldBytes -= name.length() + dropped.size());
    }
  }

  @Override
  public void finish(BacktestResult.Builder result) {
    for (long bytes = 0; !byHash.isEmpty() && bytes < task.getMostBytes(); ) {
      for (Map.Entry<String, PackedEvents> key : byHash.pollFirstEntry().getValue().entrySet()) {
        FetchedKey fetched = key.getValue().under(key.getKey());
        result.addKeys(fetched);
        bytes += fetched.getSerializedSize();
      }
    }
    result.setUntilHash(byHash.isEmpty() ? untilHash : byHash.firstKey());
  }
}

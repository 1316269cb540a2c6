package dev.insitu.site.filter;

import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.LaneEvents;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Measures the <em>excess</em> of pushes: how much more they take than call records would. Long
 * values may not compress at all, and no report can pass a message on its site's line. Only the
 * columns that are sent count.
 */
public final class LongValues {
  /** The excess at which an answer ends. A site's line can take a quarter of a second for it. */
  public static final int MOST_EXCESS_BYTES = 32 << 10;

  private LongValues() {}

  public static int bytesOf(Event event, Projection columns) {
    ByteWriter values = new ByteWriter();
    columns.apply(event.values()).forEach(values::writeValue);
    return values.size();
  }

  public static int excessOf(int bytes) {
    return Math.max(0, bytes - EventStore.ORDINARY_BYTES);
  }

  /** An event of ordinary size is not read. */
  public static int excessOf(LaneCache cache, long seq, Projection columns) {
    SavedEvent saved = cache.store().excessBytesOf(seq) == 0 ? null : cache.read(seq);
    return saved == null ? 0 : excessOf(bytesOf(saved.event(), columns));
  }

  /** Of events that have been pushed, if they are pushed again in the same way. */
  public static long excessOfSent(LaneCache cache, KeyHistory history, LongList seqs) {
    return seqs.longStream()
        .map(seq -> excessOf(cache, seq, Objects.requireNonNull(history.sent(seq)).columns()))
        .sum();
  }

  /**
   * Whether the rule seems to lack more than one answer's worth within some millisecond. Only
   * slices can part those events. One of them is taken to stand for all.
   */
  public static boolean crowdAnInstant(LaneCache cache, RuleState rule, String key, long fromMs) {
    LaneEvents store = cache.store();
    LongList seqs = cache.index().newest(key, fromMs - 1, GiantKey.TOO_MANY_EVENTS);
    if (!store.exceed(seqs, MOST_EXCESS_BYTES)) {
      return false;
    }
    KeyHistory history = cache.find(key);
    Map<Long, LongList> byTime = new HashMap<>();
    seqs.longStream()
        .filter(seq -> store.excessBytesOf(seq) > 0)
        .filter(seq -> history == null || !history.isKnownTo(rule.rule, seq))
        .forEach(
            seq ->
                byTime.computeIfAbsent(store.timeOf(seq), unused -> new LongArrayList(2)).add(seq));
    return byTime.values().stream()
        .filter(instant -> instant.size() > 1 && store.exceed(instant, MOST_EXCESS_BYTES))
        .anyMatch(
            instant ->
                (long) instant.size() * excessOf(cache, instant.getLong(0), rule.rule.columns())
                    > MOST_EXCESS_BYTES);
  }
}

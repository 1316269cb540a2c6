package dev.insitu.alertlog.records;

import static dev.insitu.alertlog.store.KeyValueStore.Table.ALERTED_ENDS;
import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Rule;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/**
 * Remembers where each key's alerts end, for as long as a window that they stand for can still be
 * evaluated. That depends on the rule's {@code QUIET} alone, so the retention of records can't
 * cause a duplicate.
 *
 * <p>A key's latest end is in a head row, so that the usual question is one point lookup, which a
 * Bloom filter answers for a key without alerts. Each earlier end has a row of its own. The head
 * stays for the longest {@code QUIET} that any later version of the rule may have.
 */
public final class AlertedEndsIndex {
  private static final long HEAD = Long.MAX_VALUE;
  private static final byte[] SWEEP_ROW = Rows.of("sweep");

  private final KeyValueStore store;
  private byte[] sweepFrom = {};
  private volatile long completeFromMs = Time.MIN_TIME;

  public AlertedEndsIndex(KeyValueStore store) {
    this.store = store;
  }

  public void load() {
    byte[] row = store.get(STATE, SWEEP_ROW);
    sweepFrom = row == null ? new byte[0] : Arrays.copyOf(row, row.length - Long.BYTES);
    completeFromMs = row == null ? Time.MIN_TIME : Rows.number(row, 1);
  }

  public AlertedEnds of(String rule, String key) {
    byte[] ruleBytes = Rows.of(rule);
    byte[] keyBytes = Rows.of(key);
    byte[] prefix =
        ByteBuffer.allocate(2 * Integer.BYTES + ruleBytes.length + keyBytes.length)
            .putInt(ruleBytes.length)
            .put(ruleBytes)
            .putInt(keyBytes.length)
            .put(keyBytes)
            .array();
    byte[] head = store.get(ALERTED_ENDS, Rows.of(prefix, HEAD));
    return head == null
        ? new AlertedEnds(store, prefix, 0, Time.MIN_TIME)
        : new AlertedEnds(store, prefix, Rows.number(head, 2), Rows.number(head, 1));
  }

  /** A window that ends before this instant may have had an alert that is now forgotten. */
  public long completeFromMs() {
    return completeFromMs;
  }

  /** Returns what to add the next end to, while the store lacks this batch. */
  public AlertedEnds add(Batch batch, AlertedEnds ends, long endMs) {
    if (!ends.isEmpty()) {
      batch.put(ALERTED_ENDS, Rows.of(ends.prefix, Math.min(endMs, ends.latestMs)), new byte[0]);
    }
    batch.put(
        ALERTED_ENDS,
        Rows.of(ends.prefix, HEAD),
        Rows.of(ends.count + 1, Math.max(endMs, ends.latestMs)));
    return new AlertedEnds(store, ends.prefix, ends.count + 1, Math.max(endMs, ends.latestMs));
  }

  /**
   * Examines the next rows, and deletes the ends that stand for no window after the horizon. The
   * sweep is part of the replicated state, so every coordinator forgets the same ends at the same
   * entry.
   */
  public void sweep(Batch batch, int rows, long horizonMs, ToLongFunction<String> reachMsOfRule) {
    byte[] from = sweepFrom;
    int[] left = {rows};
    sweepFrom = new byte[0];
    store.scan(
        ALERTED_ENDS,
        from,
        Rows.END,
        (key, value) -> {
          if (left[0]-- == 0) {
            sweepFrom = key;
            return false;
          }
          String rule = new String(key, Integer.BYTES, ByteBuffer.wrap(key).getInt(), UTF_8);
          boolean latest = Rows.number(key, 1) == HEAD;
          long endMs = Rows.number(latest ? value : key, 1);
          long reachMs = latest ? Rule.LONGEST_QUIET.toMillis() : reachMsOfRule.applyAsLong(rule);
          if (reachMs < horizonMs - endMs) {
            batch.delete(ALERTED_ENDS, key);
            completeFromMs = Math.max(completeFromMs, endMs + reachMs);
          }
          return true;
        });
    batch.put(STATE, SWEEP_ROW, Rows.of(sweepFrom, completeFromMs));
  }
}

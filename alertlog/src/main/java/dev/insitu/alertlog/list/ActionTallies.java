package dev.insitu.alertlog.list;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.list.ActionResults;
import dev.insitu.protocol.proto.ActionTally;
import dev.insitu.protocol.proto.NotActed;
import java.util.Objects;

/**
 * Counts each rule's new entries over any 60 minutes, and the alerts that have not acted. Any
 * thread may read.
 */
public final class ActionTallies {
  private static final long HOUR_MS = 3_600_000;

  private final KeyValueStore store;
  private final StateMap<ActionTally> tallies;

  ActionTallies(KeyValueStore store, StateMaps maps) {
    this.store = store;
    tallies = maps.ofRows("action tally", ActionTally.parser());
  }

  public ActionTally of(String rule) {
    return Objects.requireNonNullElseGet(
        tallies.get(rule), () -> ActionTally.newBuilder().setRule(rule).build());
  }

  public long addedInLastHour(ActionTally tally, long nowMs) {
    long low = tally.getFirst();
    for (long high = tally.getNext(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (counts(tally, middle, nowMs)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return tally.getNext() - low;
  }

  boolean isAtLimit(String rule, int mostPerHour, long nowMs) {
    ActionTally tally = of(rule);
    long earliest = tally.getNext() - mostPerHour;
    return earliest >= tally.getFirst() && counts(tally, earliest, nowMs);
  }

  /**
   * Alerts reach the log in any order, so an entry counts from the latest time so far. Each pays
   * for removing two old rows.
   */
  void noteAdded(Batch batch, String rule, long nowMs) {
    ActionTally tally = of(rule);
    long first = tally.getFirst();
    while (first < Math.min(tally.getNext(), tally.getFirst() + 2)
        && !counts(tally, first, nowMs - HOUR_MS)
        && !counts(tally, first, nowMs)) {
      batch.delete(STATE, key(rule, first++));
    }
    long atMs = isNear(tally.getAddedMs(), nowMs) ? Math.max(tally.getAddedMs(), nowMs) : nowMs;
    batch.put(STATE, key(rule, tally.getNext()), Rows.of(atMs));
    tallies.put(
        batch,
        rule,
        tally.toBuilder().setFirst(first).setNext(tally.getNext() + 1).setAddedMs(atMs).build());
  }

  void noteNotActed(Batch batch, String rule, NotActed last) {
    ActionTally.Builder tally = of(rule).toBuilder();
    tally.setNotActed(tally.getNotActed() + 1).setLastNotActed(last);
    if (ActionResults.wasHindered(last.getOutcome())) {
      tally.setLastHindered(last);
    }
    tallies.put(batch, rule, tally.build());
  }

  /** A reader's tally may be a moment ahead of the store, or behind it. */
  private boolean counts(ActionTally tally, long number, long nowMs) {
    byte[] row = store.get(STATE, key(tally.getRule(), number));
    return row == null ? number == tally.getNext() - 1 : isNear(Rows.number(row, 1), nowMs);
  }

  /** A time that lies far ahead is from before cluster time was set back. */
  private static boolean isNear(long timeMs, long nowMs) {
    return Math.abs(nowMs - timeMs) < HOUR_MS;
  }

  private static byte[] key(String rule, long number) {
    return Rows.of(Rows.of("action time/" + rule + "/"), number);
  }
}

package dev.insitu.site.backtest;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.backtest.KeyHashes;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.Numeral;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.BacktestResult;
import dev.insitu.protocol.proto.BacktestTask;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.site.store.SavedBlock;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/** Does one task, on the caller's thread. The site's own only decodes the events. */
final class Pass {
  private static final long SLICE_NANOS = 1_000_000;

  /** What a task makes of the events. */
  interface Collector {
    /** Takes some rows that have keys, with the hashes of those by row. */
    void add(HeldEvents.Block block, long keyed, int[] hashes);

    void finish(BacktestResult.Builder result);
  }

  private Pass() {}

  /**
   * It gives no result if it is cancelled, or if this member can't read its events now. It throws a
   * {@code RuleException} if the site has yet to hear of something that the rule reads.
   */
  static Optional<BacktestResult> run(
      BacktestTask task,
      BacktestServer.Host host,
      BooleanSupplier isCancelled,
      IntConsumer percent) {
    SiteAccess site = host.site();
    site.catchUp();
    Message.Catalog catalog =
        site.ask(state -> Optional.of(state.catalog())).orElse(Message.Catalog.NONE);
    Rule rule = Script.parseRule(task.getRule(), catalog.streams(), catalog.tables());
    int[] sent =
        task.getFetch().getColumnsList().stream().mapToInt(rule.stream()::indexOf).toArray();
    BitSet columns = rule.columns();
    Arrays.stream(sent).forEach(columns::set);
    HeldEvents held =
        site.ask(state -> Optional.of(new HeldEvents(state, rule, columns, task))).orElse(null);
    if (held == null) {
      return Optional.empty();
    }
    Collector collector =
        task.hasWeigh()
            ? new KeyWeigher(rule, task, held.mostEvents(), host.memoryBytes())
            : new KeyFetcher(rule, task, sent, host.memoryBytes());
    int[] hashes = new int[MOST_ROWS];
    long events = 0;
    long oldestMs = Time.MAX_TIME;
    while (!isCancelled.getAsBoolean()) {
      HeldEvents.Slice slice =
          site.ask(state -> held.next(state, sliceTimer(host.clockNanos()))).orElse(null);
      if (slice == null) {
        break;
      }
      for (HeldEvents.Block block : slice.blocks()) {
        SavedBlock saved = block.events();
        long rows = saved.datedBefore(task.getLastMs() + 1) & ~saved.datedBefore(task.getFirstMs());
        events += Long.bitCount(rows);
        oldestMs = rows == 0 ? oldestMs : Math.min(oldestMs, saved.oldestMs());
        collector.add(block, hashKeys(rule, saved, rows, task.getSecret(), hashes), hashes);
      }
      percent.accept(slice.percent());
      if (slice.isLast()) {
        BacktestResult.Builder result =
            BacktestResult.newBuilder()
                .setEvents(events)
                .setOldestMs(oldestMs)
                .setKeptFromMs(slice.keptFromMs());
        collector.finish(result);
        return Optional.of(result.build());
      }
    }
    return Optional.empty();
  }

  /** Returns those of the rows that have a key. */
  private static long hashKeys(Rule rule, SavedBlock block, long rows, long secret, int[] hashes) {
    int column = rule.keyColumn();
    long keyed = rows;
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      long code = column < 0 ? Numeral.NO_CODE : block.code(row, column);
      if (code != Numeral.NO_CODE) {
        hashes[row] = KeyHashes.ofCode(code, secret);
      } else if (rule.hasKey(block.event(row))) {
        hashes[row] = KeyHashes.of(rule.keyOf(block.event(row)), secret);
      } else {
        keyed &= ~(1L << row);
      }
    }
    return keyed;
  }

  private static BooleanSupplier sliceTimer(LongSupplier clockNanos) {
    long startNanos = clockNanos.getAsLong();
    return () -> clockNanos.getAsLong() - startNanos > SLICE_NANOS;
  }
}

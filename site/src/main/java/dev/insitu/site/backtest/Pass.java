package dev.insitu.site.backtest;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.proto.BacktestResult;
import dev.insitu.protocol.proto.BacktestTask;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/** Does one task, on the caller's thread. The site's own only decodes the events. */
final class Pass {
  private static final long SLICE_NANOS = 1_000_000;

  /** What a task makes of the events. */
  interface Collector {
    /** Takes an event that has a key, under its public number. */
    void add(long seq, Event event);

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
    List<Schema> streams =
        site.ask(state -> Optional.of(state.catalog().streams())).orElse(List.of());
    Rule rule = Script.parseRule(task.getRule(), streams);
    int[] sent =
        task.getFetch().getColumnsList().stream().mapToInt(rule.stream()::indexOf).toArray();
    BitSet columns = rule.columns();
    Arrays.stream(sent).forEach(columns::set);
    HeldEvents held =
        site.ask(state -> Optional.of(new HeldEvents(state, rule, columns, task))).orElse(null);
    Collector collector =
        task.hasWeigh()
            ? new KeyWeigher(rule, task, host.memoryBytes())
            : new KeyFetcher(rule, task, sent);
    BacktestResult.Builder result = BacktestResult.newBuilder();
    long oldestMs = Time.MAX_TIME;
    while (held != null && !isCancelled.getAsBoolean()) {
      HeldEvents.Slice slice =
          site.ask(state -> held.next(state, sliceTimer(host.clockNanos()))).orElse(null);
      if (slice == null) {
        break;
      }
      for (int i = 0; i < slice.events().size(); i++) {
        Event event = slice.events().get(i);
        oldestMs = Math.min(oldestMs, event.time());
        if (rule.hasKey(event)) {
          collector.add(slice.seqs().getLong(i), event);
        }
      }
      result.setEvents(result.getEvents() + slice.events().size());
      percent.accept(slice.percent());
      if (slice.isLast()) {
        collector.finish(result);
        return Optional.of(result.setOldestMs(oldestMs).setKeptFromMs(slice.keptFromMs()).build());
      }
    }
    return Optional.empty();
  }

  private static BooleanSupplier sliceTimer(LongSupplier clockNanos) {
    long startNanos = clockNanos.getAsLong();
    return () -> clockNanos.getAsLong() - startNanos > SLICE_NANOS;
  }
}

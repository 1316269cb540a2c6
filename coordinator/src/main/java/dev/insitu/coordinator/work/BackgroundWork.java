package dev.insitu.coordinator.work;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.Cost;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One computation that was too costly for a shard's turn. It is run again with a budget that grows
 * eightfold each time, and at each size it waits only behind others of that size. So it needs no
 * estimate of its cost, and the tries that fail add a seventh to it.
 */
public final class BackgroundWork {
  /** The most that one key may spend of a shard's turn under one rule. */
  public static final long INLINE_UNITS = 2 * WorkBudget.UNITS_PER_MILLISECOND;

  private static final int GROWTH_BITS = 3;

  /** At this level the budget is some hours, and there it has no limit. */
  private static final int LAST_LEVEL = 8;

  private final AtomicLong spent = new AtomicLong();
  private volatile boolean cancelled;
  private volatile boolean failed;

  /** The outcome is handed over on the shard's thread, unless the work is cancelled, or fails. */
  public <T> void start(
      LaneRule rule,
      Function<WorkBudget, T> work,
      Consumer<T> then,
      Workers workers,
      Executor shard) {
    start(
        1,
        rule,
        work,
        outcome ->
            shard.execute(
                () -> {
                  if (!cancelled) {
                    then.accept(outcome);
                  }
                }),
        workers);
  }

  public void cancel() {
    cancelled = true;
  }

  /** Whether it has met a bug, or had no room. It then has no outcome. */
  public boolean hasFailed() {
    return failed;
  }

  /** The units spent since the last call. */
  public long takeSpent() {
    return spent.getAndSet(0);
  }

  private <T> void start(
      int level, LaneRule rule, Function<WorkBudget, T> work, Consumer<T> then, Workers workers) {
    long units = level == LAST_LEVEL ? Long.MAX_VALUE : INLINE_UNITS << GROWTH_BITS * level;
    long mostBytes = WorkBudget.mostBytes(units, Cost.windowBytes(rule.rule()));
    workers.executeCostly(
        level,
        rule.rule().name(),
        new Workers.CostlyTask() {
          private @Nullable T outcome;

          @Override
          public long mostBytes() {
            return mostBytes;
          }

          @Override
          public long run() {
            WorkBudget budget = new WorkBudget(units, () -> cancelled, this::requireRoom);
            try {
              outcome = cancelled ? null : work.apply(budget);
            } catch (RuntimeException stop) {
              rule.noteStop(stop);
              failed = !(stop instanceof WorkBudget.Exceeded);
            }
            spent.addAndGet(budget.spent());
            return budget.spent();
          }

          private void requireRoom(long stepUnits) {
            if (!workers.hasRoomFor(this, WorkBudget.mostBytes(stepUnits, mostBytes))) {
              throw new IllegalStateException("a key's table of totals does not fit the heap");
            }
          }

          @Override
          public void finish() {
            if (outcome != null) {
              then.accept(outcome);
            } else if (!cancelled && !failed) {
              start(level + 1, rule, work, then, workers);
            }
          }
        });
  }
}

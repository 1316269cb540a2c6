package dev.insitu.protocol.backtest;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.proto.BacktestTask;

/**
 * A task's span, cut into equal slots. Every window lies within some <em>run</em> of slots in a
 * row, which is named by its first.
 */
public record TimeSlots(long firstMs, long slotMs, int count, int perRun) {
  /** A run is then a quarter longer than a window. */
  private static final int PER_WINDOW = 4;

  private static final int MOST = 32;

  /** From this level on, a site also says in which runs a key is so heavy. */
  public static final int DATED_LEVEL = WeightLevel.atLeast(0.25);

  public static TimeSlots of(BacktestTask task, long withinMs) {
    long spanMs = task.getLastMs() - task.getFirstMs();
    long slotMs = Math.max((withinMs - 1) / PER_WINDOW, spanMs / MOST) + 1;
    int count = (int) (spanMs / slotMs) + 1;
    return new TimeSlots(
        task.getFirstMs(),
        slotMs,
        count,
        (int) Math.min(count, (withinMs + slotMs - 2) / slotMs + 1));
  }

  public int slotOf(long timeMs) {
    return (int) ((timeMs - firstMs) / slotMs);
  }

  public int runs() {
    return count - perRun + 1;
  }
}

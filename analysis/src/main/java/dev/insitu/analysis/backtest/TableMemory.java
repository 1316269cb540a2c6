package dev.insitu.analysis.backtest;

import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/**
 * The heap that the probability tables of all evaluations share. One table can take hundreds of
 * megabytes, so an evaluation that a client asks for reserves its share first, as live work does.
 */
public interface TableMemory {
  /** For a process that runs one evaluation at a time. */
  TableMemory UNLIMITED =
      new TableMemory() {
        @Override
        public <T> T reserving(
            long tableBytes, long units, BooleanSupplier stopsWaiting, LongFunction<T> evaluation) {
          return evaluation.apply(units);
        }
      };

  /**
   * Waits for room, and runs an evaluation on the caller's thread.
   *
   * @param tableBytes the most that its tables can take, however long it runs
   * @param units the work that it would like to do
   * @param evaluation is told how many units it may spend. They are fewer than it asked for if it
   *     has stopped waiting, or if its tables could outgrow the heap.
   */
  <T> T reserving(
      long tableBytes, long units, BooleanSupplier stopsWaiting, LongFunction<T> evaluation);
}

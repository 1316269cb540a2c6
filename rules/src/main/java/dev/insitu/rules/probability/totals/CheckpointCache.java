package dev.insitu.rules.probability.totals;

import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Accumulator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * All the {@link SlidingAggregation}s over one series, within a limit on their memory. Windows of
 * very different sizes get one each, so that they don't pop each other's checkpoints.
 */
public final class CheckpointCache {
  /** Room for the largest table that a rule may have, and for some small ones beside it. */
  public static final long MOST_CELLS =
      Distribution.MOST_CELLS + 4 * SlidingAggregation.MOST_COPIED_CELLS;

  /**
   * Something that can be accumulated over windows.
   *
   * @param name equal for equal results over the same contributions
   * @param mostCells the most memory that one result can take
   */
  record Kind<A extends Accumulator<A>>(Object name, long mostCells, Function<Amounts, A> empty) {}

  private record Key(Contributions events, Object name, int sizeClass) {}

  private final Map<Key, SlidingAggregation<?>> leastRecentFirst = new LinkedHashMap<>(8, 1, true);

  /** No less than the cells that are held. */
  private long reservedCells;

  /** The result for the events at these positions. Valid until the next call for this kind. */
  @SuppressWarnings("unchecked") // A name belongs to one type of accumulator.
  <A extends Accumulator<A>> A over(
      Contributions events, int from, int until, Kind<A> kind, WorkBudget work) {
    Key key = new Key(events, kind.name(), Integer.numberOfLeadingZeros(until - from) / 2);
    SlidingAggregation<A> sliding = (SlidingAggregation<A>) leastRecentFirst.get(key);
    if (sliding == null) {
      sliding = new SlidingAggregation<>(events, () -> kind.empty().apply(events));
      leastRecentFirst.put(key, sliding);
    }
    makeRoom(sliding, kind.mostCells() + SlidingAggregation.MOST_COPIED_CELLS);
    return sliding.over(from, until, work);
  }

  private void makeRoom(SlidingAggregation<?> growing, long cells) {
    reservedCells += cells;
    if (reservedCells <= MOST_CELLS) {
      return;
    }
    reservedCells = cells - growing.cells();
    for (SlidingAggregation<?> sliding : leastRecentFirst.values()) {
      reservedCells += sliding.cells();
    }
    Iterator<SlidingAggregation<?>> oldest = leastRecentFirst.values().iterator();
    while (reservedCells > MOST_CELLS && leastRecentFirst.size() > 1) {
      reservedCells -= oldest.next().cells();
      oldest.remove();
    }
  }
}

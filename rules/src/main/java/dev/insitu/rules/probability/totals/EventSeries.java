package dev.insitu.rules.probability.totals;

import dev.insitu.rules.Event;
import dev.insitu.rules.PagedList;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * One key's events in time order, of which one window after another will be evaluated. Its sublists
 * share what has been read from the events and the partial results of earlier windows. So a window
 * costs about as much as the events by which it differs from the last one, and not as much as all
 * of its own. A series and its sublists belong to one thread at a time.
 */
public final class EventSeries extends AbstractList<Event> implements RandomAccess {
  private static final int MOST_REMEMBERED = 256;
  private static final int MOST_REMEMBERED_CELLS = 2_048;

  private record Question(Object name, int from, int until) {}

  private final List<Event> whole;
  private final Map<Object, Object> readings;
  private final CheckpointCache checkpoints;
  private final int from;
  private final int until;

  private EventSeries(
      List<Event> whole,
      Map<Object, Object> readings,
      CheckpointCache checkpoints,
      int from,
      int until) {
    this.whole = whole;
    this.readings = readings;
    this.checkpoints = checkpoints;
    this.from = from;
    this.until = until;
  }

  /** The same events, which must not change from now on. */
  public static EventSeries of(List<Event> events) {
    return events instanceof EventSeries series
        ? series
        : new EventSeries(events, new HashMap<>(), new CheckpointCache(), 0, events.size());
  }

  /**
   * What has been read from the whole series under this name. It is read on the first call.
   *
   * @param name equal only for equal readings, as a {@link Subject} or a rule's whole text is
   */
  public <T> T reading(Object name, Class<T> type, Function<List<Event>, T> read) {
    return type.cast(readings.computeIfAbsent(name, unread -> read.apply(whole)));
  }

  /** If so, nothing may be read from the whole series. Each window is {@link #folded} instead. */
  public boolean isPaged() {
    return whole instanceof PagedList;
  }

  /** What a fold makes of this window of a paged series. It is {@link #remembered}. */
  <T> T folded(Object name, Function<PagedList<Event>, T> fold, ToLongFunction<T> cellsOf) {
    return remembered(name, () -> fold.apply(paged()), cellsOf);
  }

  /**
   * A result for this window. The latest small results are remembered, since a search asks about
   * one window several times. The caller must not change them.
   *
   * @param name equal for equal results
   * @param cellsOf the memory that a result takes, in cells of 8 bytes
   */
  @SuppressWarnings("unchecked")
  public // A name belongs to one type of result.
  <T> T remembered(Object name, Supplier<T> find, ToLongFunction<T> cellsOf) {
    Map<Object, Object> results =
        reading("results", Map.class, unused -> new LinkedHashMap<>(16, 1, true));
    Object key = new Question(name, from, until);
    T result = (T) results.get(key);
    if (result != null) {
      return result;
    }
    result = find.get();
    if (cellsOf.applyAsLong(result) <= MOST_REMEMBERED_CELLS) {
      results.put(key, result);
    }
    if (results.size() > MOST_REMEMBERED) {
      results.remove(results.keySet().iterator().next());
    }
    return result;
  }

  /** The same for a probability. */
  public double folded(Object name, Function<PagedList<Event>, Double> fold) {
    return folded(name, fold, probability -> 1);
  }

  /** The events of this window of a paged series. */
  public PagedList<Event> paged() {
    return ((PagedList<Event>) whole).subList(from, until);
  }

  CheckpointCache checkpoints() {
    return checkpoints;
  }

  /** The position in the whole series of this sublist's first event. */
  public int from() {
    return from;
  }

  public int until() {
    return until;
  }

  @Override
  public EventSeries subList(int start, int stop) {
    Objects.checkFromToIndex(start, stop, size());
    return new EventSeries(whole, readings, checkpoints, from + start, from + stop);
  }

  @Override
  public Event get(int index) {
    return whole.get(from + Objects.checkIndex(index, size()));
  }

  @Override
  public int size() {
    return until - from;
  }
}

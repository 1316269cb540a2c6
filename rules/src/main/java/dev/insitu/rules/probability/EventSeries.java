package dev.insitu.rules.probability;

import dev.insitu.rules.Event;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Function;

/**
 * One key's events in time order, of which one window after another will be evaluated. Its sublists
 * share what has been read from the events and the partial results of earlier windows. So a window
 * costs about as much as the events by which it differs from the last one, and not as much as all
 * of its own. A series and its sublists belong to one thread at a time.
 */
public final class EventSeries extends AbstractList<Event> implements RandomAccess {
  private final List<Event> whole;
  private final Map<String, Object> readings;
  private final CheckpointCache checkpoints;
  private final int from;
  private final int until;

  private EventSeries(
      List<Event> whole,
      Map<String, Object> readings,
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

  /** What has been read from the whole series under this name. It is read on the first call. */
  <T> T reading(String name, Class<T> type, Function<List<Event>, T> read) {
    return type.cast(readings.computeIfAbsent(name, unread -> read.apply(whole)));
  }

  CheckpointCache checkpoints() {
    return checkpoints;
  }

  /** The position in the whole series of this sublist's first event. */
  int from() {
    return from;
  }

  int until() {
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

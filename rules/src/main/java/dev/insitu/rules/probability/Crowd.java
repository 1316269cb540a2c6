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
 * Many events, of which one stretch after another will be judged. Its sublists share what has been
 * read from the events, so that each further stretch costs a pass over two arrays.
 */
public final class Crowd extends AbstractList<Event> implements RandomAccess {
  /** Fewer events than this are as quickly read again. */
  private static final int FEWEST = 256;

  /** What a {@link Count} needs of each event. A group is known by its first event's position. */
  record Reading(double[] chances, int[] groups) {}

  private final List<Event> whole;
  private final Map<Object, Reading> readings;
  private final int offset;
  private final int size;

  private Crowd(List<Event> whole, Map<Object, Reading> readings, int offset, int size) {
    this.whole = whole;
    this.readings = readings;
    this.offset = offset;
    this.size = size;
  }

  /** The same events, which must not change from now on. */
  public static List<Event> of(List<Event> events) {
    return events.size() < FEWEST ? events : new Crowd(events, new HashMap<>(), 0, events.size());
  }

  /** A reading of the whole, in which this stretch begins at {@link #offset}. */
  Reading reading(Object subject, Function<List<Event>, Reading> read) {
    return readings.computeIfAbsent(subject, unread -> read.apply(whole));
  }

  int offset() {
    return offset;
  }

  @Override
  public List<Event> subList(int from, int until) {
    Objects.checkFromToIndex(from, until, size);
    return until - from < FEWEST
        ? whole.subList(offset + from, offset + until)
        : new Crowd(whole, readings, offset + from, until - from);
  }

  @Override
  public Event get(int index) {
    return whole.get(offset + Objects.checkIndex(index, size));
  }

  @Override
  public int size() {
    return size;
  }
}

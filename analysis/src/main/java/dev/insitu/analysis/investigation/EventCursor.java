package dev.insitu.analysis.investigation;

import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.protocol.proto.EventPlace;
import java.util.Comparator;

/**
 * A place in the order in which all sites' events were saved. Pages go by this order, and not by
 * the events' own times, so that a late event moves no other to another page.
 */
public record EventCursor(long savedAtMs, String site, long seq)
    implements Comparable<EventCursor> {
  /** After every event. */
  public static final EventCursor END = new EventCursor(Long.MAX_VALUE, "", 0);

  private static final Comparator<EventCursor> ORDER =
      Comparator.comparingLong(EventCursor::savedAtMs)
          .thenComparing(EventCursor::site)
          .thenComparingLong(EventCursor::seq);

  static EventCursor of(FoundEvent found) {
    return new EventCursor(found.savedAtMs(), found.event().site(), found.seq());
  }

  /** The events of one site that come before this place. */
  EventPlace at(String other) {
    int order = other.compareTo(site);
    EventPlace.Builder place =
        EventPlace.newBuilder().setSavedByMs(order > 0 ? savedAtMs - 1 : savedAtMs);
    return (order == 0 ? place.setSeq(seq) : place).build();
  }

  @Override
  public int compareTo(EventCursor other) {
    return ORDER.compare(this, other);
  }
}

package dev.insitu.coordinator.state;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * An event that a site has pushed.
 *
 * @param seq its number at the site, as in {@link Statement.Push}
 * @param isExhibit whether it came with all that an alert shows of it
 */
public record PushedEvent(
    Event event, SiteId site, long savedBeat, long seq, boolean isExhibit, Projection columns) {
  /** The beat of an event that is known only from the alert log, and so counts in no verdict. */
  public static final long NEVER = Long.MAX_VALUE;

  /** An alert that has this many exhibits needs no more. */
  private static final int ENOUGH_EXHIBITS = 4;

  /** An event from a source in which only exhibits have numbers. */
  public PushedEvent(
      Event event, SiteId site, long savedBeat, long exhibitSeq, Projection columns) {
    this(event, site, savedBeat, exhibitSeq, exhibitSeq >= 0, columns);
  }

  public static PushedEvent of(Lane lane, SiteId site, String key, Statement.Push push) {
    Event event = lane.restore(site.name(), key, push);
    return new PushedEvent(
        event,
        site,
        push.savedBeat(),
        push.seq(),
        push.isExhibit() && push.seq() >= 0,
        push.columns());
  }

  /** Whether it carries the columns that the rule reads, and is relevant to it. */
  public boolean countsFor(LaneRule rule, WorkBudget work) {
    if (!columns.covers(rule.columns())) {
      return false;
    }
    work.charge(rule.units(event));
    return rule.isRelevant(event);
  }

  /** Its weight by itself. Only for an event that counts for the rule. */
  public double weight(LaneRule rule, WorkBudget work) {
    work.charge(rule.units(event));
    return rule.weight(event);
  }

  public boolean hasSeq() {
    return seq >= 0;
  }

  /** Whether it is a large part of a hit, and came without what an alert shows of it. */
  public boolean isWantedAsExhibit(LaneRule rule, WorkBudget work) {
    return !isExhibit() && countsFor(rule, work) && rule.isHeavy(event);
  }

  /** Whether an alert on these events would have too little evidence, and their sites have more. */
  public static boolean lackExhibits(List<PushedEvent> window, LaneRule rule, WorkBudget work) {
    return window.stream().filter(PushedEvent::isExhibit).limit(ENOUGH_EXHIBITS).count()
            < ENOUGH_EXHIBITS
        && window.stream().anyMatch(pushed -> pushed.isWantedAsExhibit(rule, work));
  }

  public long timeMs() {
    return event.time();
  }

  public static List<Event> events(List<PushedEvent> pushed) {
    return PagedList.map(pushed, PushedEvent::event);
  }

  /** A copy of a list in time order, with some more events in their places. */
  public static List<PushedEvent> merged(List<PushedEvent> some, List<PushedEvent> more) {
    if (some instanceof PagedList<PushedEvent> paged) {
      return more.isEmpty() ? paged : paged.with(more, PushedEvent::timeMs);
    }
    List<PushedEvent> events = new ArrayList<>(some);
    if (events.addAll(more)) {
      events.sort(Comparator.comparingLong(PushedEvent::timeMs));
    }
    return events;
  }

  /** The position of the first event at or after this instant, in a list in time order. */
  public static int indexOf(List<PushedEvent> events, long timeMs) {
    if (events instanceof PagedList<PushedEvent> paged) {
      return paged.positionAt(timeMs, PushedEvent::timeMs);
    }
    int low = 0;
    int high = events.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (events.get(middle).timeMs() < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Whether the last of these events is at this instant. */
  public static boolean endsWindow(List<PushedEvent> window, long endMs) {
    return !window.isEmpty() && window.get(window.size() - 1).timeMs() == endMs;
  }

  /** The events from one instant to another, both included. */
  public static List<PushedEvent> between(List<PushedEvent> events, long firstMs, long lastMs) {
    return firstMs > lastMs
        ? List.of()
        : events.subList(indexOf(events, firstMs), indexOf(events, lastMs + 1));
  }

  /** As how many ordinary events it counts in memory. */
  public int units() {
    return event.values() instanceof PackedValues packed ? packed.units : unitsOf(event.values());
  }

  /** As how many ordinary events one with these values counts in memory. */
  public static int unitsOf(List<Value> values) {
    int bytes = 0;
    for (Value value : values) {
      bytes += Integer.BYTES + heapBytes(value);
    }
    return Math.max(1, bytes / KeyStateStore.OBJECT_BYTES);
  }

  /** A text is three objects, and a number or an outcome is one. */
  private static int heapBytes(Value value) {
    if (value instanceof Value.Choice choice) {
      return 48
          + choice.outcomes().stream().mapToInt(outcome -> 28 + heapBytes(outcome.value())).sum();
    } else if (value instanceof Value.Text text) {
      return 60 + bytesPerChar(text.text()) * text.text().length();
    }
    return value instanceof Value.Absent ? 0 : 24;
  }

  private static int bytesPerChar(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 0xFF) {
        return 2;
      }
    }
    return 1;
  }
}

package dev.insitu.coordinator;

import dev.insitu.protocol.Lane;
import dev.insitu.rules.Event;
import java.util.List;

/**
 * An event that a site has pushed.
 *
 * @param relevance one bit for each rule of the lane that it is relevant to
 * @param seq its number at the site if it is an exhibit, and otherwise negative
 */
record Sighting(
    Event event, SiteView site, long savedBeat, long seq, int relevance, double weight) {
  /** The beat of an event that is only {@link Hearsay}, and so counts in no verdict. */
  static final long NEVER = Long.MAX_VALUE;

  static Sighting of(Lane lane, Event event, SiteView site, long savedBeat, long seq) {
    int relevance = lane.relevance(event);
    return new Sighting(event, site, savedBeat, seq, relevance, lane.weight(event, relevance));
  }

  long timeMs() {
    return event.time();
  }

  /** The position of the first sighting at or after this instant, in a list in time order. */
  static int indexOf(List<Sighting> sightings, long timeMs) {
    int low = 0;
    int high = sightings.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sightings.get(middle).timeMs() < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Whether the last of these sightings is at this instant. */
  static boolean endsWindow(List<Sighting> window, long endMs) {
    return !window.isEmpty() && window.get(window.size() - 1).timeMs() == endMs;
  }

  /** The sightings from one instant to another, both included. */
  static List<Sighting> between(List<Sighting> sightings, long firstMs, long lastMs) {
    return firstMs > lastMs
        ? List.of()
        : sightings.subList(indexOf(sightings, firstMs), indexOf(sightings, lastMs + 1));
  }
}

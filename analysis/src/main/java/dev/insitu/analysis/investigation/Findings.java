package dev.insitu.analysis.investigation;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One page of a key's events.
 *
 * @param events in the order of their times
 * @param unheard the sites whose events may be missing, since they did not answer to the end
 * @param keptFromMs for some sites, the instant before which they may have had further events
 * @param archives by long lane and by site, what is still there from before those instants
 * @param next where to go on, unless this is the last page
 */
public record Findings(
    List<FoundEvent> events,
    List<String> unheard,
    Map<String, Long> keptFromMs,
    Map<Integer, Map<String, Archived>> archives,
    @Nullable EventCursor next) {

  /**
   * What one site has for one long lane.
   *
   * @param keptFromMs it has all events that are relevant to the lane from this instant on
   * @param foreignSeqs the events that only other archives gave, which may lack the lane's columns
   */
  public record Archived(long keptFromMs, Set<Long> foreignSeqs) {}

  /** The shorter page that ends with the event which takes it past this size. */
  public Findings cutTo(long mostBytes, ToIntFunction<FoundEvent> bytesOf) {
    List<FoundEvent> lastSavedFirst =
        events.stream().sorted(Comparator.comparing(EventCursor::of).reversed()).toList();
    long bytes = 0;
    for (int place = 0; place < lastSavedFirst.size() - 1; place++) {
      bytes += bytesOf.applyAsInt(lastSavedFirst.get(place));
      if (bytes >= mostBytes) {
        EventCursor last = EventCursor.of(lastSavedFirst.get(place));
        List<FoundEvent> kept =
            events.stream().filter(it -> EventCursor.of(it).compareTo(last) >= 0).toList();
        return new Findings(kept, unheard, keptFromMs, archives, last);
      }
    }
    return this;
  }

  /** Whether every site that answered still has all the lane's events from this instant on. */
  boolean reachBackTo(long timeMs, Lane lane) {
    return keptFromMs.entrySet().stream()
        .filter(site -> lane.covers(site.getKey()))
        .allMatch(
            site -> {
              Archived archive = archiveOf(lane, site.getKey());
              return (archive == null ? site.getValue() : archive.keptFromMs()) <= timeMs;
            });
  }

  /**
   * Whether a lane's rule can test the event. A column that an archive has dropped looks like a
   * missing value. If this is false where the findings {@link #reachBackTo}, the event is
   * irrelevant.
   */
  boolean canTest(FoundEvent found, Lane lane, BitSet columns) {
    Event event = found.event();
    Archived archive = archiveOf(lane, event.site());
    if (archive != null) {
      return !archive.foreignSeqs().contains(found.seq());
    }
    return event.time() >= keptFromMs.getOrDefault(event.site(), Time.MIN_TIME)
        || Projection.of(event.values()).covers(new Projection(columns));
  }

  private @Nullable Archived archiveOf(Lane lane, String site) {
    return archives.getOrDefault(lane.id(), Map.of()).get(site);
  }
}

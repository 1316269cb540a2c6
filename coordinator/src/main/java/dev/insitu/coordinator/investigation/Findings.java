package dev.insitu.coordinator.investigation;

import dev.insitu.protocol.message.FoundEvent;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One page of a key's events.
 *
 * @param events in the order of their times
 * @param unheard the sites whose events may be missing, since they did not answer to the end
 * @param keptFromMs for some sites, the instant before which they may have had further events
 * @param next where to go on, unless this is the last page
 */
public record Findings(
    List<FoundEvent> events,
    List<String> unheard,
    Map<String, Long> keptFromMs,
    @Nullable EventCursor next) {}

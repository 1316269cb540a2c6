package dev.insitu.site.store;

import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import java.util.List;
import java.util.function.UnaryOperator;

/** Consecutive events of one stream, with the columns that they were saved under. */
public record EventPage(Schema stream, List<SavedEvent> events) {
  /** The events as a rule on another version of the stream sees them. */
  public List<SavedEvent> as(Schema version) {
    UnaryOperator<Event> projection = SchemaEvolution.projection(stream, version);
    return events.stream()
        .map(
            saved ->
                new SavedEvent(saved.seq(), saved.savedAtMs(), projection.apply(saved.event())))
        .toList();
  }
}

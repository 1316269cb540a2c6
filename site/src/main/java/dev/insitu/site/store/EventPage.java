package dev.insitu.site.store;

import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import java.util.List;
import java.util.function.UnaryOperator;

/** Consecutive events of one stream, with the columns that they were saved under. */
public record EventPage(Schema stream, List<SavedEvent> events) {
  /** The events as a rule with these rows sees them, whatever version of the stream it has. */
  public List<SavedEvent> as(Schema rows) {
    Schema version = Schema.named(stream.name(), rows.sources()).orElse(rows);
    UnaryOperator<Event> projection = SchemaEvolution.projection(stream, version);
    return events.stream()
        .map(
            saved ->
                new SavedEvent(
                    saved.seq(),
                    saved.savedAtMs(),
                    rows.rowOf(stream.name(), projection.apply(saved.event()))))
        .toList();
  }
}

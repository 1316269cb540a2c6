package dev.insitu.lab.simulator;

import dev.insitu.protocol.Command;
import dev.insitu.rules.Event;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/**
 * Lets a trace in epoch time be simulated. The simulated clock starts at 0 and plays every beat, so
 * events are moved back to start in its first minute, and records are moved forward again. A trace
 * that begins within a day of 0 is left as it is.
 */
final class TimeOrigin {
  private volatile long originMs;

  Iterator<Event> toSimulated(Iterator<Event> events) {
    return new Iterator<>() {
      private boolean first = true;

      @Override
      public boolean hasNext() {
        return events.hasNext();
      }

      @Override
      public Event next() {
        Event event = events.next();
        if (first && TimeUnit.MILLISECONDS.toDays(event.time()) > 0) {
          originMs = TimeUnit.MINUTES.toMillis(TimeUnit.MILLISECONDS.toMinutes(event.time()));
        }
        first = false;
        return originMs == 0 ? event : moved(event, -originMs);
      }
    };
  }

  /** Nothing fails in a replay, so it has no gaps to move. */
  Command.Published toTrace(Command.Published record) {
    if (originMs == 0 || !(record instanceof Command.Alert alert)) {
      return record;
    }
    return new Command.Alert(
        alert.revision(),
        alert.rule(),
        alert.version(),
        alert.stream(),
        alert.key(),
        alert.endMs() + originMs,
        alert.probability(),
        alert.asOfMs() + originMs,
        alert.raisedAtMs() + originMs,
        alert.unheard(),
        alert.evidence().stream()
            .map(exhibit -> new Command.Exhibit(exhibit.seq(), moved(exhibit.event(), originMs)))
            .toList());
  }

  private static Event moved(Event event, long byMs) {
    return new Event(event.time() + byMs, event.site(), event.values());
  }
}

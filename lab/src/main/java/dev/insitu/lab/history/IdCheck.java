package dev.insitu.lab.history;

import dev.insitu.lab.history.History.Saved;
import dev.insitu.lab.history.History.Source;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A site saves each id once. Saved events need not show their ids, so equal ones are counted: there
 * must be no more than such records were made, and no fewer than were acknowledged.
 */
public final class IdCheck {
  private final Map<Source, Map<Event, List<Long>>> ids = new LinkedHashMap<>();
  private final Map<Long, Long> lastAckedMs = new HashMap<>();

  IdCheck() {}

  /**
   * A record has got an id. Tell of all records of its stream and site, or of none.
   *
   * @param event with the columns that the stream began with
   */
  public synchronized void made(String stream, long id, Event event) {
    ids.computeIfAbsent(new Source(stream, event.site()), unused -> new LinkedHashMap<>())
        .computeIfAbsent(event, unused -> new ArrayList<>())
        .add(id);
  }

  /** Its site has said that it is saved, be it as new or as a repeat. */
  public synchronized void acknowledged(long id, long atMs) {
    lastAckedMs.merge(id, atMs, Math::max);
  }

  /** Each event must be in the history once, as {@link SavedCheck} leaves it. */
  synchronized void run(History history, List<Violation> violations) {
    ids.forEach(
        (source, records) -> {
          int columns = records.keySet().iterator().next().values().size();
          Map<Event, Long> copies = new LinkedHashMap<>();
          records.keySet().forEach(event -> copies.put(event, 0L));
          for (Saved saved : SavedCheck.kept(history, source)) {
            Event event = saved.saved().event();
            copies.merge(
                new Event(event.time(), event.site(), event.values().subList(0, columns)),
                1L,
                Long::sum);
          }
          long lostMs =
              history.losses.stream()
                  .filter(loss -> !loss.isRemoval() && loss.site().equals(source.site()))
                  .mapToLong(Loss::atMs)
                  .reduce(Time.MIN_TIME, Math::max);
          copies.forEach(
              (event, count) -> {
                List<Long> made = records.getOrDefault(event, List.of());
                long least =
                    made.stream()
                        .filter(id -> lastAckedMs.getOrDefault(id, Time.MIN_TIME) > lostMs)
                        .count();
                if (count > made.size() || count < least) {
                  violations.add(
                      new Violation(
                          Violation.Kind.SAVED,
                          "%s has %d events for the ids %s, of which it acknowledged %d: %s"
                              .formatted(source.site(), count, made, least, event)));
                }
              });
        });
  }
}

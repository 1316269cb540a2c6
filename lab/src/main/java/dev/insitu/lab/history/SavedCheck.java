package dev.insitu.lab.history;

import dev.insitu.lab.history.History.Saved;
import dev.insitu.lab.history.History.Source;
import dev.insitu.protocol.clock.Time;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Promise 1: a site numbers its events without gaps, and serves back just what it saved. */
final class SavedCheck {
  private SavedCheck() {}

  /** Also leaves each event in the history once, with its first acknowledgement. */
  static void run(History history, List<Violation> violations) {
    history.served.keySet().forEach(source -> history.saved.putIfAbsent(source, new ArrayList<>()));
    history.saved.replaceAll((source, events) -> withoutRepeats(source, events, violations));
    history.served.forEach((source, served) -> compare(history, source, served, violations));
    history.saved.forEach(
        (source, events) -> {
          // Several streams of one site may share its numbers.
          long savedAtSite =
              history.saved.entrySet().stream()
                  .filter(other -> other.getKey().site().equals(source.site()))
                  .mapToLong(other -> other.getValue().size())
                  .sum();
          if (!events.isEmpty()
              && history.losses.stream()
                  .noneMatch(it -> !it.isRemoval() && it.site().equals(source.site()))
              && events.get(events.size() - 1).saved().seq() >= savedAtSite) {
            report(violations, source, "skips numbers, or saved events that nobody sent");
          }
        });
  }

  static List<Saved> kept(History history, Source source) {
    return history.saved.getOrDefault(source, List.of()).stream()
        .filter(
            event -> history.losses.stream().noneMatch(it -> !it.isRemoval() && it.takes(event)))
        .toList();
  }

  private static List<Saved> withoutRepeats(
      Source source, List<Saved> events, List<Violation> violations) {
    events.sort(
        Comparator.<Saved>comparingLong(it -> it.saved().seq())
            .thenComparingLong(Saved::ackedAtMs));
    List<Saved> distinct = new ArrayList<>(events.size());
    long clashes = 0;
    for (Saved event : events) {
      Saved last = distinct.isEmpty() ? null : distinct.get(distinct.size() - 1);
      if (last == null || last.saved().seq() != event.saved().seq()) {
        distinct.add(event);
      } else if (!last.saved().equals(event.saved()) && clashes++ == 0) {
        report(violations, source, "gave number " + event.saved().seq() + " to two events");
      }
    }
    return distinct;
  }

  private static void compare(
      History history, Source source, Long2LongMap served, List<Violation> violations) {
    long known = 0;
    long harmed = 0;
    for (Saved event : kept(history, source)) {
      long seq = event.saved().seq();
      long savedAtMs = event.saved().savedAtMs();
      boolean present = served.containsKey(seq);
      known += present ? 1 : 0;
      boolean intact =
          present
              ? served.get(seq) == History.fingerprint(event.saved())
              : event.ackedAtMs() == Time.MAX_TIME
                  || savedAtMs + history.lateness.sureMs(source.stream(), savedAtMs)
                      < history.readBackMs;
      if (!intact && harmed++ == 0) {
        report(violations, source, (present ? "changed " : "lost ") + event.saved());
      }
    }
    if (known < served.size()) {
      report(violations, source, "serves " + (served.size() - known) + " events that nobody sent");
    }
  }

  private static void report(List<Violation> violations, Source source, String deed) {
    violations.add(new Violation(Violation.Kind.SAVED, source.site() + " " + deed));
  }
}

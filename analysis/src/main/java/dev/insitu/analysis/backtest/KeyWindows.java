package dev.insitu.analysis.backtest;

import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Judge;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.totals.EventSeries;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/** All windows of one key, whose relevant events are all known. */
final class KeyWindows {
  private final List<Command.Exhibit> exhibits;
  private final List<Event> events;
  private final Rule rule;

  /** For each window, the position of its first event, and of the one after its last. */
  private final IntList firsts = new IntArrayList();

  private final IntList untils = new IntArrayList();

  /** The windows that end in the backtest's span. The events must be in time order. */
  KeyWindows(List<Command.Exhibit> exhibits, BacktestSpec spec) {
    this.exhibits = exhibits;
    this.rule = spec.rule();
    events = EventSeries.of(exhibits.stream().map(Command.Exhibit::event).toList());
    int first = 0;
    int until = 0;
    for (int maker = 0; maker < events.size(); maker++) {
      long timeMs = events.get(maker).time();
      long endMs = timeMs + rule.leadMs();
      while (events.get(first).time() < rule.firstMs(endMs)) {
        first++;
      }
      while (until < events.size() && events.get(until).time() <= rule.lastMs(endMs)) {
        until++;
      }
      if (endMs >= spec.sinceMs()
          && endMs <= spec.untilMs()
          && (maker == 0 || events.get(maker - 1).time() < timeMs)) {
        firsts.add(first);
        untils.add(until);
      }
    }
  }

  long endMs(int window) {
    return events
            .get(rule.endsInAbsence() ? firsts.getInt(window) : untils.getInt(window) - 1)
            .time()
        + rule.leadMs();
  }

  List<Event> events(int window) {
    return events.subList(firsts.getInt(window), untils.getInt(window));
  }

  List<Command.Exhibit> exhibits(int window) {
    return exhibits.subList(firsts.getInt(window), untils.getInt(window));
  }

  /** How many events lie in any of these windows, which are in order. */
  int eventsIn(IntList windows) {
    int count = 0;
    int reached = 0;
    for (int window : windows) {
      count += untils.getInt(window) - Math.max(reached, firsts.getInt(window));
      reached = untils.getInt(window);
    }
    return count;
  }

  /** The windows that get an alert, in order. */
  IntList matches(Judge judge, WorkBudget work) {
    IntList found = new IntArrayList();
    // A series keeps its tables, and those of one judge must not outlast its turn.
    search(0, untils.size() - 1, judge.over(EventSeries.of(new ArrayList<>(events)), work), found);
    return found;
  }

  /**
   * Without SETTLE, more events never lower a probability, so windows are ruled out together if
   * their union is no hit.
   */
  private void search(int from, int last, Judge.Series series, IntList found) {
    int first = from;
    while (first <= last
        && !found.isEmpty()
        && endMs(first) - endMs(found.getInt(found.size() - 1)) < rule.quietMs()) {
      first++;
    }
    if (first > last
        || ((first == last || !rule.settles())
            && !series.isHit(firsts.getInt(first), untils.getInt(last)))) {
      return;
    } else if (first == last) {
      found.add(first);
      return;
    }
    int middle = (first + last) >>> 1;
    search(first, middle, series, found);
    search(middle + 1, last, series, found);
  }
}

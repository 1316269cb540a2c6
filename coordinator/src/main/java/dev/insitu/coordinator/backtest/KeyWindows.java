package dev.insitu.coordinator.backtest;

import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.EventSeries;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.Predicate;

/** All windows of one key, whose relevant events are all known. */
final class KeyWindows {
  private final List<Command.Exhibit> exhibits;
  private final List<Event> events;

  /** For each window, the position of its first event, and of the one after its last. */
  private final IntList firsts = new IntArrayList();

  private final IntList untils = new IntArrayList();

  /** The windows that end from an instant on. The events must be in time order. */
  KeyWindows(List<Command.Exhibit> exhibits, long withinMs, long sinceMs) {
    this.exhibits = exhibits;
    events = EventSeries.of(exhibits.stream().map(Command.Exhibit::event).toList());
    int first = 0;
    for (int until = 1; until <= events.size(); until++) {
      long endMs = events.get(until - 1).time();
      while (events.get(first).time() <= endMs - withinMs) {
        first++;
      }
      if (endMs >= sinceMs && (until == events.size() || events.get(until).time() > endMs)) {
        firsts.add(first);
        untils.add(until);
      }
    }
  }

  long endMs(int window) {
    return events.get(untils.getInt(window) - 1).time();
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
  IntList matches(Evaluator evaluator, long quietMs, WorkBudget work) {
    IntList found = new IntArrayList();
    search(0, untils.size() - 1, window -> evaluator.isHit(window, work), quietMs, found);
    return found;
  }

  /**
   * More events never lower a probability, so windows are ruled out together if their union is no
   * hit.
   */
  private void search(
      int from, int last, Predicate<List<Event>> isHit, long quietMs, IntList found) {
    int first = from;
    while (first <= last
        && !found.isEmpty()
        && endMs(first) - endMs(found.getInt(found.size() - 1)) < quietMs) {
      first++;
    }
    if (first > last || !isHit.test(events.subList(firsts.getInt(first), untils.getInt(last)))) {
      return;
    } else if (first == last) {
      found.add(first);
      return;
    }
    int middle = (first + last) >>> 1;
    search(first, middle, isHit, quietMs, found);
    search(middle + 1, last, isHit, quietMs, found);
  }
}

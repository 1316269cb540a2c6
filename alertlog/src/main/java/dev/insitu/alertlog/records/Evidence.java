package dev.insitu.alertlog.records;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.Judge;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.patterns.PatternEvidence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the events that an alert shows, so that its size is bounded whatever they hold. */
public final class Evidence {
  private static final int MOST_EVENTS = 8;

  /** An event that the alert can do without is shown only while all encoded values fit in this. */
  static final int MOST_BYTES = 4096;

  /** The events that an alert must show have equal shares of this. */
  private static final int MOST_NEEDED_BYTES = 64 << 10;

  private Evidence() {}

  /** The exhibits in time order, and for a pattern the step that each plays. */
  public record Shown(List<Command.Exhibit> exhibits, List<String> steps) {}

  /**
   * The weightiest events that fit, or for a pattern those that its match needs most. One event, or
   * one for each step, is shown however large it is.
   *
   * @param exhibits the events of the window that can be shown, in time order
   */
  public static Shown select(LaneRule rule, List<Command.Exhibit> exhibits, WorkBudget work) {
    exhibits.forEach(exhibit -> work.charge(rule.units(exhibit.event())));
    PatternEvidence pattern = rule.patternEvidence();
    if (pattern == null) {
      return new Shown(fitting(weightiest(rule, exhibits, Command.Exhibit::event)), List.of());
    }
    // Only the first events are sure to fit, so the match must be among those.
    List<Command.Exhibit> ranked =
        pattern.matchAmongFirst(pattern.steps(), exhibits, Command.Exhibit::event, work).stream()
            .limit(Math.max(MOST_EVENTS, pattern.steps()))
            .toList();
    List<Command.Exhibit> chosen = fitting(ranked.stream(), pattern.steps());
    return new Shown(chosen, stepsOf(rule, chosen, ranked));
  }

  /** The same among all events of a window. Only those tell whether a match has been undone. */
  public static Shown selectFromWhole(
      LaneRule rule, List<Command.Exhibit> window, WorkBudget work) {
    List<Judge.Role> match =
        rule.judge().shown(PagedList.map(window, Command.Exhibit::event), work);
    return match.isEmpty() ? select(rule, window, work) : ofMatch(match, window::get);
  }

  /** Just the events of a match, which the function gives by their positions. */
  public static Shown ofMatch(List<Judge.Role> match, IntFunction<Command.Exhibit> exhibits) {
    return new Shown(
        fitting(match.stream().map(role -> exhibits.apply(role.position())), match.size()),
        match.stream().map(Judge.Role::step).toList());
  }

  /**
   * The step that each of some events plays, which are in time order and hold a match. There are
   * none unless the rule is a pattern.
   */
  public static List<String> stepsOf(
      LaneRule rule, List<Command.Exhibit> exhibits, WorkBudget work) {
    PatternEvidence pattern = rule.patternEvidence();
    if (pattern == null) {
      return List.of();
    }
    return stepsOf(
        rule,
        exhibits,
        pattern.matchAmongFirst(pattern.steps(), exhibits, Command.Exhibit::event, work));
  }

  private static List<String> stepsOf(
      LaneRule rule, List<Command.Exhibit> shown, List<Command.Exhibit> ranked) {
    List<String> steps =
        rule.summarizer().stepsOf(ranked.stream().map(Command.Exhibit::event).toList());
    return shown.stream().map(it -> steps.get(placeOf(it, ranked))).toList();
  }

  /** It goes by the event's name, since one that was chosen may have lost columns. */
  private static int placeOf(Command.Exhibit wanted, List<Command.Exhibit> all) {
    return IntStream.range(0, all.size())
        .filter(i -> all.get(i).seq() == wanted.seq())
        .filter(i -> all.get(i).event().site().equals(wanted.event().site()))
        .findFirst()
        .orElseThrow();
  }

  /** It holds only those that it returns, since the exhibits may be paged. */
  public static <T> Stream<T> weightiest(LaneRule rule, List<T> items, Function<T, Event> eventOf) {
    List<Map.Entry<T, Double>> best = new ArrayList<>();
    for (T item : items) {
      best.add(Map.entry(item, -rule.weight(eventOf.apply(item))));
      best.sort(Map.Entry.comparingByValue());
      best.subList(Math.min(best.size(), MOST_EVENTS), best.size()).clear();
    }
    return best.stream().map(Map.Entry::getKey);
  }

  /**
   * The alert as it is stored, with the rows of a join {@link Join#trimmed}, and without what its
   * events have brought along from the lists of other rules.
   */
  public static Command.Alert trimmed(Command.Alert alert, Rule rule) {
    Set<String> lists = rule.lists();
    List<Command.Exhibit> own =
        alert.evidence().stream().map(it -> withAnswersOf(lists, rule.stream(), it)).toList();
    return withRows(alert.withEvidence(own), rule, Join::trimmed);
  }

  private static Command.Exhibit withAnswersOf(
      Set<String> lists, Schema rows, Command.Exhibit exhibit) {
    Event event = exhibit.event();
    List<Value> values = new ArrayList<>(event.values());
    for (int at = 0; at < Math.min(values.size(), rows.columns().size()); at++) {
      ListTest test = rows.columns().get(at).test();
      if (test != null && !lists.containsAll(test.lists())) {
        values.set(at, Value.ABSENT);
      }
    }
    return new Command.Exhibit(exhibit.seq(), new Event(event.time(), event.site(), values));
  }

  /** A stored alert with rows that its rule can evaluate. */
  public static Command.Alert padded(Command.Alert alert, Rule rule) {
    return withRows(alert, rule, Join::padded);
  }

  private static Command.Alert withRows(
      Command.Alert alert, Rule rule, BiFunction<Join, Event, Event> change) {
    Join join = rule.stream().join();
    return join == null
        ? alert
        : alert.withEvidence(
            alert.evidence().stream()
                .map(it -> new Command.Exhibit(it.seq(), change.apply(join, it.event())))
                .toList());
  }

  /** The first, and the others that fit, in time order. */
  public static List<Command.Exhibit> fitting(Stream<Command.Exhibit> mostWantedFirst) {
    return fitting(mostWantedFirst, 1);
  }

  private static List<Command.Exhibit> fitting(
      Stream<Command.Exhibit> mostWantedFirst, int needed) {
    List<Command.Exhibit> chosen = new ArrayList<>();
    int bytes = 0;
    for (Command.Exhibit exhibit : mostWantedFirst.toList()) {
      ByteWriter values = new ByteWriter();
      exhibit.event().values().forEach(values::writeValue);
      boolean isNeeded = chosen.size() < needed;
      if (isNeeded || bytes + values.size() <= MOST_BYTES) {
        bytes += values.size();
        chosen.add(isNeeded ? cutTo(MOST_NEEDED_BYTES / needed, exhibit) : exhibit);
      }
    }
    chosen.sort(Comparator.comparingLong(exhibit -> exhibit.event().time()));
    return chosen;
  }

  /** Leaves off the last columns that don't fit, so that none of them passes for missing. */
  private static Command.Exhibit cutTo(int mostBytes, Command.Exhibit exhibit) {
    Event whole = exhibit.event();
    ByteWriter values = new ByteWriter();
    List<Value> shown = new ArrayList<>();
    for (Value value : whole.values()) {
      values.writeValue(value);
      if (values.size() > mostBytes) {
        return new Command.Exhibit(exhibit.seq(), new Event(whole.time(), whole.site(), shown));
      }
      shown.add(value);
    }
    return exhibit;
  }
}

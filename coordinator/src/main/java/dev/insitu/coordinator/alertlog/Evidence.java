package dev.insitu.coordinator.alertlog;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.wire.ByteWriter;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.PatternEvidence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Chooses the events that an alert shows, so that its size is bounded whatever they hold. */
public final class Evidence {
  private static final int MOST_EVENTS = 8;

  /** The limit on the encoded values of all events together. */
  static final int MOST_BYTES = 4096;

  /** The search for a pattern's match settles for less after this much work. */
  public static final long MOST_SEARCH_UNITS = 5 * WorkBudget.UNITS_PER_MILLISECOND;

  private Evidence() {}

  /**
   * The weightiest events that fit, or for a pattern those that its match needs most.
   *
   * @param exhibits the events of the window that can be shown, in time order
   */
  public static List<Command.Exhibit> select(
      LaneRule rule, List<Command.Exhibit> exhibits, WorkBudget work) {
    exhibits.forEach(exhibit -> work.charge(rule.units(exhibit.event())));
    PatternEvidence pattern = rule.patternEvidence();
    if (pattern == null) {
      return fitting(
          exhibits.stream()
              .map(exhibit -> Map.entry(exhibit, -rule.weight(exhibit.event())))
              .sorted(Map.Entry.comparingByValue())
              .limit(MOST_EVENTS)
              .map(Map.Entry::getKey));
    }
    WorkBudget search = WorkBudget.of(MOST_SEARCH_UNITS);
    List<Command.Exhibit> ranked = pattern.matchFirst(exhibits, Command.Exhibit::event, search);
    work.charge(search.spent());
    return fitting(ranked.stream().limit(Math.max(MOST_EVENTS, pattern.steps())));
  }

  /** Those that fit, in time order. */
  static List<Command.Exhibit> fitting(Stream<Command.Exhibit> mostWantedFirst) {
    List<Command.Exhibit> chosen = new ArrayList<>();
    int bytes = 0;
    for (Command.Exhibit exhibit : mostWantedFirst.toList()) {
      ByteWriter values = new ByteWriter();
      exhibit.event().values().forEach(values::writeValue);
      if (bytes + values.size() <= MOST_BYTES) {
        bytes += values.size();
        chosen.add(exhibit);
      }
    }
    chosen.sort(Comparator.comparingLong(exhibit -> exhibit.event().time()));
    return chosen;
  }
}

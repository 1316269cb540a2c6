package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.PagedList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Cuts the events of a window into commands for the alert log. */
public final class CountedParts {
  /** In the units of {@link PushedEvent#units}. It is some tens of kilobytes. */
  private static final int PART_UNITS = 1024;

  private CountedParts() {}

  /**
   * What must be logged with a record that counted these events, or null. No event changes the
   * probability of a certain hit, so its evidence is all that a revision needs. A window that is
   * too large for the heap is not logged, so its revision needs its sites.
   */
  public static @Nullable List<PushedEvent> neededWith(
      Command.Alert record, List<PushedEvent> counted) {
    if (record.unheard().isEmpty() || counted instanceof PagedList) {
      return null;
    }
    return record.probability() < KeyEvaluation.CERTAIN
        ? List.copyOf(counted)
        : counted.stream().filter(event -> isShown(event, record)).toList();
  }

  /** The window is described as in {@link Command.Counted}. */
  public static List<Command.Counted> of(
      Command.Alert window, List<PushedEvent> events, List<Command.InBlocks> inBlocks) {
    List<List<Command.CountedEvent>> parts = new ArrayList<>(List.of(new ArrayList<>()));
    int units = 0;
    for (PushedEvent pushed : events) {
      if (units >= PART_UNITS) {
        parts.add(new ArrayList<>());
        units = 0;
      }
      long exhibitSeq = pushed.isExhibit() ? pushed.seq() : Statement.Push.NO_SEQ;
      parts
          .get(parts.size() - 1)
          .add(new Command.CountedEvent(exhibitSeq, pushed.savedBeat(), pushed.event()));
      units += pushed.units();
    }
    Command.Alert bare = window.withoutEvidence();
    return IntStream.range(0, parts.size())
        .mapToObj(
            part ->
                new Command.Counted(
                    bare, part, parts.size(), parts.get(part), part == 0 ? inBlocks : List.of()))
        .toList();
  }

  private static boolean isShown(PushedEvent pushed, Command.Alert record) {
    return pushed.isExhibit()
        && record.evidence().stream()
            .anyMatch(
                shown ->
                    shown.seq() == pushed.seq()
                        && shown.event().site().equals(pushed.site().name()));
  }
}

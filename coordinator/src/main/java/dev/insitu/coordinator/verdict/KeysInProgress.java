package dev.insitu.coordinator.verdict;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.state.PackedKeys;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.PendingWindow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The names of one lane's keys that may be overdue, in the order of the list. A reader asks for
 * many pages in a row, so they are gathered anew only for a first page, or once they are a beat
 * old.
 */
public final class KeysInProgress {
  private final LaneState lane;
  private final PendingLister lister;
  private List<String> names = List.of();
  private long gatheredMs = Time.MIN_TIME;

  public KeysInProgress(LaneState lane, PendingLister lister) {
    this.lane = lane;
    this.lister = lister;
  }

  /** Those that a page after this cursor can have under a rule. */
  public List<String> after(PendingWindow.Cursor cursor, String rule) {
    int order = rule.compareTo(cursor.rule());
    if (order != 0) {
      return order > 0 ? names : List.of();
    }
    // A key's end moves, so it must not come again on the page that follows it.
    int index = Collections.binarySearch(names, cursor.key());
    return names.subList(index < 0 ? -index - 1 : index + 1, names.size());
  }

  public void update(boolean isFirstPage) {
    EvaluationContext context = lane.context();
    if (!isFirstPage && Math.abs(context.nowMs() - gatheredMs) < context.beatMs()) {
      return;
    }
    List<String> all = new ArrayList<>();
    lane.open().inProgress().forEach(key -> all.add(key.state.key));
    if (!context.unheard().isEmpty()) {
      lister.dueKeys().forEach(all::add);
    }
    for (int part = 0; part < PackedKeys.PARTS && lane.parked().overdue() > 0; part++) {
      lane.keysOf(part, lane.parked().overdueSelection()).forEach(all::add);
    }
    names = all.stream().sorted().distinct().toList();
    gatheredMs = context.nowMs();
  }

  /** Frees the names, unless a reader may still be paging. */
  public void tick() {
    if (Math.abs(lane.context().nowMs() - gatheredMs) >= lane.context().beatMs()) {
      names = List.of();
    }
  }
}

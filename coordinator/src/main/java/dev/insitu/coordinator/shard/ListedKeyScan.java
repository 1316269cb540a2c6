package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.PendingWindow;
import dev.insitu.protocol.PendingWindow.Cursor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reopens the keys of the {@link ListedWindows}, for a new owner and whenever the unheard sites
 * change, so that each window is brought up to date or removed. A storm leaves tens of thousands of
 * those. They are listed meanwhile, so they are opened a few at a time while the shard is otherwise
 * idle, and are looked up as bulk work.
 */
final class ListedKeyScan {
  private static final int WINDOWS_PER_TURN = 16;

  /** Each beat looks at all open keys, so the scan stays only so far ahead of the lookups. */
  private static final int MOST_LOOKUPS = 128;

  private final Collection<LaneState> lanes;
  private final ListedWindows listed;
  private final KeyCoverage coverage;

  private @Nullable Cursor after = Cursor.START;

  ListedKeyScan(Collection<LaneState> lanes, ListedWindows listed, KeyCoverage coverage) {
    this.lanes = lanes;
    this.listed = listed;
    this.coverage = coverage;
  }

  void restart() {
    after = Cursor.START;
  }

  /** Returns whether it can go further at once. */
  boolean advance(PieceLimits limits) {
    if (after == null
        || lanes.isEmpty()
        || coverage.lookupsUnderWay() >= limits.items(MOST_LOOKUPS)) {
      return false;
    }
    List<PendingWindow> windows = listed.read(after, null, limits.items(WINDOWS_PER_TURN));
    after = windows.isEmpty() ? null : windows.get(windows.size() - 1).cursor();
    List<PendingWindow> ended = new ArrayList<>();
    for (PendingWindow window : windows) {
      if (!window.waitingFor().isEmpty() && !reopen(window)) {
        ended.add(window.decided());
      }
    }
    listed.change(ended);
    return after != null;
  }

  /** Returns false if no rule answers for the window any more. */
  private boolean reopen(PendingWindow window) {
    Span end = new Span(window.endMs(), window.endMs());
    for (LaneState lane : lanes) {
      LaneRule rule = lane.answeringFor(window.rule(), window.endMs());
      if (rule != null && window.endMs() >= lane.context().horizonMs()) {
        OpenKey key = lane.openKey(window.key());
        if (key == null
            || !key.listedRules.contains(rule.id())
            || key.pending == null
            || !key.pending.contains(end)) {
          boolean onlyListed = key == null || key.isOnlyListed;
          key = lane.reopen(window.key(), end, OpenKey.NO_BEAT);
          key.isOnlyListed = onlyListed;
          key.listedRules.add(rule.id());
        }
        return true;
      }
    }
    return false;
  }
}

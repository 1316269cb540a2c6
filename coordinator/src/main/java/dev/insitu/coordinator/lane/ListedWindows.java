package dev.insitu.coordinator.lane;

import dev.insitu.alertlog.owed.PendingRows;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.publish.Proposer;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.PendingWindow.Cursor;
import dev.insitu.rules.Rule;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's windows that wait for unheard sites: those in the alert log, with the changes that
 * are on their way there. A new owner has them all from its first moment, and needs no site for it.
 */
public final class ListedWindows {
  private static final int BYTES_PER_WINDOW = 160;
  private static final int BYTES_PER_CHANGE = 200;

  private record Change(List<PendingWindow> windows, AlertProposer.Ticket ticket) {}

  private final int shard;
  private final PendingRows rows;
  private final Proposer proposer;

  private final NavigableMap<Cursor, PendingWindow> unlogged = new TreeMap<>();
  private final Queue<Change> changes = new ArrayDeque<>();

  public ListedWindows(int shard, ShardEnvironment environment) {
    this.shard = shard;
    this.rows = environment.alertLog().pending();
    this.proposer = environment.proposer();
  }

  /**
   * The first windows after a cursor, and up to another if that is given. One that waits for no
   * site is about to be removed.
   */
  public List<PendingWindow> read(Cursor after, @Nullable Cursor last, int limit) {
    if (last != null && after.compareTo(last) >= 0) {
      return List.of();
    }
    NavigableMap<Cursor, PendingWindow> found = new TreeMap<>();
    rows.read(shard, after, last, limit).forEach(window -> found.put(window.cursor(), window));
    (last == null ? unlogged.tailMap(after, false) : unlogged.subMap(after, false, last, true))
        .values().stream().limit(limit).forEach(window -> found.put(window.cursor(), window));
    return found.values().stream().limit(limit).toList();
  }

  /** The windows are as in {@link Command.Pending}. */
  public void change(List<PendingWindow> windows) {
    if (!windows.isEmpty()) {
      windows.forEach(window -> unlogged.put(window.cursor(), window));
      changes.add(new Change(windows, proposer.propose(new Command.Pending(windows))));
    }
  }

  /** About the heap that the changes take on their way to the log. */
  public long heapBytes() {
    return (long) BYTES_PER_WINDOW * unlogged.size() + (long) BYTES_PER_CHANGE * changes.size();
  }

  public boolean isLogged() {
    return changes.isEmpty();
  }

  /** The keys with a window that the next owner would not find. */
  public Stream<String> unloggedKeys() {
    return unlogged.values().stream()
        .filter(window -> !window.waitingFor().isEmpty())
        .map(PendingWindow::key);
  }

  /** Proposes again what did not reach the log, unless it has been changed since. */
  public void retry() {
    for (int left = changes.size(); left > 0 && changes.element().ticket().isDone(); left--) {
      List<PendingWindow> latest =
          changes.remove().windows().stream().filter(this::isLatest).toList();
      latest.forEach(window -> unlogged.remove(window.cursor()));
      change(latest.stream().filter(window -> !rows.has(window)).toList());
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal one may follow a different one in the log.
  private boolean isLatest(PendingWindow window) {
    return unlogged.get(window.cursor()) == window;
  }

  /** Whether the events that were known when the window was listed make it a hit. */
  public static boolean isHit(LaneRule rule, PendingWindow window) {
    return window.atLeast() >= rule.rule().threshold() - Rule.TOLERANCE;
  }
}

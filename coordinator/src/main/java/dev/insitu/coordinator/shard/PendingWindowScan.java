package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.PendingWindow;
import dev.insitu.protocol.PendingWindow.Cursor;
import dev.insitu.protocol.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out one shard's part of a page of pending windows, one at a time. They are the {@link
 * ListedWindows}, and one for each key and rule whose evaluation is overdue.
 */
final class PendingWindowScan {
  private static final int WINDOWS_PER_READ = 64;

  /** A key that the sites take longer to restate is listed as evaluating. */
  private static final long PATIENCE_MS = Timeouts.ALERT_DEADLINE_MS / 2;

  /** The first windows after a cursor; of one key, unless that is empty. */
  record Page(String key, Cursor after, int limit) {}

  /** The windows after one cursor, and up to another if that is given. */
  private record Range(Cursor after, @Nullable Cursor last) {}

  private final Page page;
  private final Collection<LaneEvaluator> lanes;
  private final ListedWindows listed;
  private final BooleanSupplier hasAllKeys;
  private final NavigableMap<Cursor, PendingWindow> found = new TreeMap<>();
  private final Deque<PendingWindow> read = new ArrayDeque<>();
  private @Nullable List<OpenKey> fetching;
  private @Nullable Deque<Range> unread;

  /**
   * @param hasAllKeys whether every key is open or listed that the last owner may have left open
   */
  PendingWindowScan(
      Page page,
      Collection<LaneEvaluator> lanes,
      ListedWindows listed,
      BooleanSupplier hasAllKeys) {
    this.page = page;
    this.lanes = lanes;
    this.listed = listed;
    this.hasAllKeys = hasAllKeys;
  }

  /**
   * Whether every key that waits for an unheard site is known as such. Just after a takeover, that
   * takes a watermark, the replay, and the lookups and fetches that were under way then.
   */
  boolean isReady() {
    if (unread != null) {
      return true;
    } else if (!lanes.stream()
            .allMatch(lane -> lane.state.context().hasWatermark() && lane.state.dueKeys() == 0)
        || !lanesWithUnheard().isEmpty() && !hasAllKeys.getAsBoolean()) {
      return false;
    }
    if (fetching == null) {
      fetching = new ArrayList<>();
      for (LaneEvaluator lane : lanesWithUnheard()) {
        keysIn(lane).stream().filter(PendingWindowScan::isFetching).forEach(fetching::add);
        if (lane.state.openKey(page.key()) != null) {
          lane.state.coverage().require(page.key(), true);
        }
      }
    }
    long nowMs = lanes.stream().mapToLong(lane -> lane.state.context().nowMs()).max().orElse(0);
    fetching.removeIf(key -> !isFetching(key) || isOverdue(key, nowMs));
    return fetching.isEmpty()
        && lanesWithUnheard().stream().noneMatch(lane -> lane.lister.hasDue());
  }

  /** Looks at one more window. Returns them all once there are enough, or no more. */
  Optional<List<PendingWindow>> advance() {
    if (unread == null) {
      unread = new ArrayDeque<>(lanesWithUnheard().isEmpty() ? List.of() : ranges());
      lanes.forEach(lane -> keysIn(lane).forEach(key -> listIfOverdue(lane, key)));
    }
    if (read.isEmpty() && !unread.isEmpty()) {
      Range range = unread.remove();
      read.addAll(listed.read(range.after(), range.last(), WINDOWS_PER_READ));
      if (read.size() == WINDOWS_PER_READ) {
        unread.addFirst(new Range(read.getLast().cursor(), range.last()));
      }
    }
    PendingWindow next = read.poll();
    if (next != null) {
      listIfUndecided(next);
    }
    while (found.size() > page.limit()) {
      found.pollLastEntry();
    }
    boolean full =
        next != null && found.size() == page.limit() && found.higherKey(next.cursor()) == null;
    return full || read.isEmpty() && unread.isEmpty()
        ? Optional.of(List.copyOf(found.values()))
        : Optional.empty();
  }

  private List<LaneEvaluator> lanesWithUnheard() {
    return lanes.stream().filter(lane -> !lane.state.context().unheard().isEmpty()).toList();
  }

  private Collection<OpenKey> keysIn(LaneEvaluator lane) {
    return page.key().isEmpty()
        ? lane.state.openKeys()
        : Stream.ofNullable(lane.state.openKey(page.key())).toList();
  }

  /** In the order of the list. */
  private List<Range> ranges() {
    if (page.key().isEmpty()) {
      return List.of(new Range(page.after(), null));
    }
    return lanes.stream()
        .flatMap(lane -> lane.state.lane().members().stream())
        .map(member -> member.rule().name())
        .distinct()
        .sorted()
        .map(rule -> rangeOf(rule, page.key()))
        .map(
            all ->
                all.after().compareTo(page.after()) < 0 ? new Range(page.after(), all.last()) : all)
        .toList();
  }

  private static Range rangeOf(String rule, String key) {
    return new Range(new Cursor(rule, key, Time.MIN_TIME), new Cursor(rule, key, Time.MAX_TIME));
  }

  /** If its own sites have returned, it may wait for the others until it is evaluated again. */
  private void listIfUndecided(PendingWindow window) {
    for (LaneEvaluator lane : lanes) {
      LaneRule rule = lane.state.answeringFor(window.rule(), window.endMs());
      List<String> unheard = lane.state.context().unheardNames();
      if (rule != null && !unheard.isEmpty() && lane.isUndecided(rule, window)) {
        List<String> own = window.waitingFor().stream().filter(unheard::contains).toList();
        found.put(
            window.cursor(),
            new PendingWindow(
                window.rule(),
                window.key(),
                window.endMs(),
                window.atLeast(),
                own.isEmpty() ? unheard : own,
                window.evaluating() || found.containsKey(window.cursor())));
      }
    }
  }

  /** One window stands for all those of the key, and nothing is known of its probability. */
  private void listIfOverdue(LaneEvaluator lane, OpenKey key) {
    if (key.background.isEmpty()
        && !key.backlog.hasDelays()
        && !key.hasUrgentPull()
        && (lane.state.context().unheard().isEmpty() || !isFetching(key))) {
      return;
    }
    for (LaneRule rule : lane.state.lane().members()) {
      String name = rule.rule().name();
      // Its end moves, so it must not come again on the page that follows it.
      if (!rule.isPreparing()
          && new Cursor(name, key.state.key, Time.MIN_TIME).compareTo(page.after()) > 0) {
        long endMs = overdueEndMs(lane.state, rule, key);
        if (endMs < Time.MAX_TIME) {
          PendingWindow window = new PendingWindow(name, key.state.key, endMs, 0, List.of(), true);
          found.put(window.cursor(), window);
        }
      }
    }
  }

  /** The end to show for a key whose evaluation under the rule is overdue, or none. */
  private long overdueEndMs(LaneState lane, LaneRule rule, OpenKey key) {
    EvaluationContext context = lane.context();
    OpenKey.Background costly = key.background.get(rule.id());
    KeyBacklog.Delay delay = key.backlog.delayOf(rule.id());
    if (delay != null && delay.isLong(context.nowMs())) {
      // The first end may be that of an event which is still at its site.
      Span ends = own(rule, delay.ends());
      return ends.isEmpty() ? Time.MAX_TIME : ends.firstMs();
    } else if (costly != null) {
      boolean overdue = context.nowMs() - costly.sinceMs > Timeouts.ROUND_TRIP_MS;
      return overdue || mayBeUnlisted(lane, rule, key, costly.ends)
          ? lastKnownEndMs(key, own(rule, costly.ends))
          : Time.MAX_TIME;
    }
    Span open = Span.hull(key.fresh, key.waiting);
    if (open == null) {
      return Time.MAX_TIME;
    }
    Span ends = own(rule, open).within(context.horizonMs(), Time.MAX_TIME - 1);
    boolean overdue =
        awaitsSlowPull(context, rule, key, ends)
            || isFetching(key)
                && isOverdue(key, context.nowMs())
                && mayBeUnlisted(lane, rule, key, ends);
    return overdue ? ends.firstMs() : Time.MAX_TIME;
  }

  /**
   * A site paces its answers for a key that floods, even where its ceilings show no sign of that.
   * The pulls of a rule that lags are slow too, but the rule's status tells of those.
   */
  private static boolean awaitsSlowPull(
      EvaluationContext context, LaneRule rule, OpenKey key, Span ends) {
    PullRound pull = key.pulls.get(rule.id());
    return pull != null
        && pull.isSlow(context.nowMs())
        && context.keepsUp(rule)
        && !ends.isEmpty()
        && context.nowMs() - ends.firstMs() > PATIENCE_MS;
  }

  /** Whether some of these ends may have to wait for a site, and the key has no listed window. */
  private boolean mayBeUnlisted(LaneState lane, LaneRule rule, OpenKey key, Span ends) {
    Range all = rangeOf(rule.rule().name(), key.state.key);
    return !ends.isEmpty()
        && !lane.context().unheard().isEmpty()
        && (rule.rule().waitsForAllSites()
            || lane.isMarked(key.state.key, rule, ends.events(rule.withinMs())))
        && listed.read(all.after(), all.last(), 1).stream()
            .allMatch(window -> window.waitingFor().isEmpty());
  }

  private static long lastKnownEndMs(OpenKey key, Span ends) {
    List<PushedEvent> events =
        PushedEvent.between(key.state.events(), ends.firstMs(), ends.lastMs());
    return events.isEmpty() ? Time.MAX_TIME : events.get(events.size() - 1).timeMs();
  }

  private static Span own(LaneRule rule, Span ends) {
    return ends.within(rule.fromMs(), rule.untilMs() - 1);
  }

  /** Whether the key waits for the sites to say again what they have said of it. */
  private static boolean isFetching(OpenKey key) {
    return (key.awaitsLookup || key.fetch != null)
        && !key.isOnlyListed
        && key.openFromMs() < Time.MAX_TIME;
  }

  private static boolean isOverdue(OpenKey key, long nowMs) {
    return Math.abs(nowMs - key.unblockedMs) > PATIENCE_MS;
  }
}

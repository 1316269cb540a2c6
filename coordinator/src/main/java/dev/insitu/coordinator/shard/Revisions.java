package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.alertlog.AlertPage;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.alertlog.UnrevisedAlerts;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Time;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Revises the alerts that left a site unheard, once that site is back and has events in them.
 *
 * <p>There may be millions of such alerts, so they are read from the log a page at a time, and only
 * those with work to do are held. Each is looked at when it is new to this owner of the shard, and
 * again whenever a site that it leaves out returns.
 */
final class Revisions {
  private static final int PAGE = 64;

  /**
   * With this many tasks waiting, reading slows to a few records for each beat. It never stops,
   * since tasks may wait long for a second site.
   */
  private static final int MANY_TASKS = 4 * PAGE;

  private static final int SMALL_PAGE = PAGE / 8;

  /**
   * The work on one record. A revision replaces it, and starts afresh if it too leaves sites out.
   */
  private static final class Task {
    final long offset;
    final Command.Alert alert;
    final WindowFetch window;
    final Set<SiteId> unheard = new HashSet<>();

    /** Those of them that have been back, though they may have left again. */
    final Set<SiteId> wereBack = new HashSet<>();

    boolean prefetched;
    AlertProposer.@Nullable Ticket ticket;

    Task(long offset, Command.Alert alert, WindowFetch window) {
      this.offset = offset;
      this.alert = alert;
      this.window = window;
    }
  }

  private final int id;
  private final Collection<LaneState> lanes;
  private final ShardEnvironment environment;
  private final Executor shard;
  private final Set<Task> due = new LinkedHashSet<>();

  private final Map<Long, Task> tasks = new LinkedHashMap<>();

  /** The sites for whose return the records are being read again. */
  private final Set<String> returned = new HashSet<>();

  private long nextOffset;
  private long firstNewOffset;
  private long seenVersion;
  private boolean reading = true;
  private boolean readThisBeat;

  Revisions(int id, Collection<LaneState> lanes, ShardEnvironment environment, Executor shard) {
    this.id = id;
    this.lanes = lanes;
    this.environment = environment;
    this.shard = shard;
  }

  /** Call it whenever the watermark or the beat has moved. */
  void wake() {
    UnrevisedAlerts unrevised = environment.alertLog().unrevised();
    long version = unrevised.version();
    reading |= version != seenVersion;
    seenVersion = version;
    readThisBeat = false;
    for (Task task : List.copyOf(tasks.values())) {
      if (unrevised.has(id, task.offset)) {
        due.add(task);
      } else {
        drop(task);
      }
    }
  }

  void onReturn(String site) {
    returned.add(site);
    nextOffset = 0;
    reading = true;
  }

  /** Drops the work in hand, and takes every record for new. */
  void restart() {
    List.copyOf(tasks.values()).forEach(this::drop);
    nextOffset = 0;
    firstNewOffset = 0;
    reading = true;
  }

  boolean isIdle() {
    return tasks.isEmpty() && !reading;
  }

  boolean hasDue() {
    return !due.isEmpty()
        || reading && !lanes.isEmpty() && (tasks.size() < MANY_TASKS || !readThisBeat);
  }

  void advanceNext() {
    if (due.isEmpty()) {
      readPage();
      return;
    }
    Task task = due.iterator().next();
    due.remove(task);
    if (!task.window.isCurrent()) {
      drop(task);
      start(task.offset, task.alert);
      return;
    }
    // A site that took part may be cut off too before the unheard one returns.
    task.prefetched = task.prefetched || task.window.prefetch(false);
    EvaluationContext context = task.window.context();
    advance(task, context);
    if (task.unheard.isEmpty()
        || task.alert.endMs() < context.horizonMs()
        || task.prefetched
            && context.unheard().containsAll(task.unheard)
            && Collections.disjoint(task.wereBack, task.unheard)) {
      drop(task);
    }
  }

  private void readPage() {
    int limit = tasks.size() < MANY_TASKS ? PAGE : SMALL_PAGE;
    List<AlertPage.Item> page = environment.alertLog().unrevised().read(id, nextOffset, limit);
    for (AlertPage.Item item : page) {
      Command.Alert alert = (Command.Alert) item.record();
      boolean wanted =
          item.offset() >= firstNewOffset || !Collections.disjoint(returned, alert.unheard());
      if (wanted && !tasks.containsKey(item.offset())) {
        start(item.offset(), alert);
      }
      nextOffset = item.offset() + 1;
    }
    firstNewOffset = Math.max(firstNewOffset, nextOffset);
    readThisBeat = true;
    if (page.size() < limit) {
      reading = false;
      returned.clear();
    }
  }

  private void drop(Task task) {
    tasks.remove(task.offset);
    due.remove(task);
    task.window.cancel();
  }

  /**
   * An alert whose events were dated ahead may end after its version of the rule does. Sites no
   * longer report such a window to that version, so it can't be revised.
   */
  private void start(long offset, Command.Alert alert) {
    WindowFetch window =
        WindowFetch.of(lanes, alert.rule(), alert.key(), alert.endMs(), environment, shard);
    if (window == null || window.member.version() != alert.version()) {
      return;
    }
    Task task = new Task(offset, alert, window);
    alert.unheard().stream()
        .map(environment.sites()::named)
        .filter(Objects::nonNull)
        .forEach(task.unheard::add);
    tasks.put(offset, task);
    due.add(task);
  }

  private void advance(Task task, EvaluationContext context) {
    Command.Alert alert = task.alert;
    boolean expiring = alert.endMs() < context.nowMs() - Time.LATEST_MS;
    Set<SiteId> back = new HashSet<>(task.unheard);
    back.removeIf(site -> !context.hears(site) && !(expiring && task.wereBack.contains(site)));
    // Only once they have reported up to their return is all known that they saved while away.
    long returnedMs =
        back.stream()
            .mapToLong(site -> context.positionOf(site).changedMs())
            .reduce(alert.asOfMs(), Math::max);
    if (back.isEmpty()
        || !task.window.lookUp(false)
        || context.asOfMs() < returnedMs
        || alert.endMs() < context.horizonMs()
        || (task.ticket != null && !task.ticket.isDone())) {
      return;
    }
    task.wereBack.addAll(back);
    if (back.stream().noneMatch(task.window::involves)) {
      task.unheard.removeAll(back);
    } else {
      revise(task, back, expiring ? lastResort(task, context) : context);
    }
  }

  /**
   * A revision waits for every site that is known to take part. If one left after the alert and is
   * still away when the window is about to expire, the revision is as of that site's last report.
   * The same goes for a site that the alert left out, and that came back only for a while.
   */
  private EvaluationContext lastResort(Task task, EvaluationContext context) {
    List<SiteId> lost = new ArrayList<>();
    for (SiteId site : context.unheard()) {
      if (!task.window.hasAllOf(site)
          || context.positionOf(site).closedBeat() * context.beatMs() < task.alert.asOfMs()) {
        environment.output().accept(new ShardOutput.Owed(site, task.alert.endMs()));
      } else if (task.window.involves(site)) {
        lost.add(site);
      }
    }
    return context.before(lost);
  }

  private void revise(Task task, Set<SiteId> back, EvaluationContext context) {
    WindowFetch.Finding finding =
        task.window.advance(context, false, event -> back.contains(event.site()));
    if (finding == null
        || !finding.context().unheard().equals(context.unheard())
        || finding.missesKnownEvent()
        || !task.window.isHit(finding)) {
      return;
    }
    if (finding.counted().stream().anyMatch(event -> back.contains(event.site()))) {
      task.ticket = environment.proposer().propose(finding.revision());
    } else if (!finding.awaitsBeat()) {
      task.unheard.removeAll(back);
    }
  }
}

package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Time;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Revises the alerts that left a site unheard, once that site is back and has events in them. */
final class Revisions {
  /**
   * The work on one record. A revision replaces it, and starts afresh if it too leaves sites out.
   */
  private static final class Task {
    final Command.Alert alert;
    final WindowFetch window;
    final Set<SiteId> unheard = new HashSet<>();

    boolean prefetched;
    AlertProposer.@Nullable Ticket ticket;

    Task(Command.Alert alert, WindowFetch window) {
      this.alert = alert;
      this.window = window;
    }
  }

  private final Collection<LaneState> lanes;
  private final ShardEnvironment environment;
  private final Executor shard;
  private final Set<Task> due = new LinkedHashSet<>();

  private Map<Command.Alert, Task> tasks = Map.of();

  Revisions(Collection<LaneState> lanes, ShardEnvironment environment, Executor shard) {
    this.lanes = lanes;
    this.environment = environment;
    this.shard = shard;
  }

  /** Takes the latest record of each of the shard's alerts that leaves a site out. */
  void update(List<Command.Alert> unrevised) {
    Map<Command.Alert, Task> before = tasks;
    tasks = unrevised.isEmpty() ? Map.of() : new LinkedHashMap<>();
    due.clear();
    for (Command.Alert alert : unrevised) {
      // Its lane is gone if a restored log has renumbered the lanes.
      Task task =
          before.containsKey(alert) && lanes.contains(before.get(alert).window.lane)
              ? before.remove(alert)
              : newTask(alert);
      if (task != null) {
        tasks.put(alert, task);
        if (!task.unheard.isEmpty()) {
          due.add(task);
        }
      }
    }
    before.values().forEach(task -> task.window.cancel());
  }

  boolean hasDue() {
    return !due.isEmpty();
  }

  void advanceNext() {
    Task task = due.iterator().next();
    due.remove(task);
    // A site that took part may be cut off too before the unheard one returns.
    task.prefetched = task.prefetched || task.window.prefetch();
    advance(task, task.window.lane.context());
  }

  private @Nullable Task newTask(Command.Alert alert) {
    WindowFetch window =
        WindowFetch.of(lanes, alert.rule(), alert.key(), alert.endMs(), environment, shard);
    if (window == null) {
      return null;
    }
    Task task = new Task(alert, window);
    alert.unheard().stream()
        .map(environment.sites()::named)
        .filter(Objects::nonNull)
        .forEach(task.unheard::add);
    return task;
  }

  private void advance(Task task, EvaluationContext context) {
    Command.Alert alert = task.alert;
    Set<SiteId> back = new HashSet<>(task.unheard);
    back.removeAll(context.unheard());
    // Only once they have reported up to their return is all known that they saved while away.
    long returnedMs =
        back.stream()
            .mapToLong(site -> context.positionOf(site).changedMs())
            .reduce(alert.asOfMs(), Math::max);
    if (back.isEmpty()
        || context.asOfMs() < returnedMs
        || alert.endMs() < context.horizonMs()
        || (task.ticket != null && !task.ticket.isDone())) {
      return;
    }
    if (back.stream().noneMatch(task.window::involves)) {
      task.unheard.removeAll(back);
    } else {
      revise(
          task,
          back,
          alert.endMs() < context.nowMs() - Time.LATEST_MS ? lastResort(task, context) : context);
    }
  }

  /**
   * A revision waits for every site that is known to take part. If one left after the alert and is
   * still away when the window is about to expire, the revision is as of that site's last report.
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
        task.window.advance(context, event -> back.contains(event.site()));
    if (finding == null
        || !finding.context().unheard().equals(context.unheard())
        || finding.missesKnownEvent()
        || !task.window.isHit(finding)) {
      return;
    }
    if (finding.counted().stream().anyMatch(event -> back.contains(event.site()))) {
      Command.Alert alert = task.alert;
      task.ticket =
          environment
              .proposer()
              .propose(
                  finding
                      .context()
                      .alert(
                          true,
                          task.window.member,
                          alert.key(),
                          alert.endMs(),
                          finding.probability(),
                          finding.counted()));
    } else if (!finding.awaitsBeat()) {
      task.unheard.removeAll(back);
    }
  }
}

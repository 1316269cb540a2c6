package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Revises the alerts that left a site unheard, once that site is back and has events in them. */
final class Revisions {
  /**
   * The work on one record. A revision replaces it, and starts afresh if it too leaves sites out.
   */
  private static final class Task {
    final Inspection inspection;
    final Set<String> unheard;
    AlertProposer.@Nullable Ticket ticket;

    Task(Inspection inspection, List<String> unheard) {
      this.inspection = inspection;
      this.unheard = new HashSet<>(unheard);
    }
  }

  private final Topology topology;
  private final AlertLogStateMachine alertLog;
  private final Docket docket;
  private final Uplinks uplinks;
  private final AlertProposer proposer;
  private final Gaps gaps;
  private Map<Command.Alert, Task> tasks = new IdentityHashMap<>();

  Revisions(
      Topology topology,
      AlertLogStateMachine alertLog,
      Docket docket,
      Uplinks uplinks,
      AlertProposer proposer,
      Gaps gaps) {
    this.topology = topology;
    this.gaps = gaps;
    this.alertLog = alertLog;
    this.docket = docket;
    this.uplinks = uplinks;
    this.proposer = proposer;
  }

  /** Drops the work in hand, which may rest on boards that are about to be dropped too. */
  void forget() {
    tasks.clear();
  }

  void poll(Function<Board, Standpoint> standpoints) {
    Map<Command.Alert, Task> before = tasks;
    tasks = alertLog.unrevised().isEmpty() && before.isEmpty() ? before : new IdentityHashMap<>();
    for (Command.Alert alert : alertLog.unrevised()) {
      Task task = before.get(alert);
      if ((task == null || !docket.has(task.inspection.board)) && docket.owns(alert.key())) {
        task =
            docket
                .inspect(alert.rule(), alert.key(), alert.endMs())
                .map(inspection -> new Task(inspection, alert.unheard()))
                .orElse(null);
      }
      if (task != null) {
        tasks.put(alert, task);
        if (!task.unheard.isEmpty()) {
          advance(alert, task, standpoints.apply(task.inspection.board));
        }
      }
    }
  }

  private void advance(Command.Alert alert, Task task, Standpoint standpoint) {
    Set<String> back = new HashSet<>(task.unheard);
    standpoint.unreachable().forEach(site -> back.remove(site.name));
    if (back.isEmpty()
        || standpoint.asOfMs() < Math.max(alert.asOfMs(), returnedMs(task, back))
        || alert.endMs() < standpoint.horizonMs()
        || (task.ticket != null && !task.ticket.isDone())) {
      return;
    }
    if (task.inspection.board.covered().stream()
        .noneMatch(site -> back.contains(site.name) && task.inspection.involves(site))) {
      task.unheard.removeAll(back);
      return;
    }
    if (alert.endMs() < standpoint.nowMs() - Time.LATEST_MS) {
      revise(alert, task, back, lastResort(alert, task.inspection, standpoint));
    } else {
      revise(alert, task, back, standpoint);
    }
  }

  /** Only once they have reported up to this time is all known that they saved while away. */
  private static long returnedMs(Task task, Set<String> back) {
    return task.inspection.board.covered().stream()
        .filter(site -> back.contains(site.name))
        .mapToLong(site -> site.returnedMs)
        .max()
        .orElse(Time.DAWN);
  }

  /**
   * A revision waits for every site that is known to take part. If one left after the alert and is
   * still away when the window is about to expire, the revision is as of that site's last report.
   */
  private Standpoint lastResort(Command.Alert alert, Inspection inspection, Standpoint standpoint) {
    List<SiteView> lost = new ArrayList<>();
    for (SiteView site : standpoint.unreachable()) {
      if (!inspection.hasAllOf(site) || topology.timeOf(site.closedBeat) < alert.asOfMs()) {
        gaps.note(site, alert.endMs(), standpoint.nowMs());
      } else if (inspection.involves(site)) {
        lost.add(site);
      }
    }
    return standpoint.before(lost, topology);
  }

  private void revise(Command.Alert alert, Task task, Set<String> back, Standpoint standpoint) {
    Inspection.Finding finding =
        task.inspection.advance(
            standpoint,
            uplinks,
            sighting -> back.contains(sighting.site().name),
            new Windows.Effort());
    if (finding == null || finding.missesKnownEvent() || !task.inspection.isHit(finding)) {
      return;
    }
    if (finding.counted().stream().anyMatch(sighting -> back.contains(sighting.site().name))) {
      task.ticket =
          proposer.propose(
              standpoint.alert(
                  true,
                  task.inspection.member,
                  alert.key(),
                  alert.endMs(),
                  finding.probability(),
                  finding.counted()));
    } else if (!task.inspection.awaitsBeat(standpoint)) {
      task.unheard.removeAll(back);
    }
  }
}

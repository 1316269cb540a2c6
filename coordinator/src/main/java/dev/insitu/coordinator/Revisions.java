package dev.insitu.coordinator;

import dev.insitu.protocol.Command;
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
    Proposals.@Nullable Ticket ticket;

    Task(Inspection inspection, List<String> unheard) {
      this.inspection = inspection;
      this.unheard = new HashSet<>(unheard);
    }
  }

  private final Ledger ledger;
  private final Docket docket;
  private final Uplinks uplinks;
  private final Proposals proposals;
  private Map<Command.Alert, Task> tasks = new IdentityHashMap<>();

  Revisions(Ledger ledger, Docket docket, Uplinks uplinks, Proposals proposals) {
    this.ledger = ledger;
    this.docket = docket;
    this.uplinks = uplinks;
    this.proposals = proposals;
  }

  /** Drops the work in hand, which may rest on boards that are about to be dropped too. */
  void forget() {
    tasks.clear();
  }

  void poll(Function<Board, Standpoint> standpoints) {
    Map<Command.Alert, Task> before = tasks;
    tasks = ledger.unrevised().isEmpty() && before.isEmpty() ? before : new IdentityHashMap<>();
    for (Command.Alert alert : ledger.unrevised()) {
      Task task = before.get(alert);
      if (task == null && docket.owns(alert.key())) {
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
        || standpoint.asOfMs() < alert.asOfMs()
        || alert.endMs() < standpoint.horizonMs()
        || (task.ticket != null && !task.ticket.isSpent(standpoint.nowMs()))) {
      return;
    }
    if (task.inspection.board.covered().stream()
        .noneMatch(site -> back.contains(site.name) && task.inspection.involves(site))) {
      task.unheard.removeAll(back);
      return;
    }
    Inspection.Finding finding =
        task.inspection.advance(
            standpoint, uplinks, sighting -> back.contains(sighting.site().name));
    if (finding == null || finding.missesKnownEvent() || !task.inspection.isHit(finding)) {
      return;
    }
    if (finding.counted().stream().anyMatch(sighting -> back.contains(sighting.site().name))) {
      task.ticket =
          proposals.add(
              standpoint.alert(
                  true,
                  task.inspection.member,
                  alert.key(),
                  alert.endMs(),
                  finding.probability(),
                  finding.counted()),
              standpoint.nowMs());
    } else if (!task.inspection.awaitsBeat(standpoint)) {
      task.unheard.removeAll(back);
    }
  }
}

package dev.insitu.coordinator.verdict;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.owed.CountedEvents;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the alert log has of the events in an alert's window, for the sites that can't be asked. */
public final class LoggedWindow {
  /** A list's first filling may take so long to end the lanes that took it for empty. */
  private static final long FILLING_MS = 5_000;

  private final Command.Alert alert;
  private final Rule rule;
  private final AlertLogStateMachine log;
  private @Nullable List<CountedEvents.Whole> logged;
  private List<SiteId> removed = List.of();

  public LoggedWindow(Command.Alert alert, Rule rule, AlertLogStateMachine log) {
    this.rule = rule;
    this.alert = alert;
    this.log = log;
  }

  /** If so, the log has only the events of its evidence. */
  public boolean isCertain() {
    return isCertain(alert);
  }

  /** Whether the log has all that a revision needs of this site, as of the alert or later. */
  public boolean has(SiteId site) {
    return latestOf(site) != null;
  }

  /** Counts these removed sites from now on, as far as the log has events of theirs. */
  public List<SiteId> recallRemoved(List<SiteId> sites) {
    removed = sites;
    return sites.stream().filter(this::has).toList();
  }

  public List<PushedEvent> eventsOf(SiteId site, LaneRule member) {
    CountedEvents.Whole whole = latestOf(site);
    return whole == null
        ? List.of()
        : whole.events().stream()
            .filter(one -> one.event().site().equals(site.name()))
            .map(
                one ->
                    new PushedEvent(
                        one.event(), site, one.savedBeat(), one.seq(), member.columns()))
            .toList();
  }

  /** The context in which the site's logged events count. */
  public EvaluationContext counting(SiteId site, EvaluationContext context) {
    CountedEvents.Whole whole = latestOf(site);
    return whole == null ? context : context.recalling(site, whole.window().asOfMs());
  }

  private CountedEvents.@Nullable Whole latestOf(SiteId site) {
    logged =
        logged == null ? log.counted().of(alert).stream().filter(this::holds).toList() : logged;
    return logged.stream()
        .filter(whole -> whole.window().asOfMs() >= alert.asOfMs())
        .filter(whole -> isCertain() || !isCertain(whole.window()))
        .filter(whole -> !whole.window().unheard().contains(site.name()))
        // What was logged after a removal neither has that site's events nor says so.
        .filter(whole -> !removed.contains(site) || hasEventOf(whole, site))
        .reduce((earlier, later) -> later)
        .orElse(null);
  }

  /** A list's first filling changes which of the earlier events count. */
  private boolean holds(CountedEvents.Whole whole) {
    long sinceMs = whole.window().asOfMs() - FILLING_MS;
    return rule.lists().stream()
        .noneMatch(list -> log.lists().rows(list).wasFirstFilledAfter(sinceMs));
  }

  private static boolean hasEventOf(CountedEvents.Whole whole, SiteId site) {
    return whole.events().stream().anyMatch(one -> one.event().site().equals(site.name()));
  }

  private static boolean isCertain(Command.Alert record) {
    return record.probability() >= KeyEvaluation.CERTAIN;
  }
}

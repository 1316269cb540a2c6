package dev.insitu.coordinator.investigation;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.List;

/**
 * How a key stands under one rule, by the events that an investigation has fetched. It costs the
 * sites and the shards nothing more.
 *
 * @param probability a lower bound, unless the summary is complete
 */
public record KeyStanding(
    Rule rule,
    Status status,
    long endMs,
    double probability,
    List<String> unheard,
    AlertSummary summary) {

  public enum Status {
    MATCH,
    CLEAR,
    /**
     * A site that the rule covers did not answer, or only time is missing for a match of an
     * absence.
     */
    PENDING,
    /** Some of the window was not fetched, or is too costly to evaluate here. */
    UNKNOWN
  }

  private static final AlertSummary NOTHING = new AlertSummary(0, false, List.of(), List.of());

  /** The findings must be the first page of the search, and reach up to the window's end. */
  public static KeyStanding of(
      Lane lane,
      LaneRule member,
      EventSearch search,
      Findings findings,
      long endMs,
      WorkBudget work) {
    Rule rule = member.rule();
    long firstMs = endMs - rule.withinMs() + 1;
    List<String> unheard = findings.unheard().stream().filter(rule::covers).toList();
    boolean complete = unheard.isEmpty() && reachesBackTo(firstMs, lane, search, findings);
    // A very large event, or one from a site that lacks a new column, comes without its last ones.
    int width = Math.max(member.evaluator().columns().length(), rule.key().columns().length());
    try {
      List<Event> window = new ArrayList<>();
      for (FoundEvent found : findings.events()) {
        Event event = found.event();
        if (event.time() < firstMs
            || event.time() > endMs
            || found.savedAtMs() < lane.spec().countsFromMs()) {
          continue;
        } else if (event.values().size() < width) {
          complete = false;
          continue;
        }
        work.charge(member.units(event));
        if (member.evaluator().isRelevant(event)) {
          window.add(event);
        }
      }
      double probability = member.judge().standing(window, work);
      boolean holds =
          probability >= rule.threshold() - Rule.TOLERANCE && (complete || !rule.settles());
      Status status =
          !unheard.isEmpty() || (holds && rule.endsInAbsence())
              ? Status.PENDING
              : holds ? Status.MATCH : complete ? Status.CLEAR : Status.UNKNOWN;
      AlertSummary summary = member.summarizer().of(window, complete, List.of(), work);
      return new KeyStanding(rule, status, endMs, probability, unheard, summary);
    } catch (WorkBudget.Exceeded tooCostly) {
      Status status = unheard.isEmpty() ? Status.UNKNOWN : Status.PENDING;
      return new KeyStanding(rule, status, endMs, 0, unheard, NOTHING);
    }
  }

  private static boolean reachesBackTo(
      long firstMs, Lane lane, EventSearch search, Findings findings) {
    EventCursor next = findings.next();
    return search.sinceMs() <= firstMs
        && (next == null || next.savedAtMs() < firstMs - 2 * Time.EARLIEST_MS)

        // Sites also give the earlier events that a long lane needs.
        && (lane.selection() != null
            || findings.keptFromMs().entrySet().stream()
                .noneMatch(site -> lane.covers(site.getKey()) && site.getValue() > firstMs));
  }
}

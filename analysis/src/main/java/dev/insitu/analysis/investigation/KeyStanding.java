package dev.insitu.analysis.investigation;

import dev.insitu.alertlog.LostEvents;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * How a key stands under one rule, by the events that an investigation has fetched. It costs the
 * sites and the shards nothing more.
 *
 * @param probability that of the fetched events. Without SETTLE, it is a lower bound of the whole.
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
      LostEvents lost,
      long nowMs,
      WorkBudget work) {
    Rule rule = member.rule();
    long endMs = Math.min(nowMs, search.untilMs());
    long firstMs = endMs - rule.withinMs() + 1;
    List<String> unheard = lost.unheard(findings.unheard(), rule::covers, firstMs);
    boolean complete =
        unheard.isEmpty()
            && !lost.damages(rule, endMs, lane.spec().countsFromMs())
            && lane.spec().countsFromMs() <= endMs
            && reachesBackTo(firstMs, lane, search, findings);
    // A very large event, or one from a site that lacks a new column, comes without its last ones.
    BitSet columns = member.evaluator().columns();
    int width = Math.max(columns.length(), rule.key().columns().length());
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
        if (findings.canTest(found, lane, columns) && member.evaluator().isRelevant(event)) {
          window.add(event);
        }
      }
      double probability = member.judge().standing(window, work);
      boolean holds = isHit(rule, probability) && (complete || !rule.settles());
      Status status = complete ? Status.CLEAR : Status.UNKNOWN;
      if (!unheard.isEmpty()) {
        status = Status.PENDING;
      } else if (holds) {
        status =
            rule.endsInAbsence() ? ofAbsence(member, window, firstMs, nowMs, work) : Status.MATCH;
      }
      if (status == Status.MATCH && rule.endsInAbsence()) {
        // A later start may stand higher so far, but only this one is decided.
        probability = member.judge().probability(window, work);
      }
      AlertSummary summary = member.summarizer().of(window, complete, List.of(), work);
      return new KeyStanding(rule, status, endMs, probability, unheard, summary);
    } catch (WorkBudget.Exceeded tooCostly) {
      Status status = unheard.isEmpty() ? Status.UNKNOWN : Status.PENDING;
      return new KeyStanding(rule, status, endMs, 0, unheard, NOTHING);
    }
  }

  /**
   * For events among which an absence holds so far. Only the window that starts at their span's
   * first instant lies wholly within it. A later one waits for time, or else needs later events.
   */
  private static Status ofAbsence(
      LaneRule member, List<Event> events, long firstMs, long nowMs, WorkBudget work) {
    Rule rule = member.rule();
    long lastDueStartMs = nowMs - rule.settleMs() - rule.withinMs();
    if (firstMs <= lastDueStartMs
        && events.get(0).time() == firstMs
        && isHit(rule, member.judge().probability(events, work))) {
      return Status.MATCH;
    }
    List<Event> open = events.stream().filter(event -> event.time() > lastDueStartMs).toList();
    return open.size() == events.size() || isHit(rule, member.judge().standing(open, work))
        ? Status.PENDING
        : Status.UNKNOWN;
  }

  private static boolean isHit(Rule rule, double probability) {
    return probability > 0 && probability >= rule.threshold() - Rule.TOLERANCE;
  }

  private static boolean reachesBackTo(
      long firstMs, Lane lane, EventSearch search, Findings findings) {
    EventCursor next = findings.next();
    return search.sinceMs() <= firstMs
        && (next == null || next.savedAtMs() < firstMs - 2 * Time.EARLIEST_MS)
        && findings.reachBackTo(firstMs, lane);
  }
}

package dev.insitu.lab.history;

import dev.insitu.lab.history.Evidence.Seen;
import dev.insitu.lab.history.History.Saved;
import dev.insitu.lab.history.Violation.Kind;
import dev.insitu.protocol.catalog.Selection;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.AlertCommands.Alert;
import dev.insitu.protocol.message.AlertCommands.Exhibit;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** Promises 3 and 4: every record in the log is true, is there once, and is revised if need be. */
final class TruthCheck {
  static final double ACCURACY = 1e-9;

  private final Evidence evidence;
  private final Rule rule;
  private final List<Violation> violations;

  TruthCheck(Evidence evidence, List<Violation> violations) {
    this.evidence = evidence;
    this.rule = evidence.rule;
    this.violations = violations;
  }

  void run() {
    for (List<Seen> records : evidence.allVersionsByKey.values()) {
      TreeMap<Long, Seen> latestByEnd = new TreeMap<>();
      List<Exhibit> shown = new ArrayList<>();
      for (Seen seen : records) {
        if (isOwn(seen)) {
          checkWaited(seen.alert(), shown);
          shown.addAll(seen.alert().evidence());
          checkProbability(seen.alert());
          checkExhibits(seen.alert());
          checkUnheard(seen);
          checkPlace(seen.alert(), latestByEnd);
        }
        latestByEnd.put(seen.alert().endMs(), seen);
      }
      latestByEnd.values().stream().filter(this::isOwn).forEach(this::checkNeedsNoRevision);
    }
  }

  private boolean isOwn(Seen seen) {
    return Evidence.governs(evidence.term, seen.alert());
  }

  private void checkProbability(Alert alert) {
    List<Event> basis = basisOf(alert);
    double exact = evidence.reference.probability(basis);
    if (!endsWindow(alert, basis)) {
      report(Kind.FALSE_ALERT, alert, "ends at no relevant event that it can have known");
    } else if (rule.settles() && alert.asOfMs() != evidence.asOfMs(window(alert), alert.endMs())) {
      report(
          Kind.FALSE_ALERT,
          alert,
          "is as of %d, but fell due at %d"
              .formatted(alert.asOfMs(), evidence.asOfMs(window(alert), alert.endMs())));
    } else if (!(Math.abs(exact - alert.probability()) <= ACCURACY)) {
      String detail = "says %s, but its %d events as of %d without %s give %s";
      report(
          Kind.FALSE_ALERT,
          alert,
          detail.formatted(
              alert.probability(), basis.size(), alert.asOfMs(), alert.unheard(), exact));
    } else if (exact < rule.threshold() - 2 * Rule.TOLERANCE) {
      report(Kind.FALSE_ALERT, alert, "is below the threshold, at " + exact);
    }
    if (!hasCountOf(alert, basis)) {
      report(
          Kind.FALSE_ALERT,
          alert,
          "has %d events, but says %s".formatted(basis.size(), alert.summary()));
    }
  }

  /**
   * A lost event counts only as of before its loss, and if the coordinators still had it. Under
   * SETTLE it always does, as leaving it out could make a match.
   */
  private List<Event> basisOf(Alert alert) {
    List<Saved> all =
        window(alert).stream()
            .filter(it -> isAsOf(alert, it) && !alert.unheard().contains(it.site()))
            .toList();
    List<Event> most =
        Evidence.select(all, it -> rule.settles() || !evidence.wasLost(it, alert.asOfMs()));
    List<Event> least =
        Evidence.select(all, it -> rule.settles() || !evidence.wasLost(it, alert.raisedAtMs()));
    return least.size() < most.size() && fits(alert, least) ? least : most;
  }

  private boolean fits(Alert alert, List<Event> basis) {
    return endsWindow(alert, basis)
        && hasCountOf(alert, basis)
        && Math.abs(evidence.reference.probability(basis) - alert.probability()) <= ACCURACY;
  }

  private boolean endsWindow(Alert alert, List<Event> basis) {
    return basis.stream().anyMatch(event -> event.time() == alert.endMs() - rule.leadMs());
  }

  private static boolean hasCountOf(Alert alert, List<Event> basis) {
    AlertSummary summary = alert.summary();
    return summary == null
        || (summary.complete()
            ? summary.eventCount() == basis.size()
            : summary.eventCount() <= basis.size());
  }

  private void checkExhibits(Alert alert) {
    if (alert.evidence().isEmpty()) {
      report(Kind.FALSE_ALERT, alert, "shows no event");
    }
    Rule.Body body = rule.envelope().body();
    boolean pattern = body instanceof Rule.Pattern || body instanceof Rule.Sequence;
    List<Event> events = alert.evidence().stream().map(Exhibit::event).toList();
    if (pattern && !(evidence.reference.probability(events) > 0)) {
      report(Kind.FALSE_ALERT, alert, "does not show each step, but only " + events);
    }
    Set<Exhibit> real = new HashSet<>();
    window(alert).forEach(it -> real.add(new Exhibit(it.saved().seq(), it.saved().event())));
    for (Exhibit exhibit : alert.evidence()) {
      if (!real.remove(exhibit)
          && window(alert).stream()
              .filter(it -> isArchivedFormOf(exhibit, it, alert))
              .noneMatch(it -> real.remove(new Exhibit(it.saved().seq(), it.saved().event())))) {
        report(Kind.FALSE_ALERT, alert, "shows twice, or from outside its window, " + exhibit);
        return;
      }
    }
  }

  /**
   * Of an event that its site's log has dropped, a long rule may show only the columns that it
   * reads.
   */
  private boolean isArchivedFormOf(Exhibit exhibit, Saved real, Alert alert) {
    Projection shown = Projection.of(exhibit.event().values()).and(new Projection(rule.columns()));
    return Selection.isNeededBy(rule)
        && real.saved().savedAtMs() < alert.raisedAtMs() - Time.KEPT_MS
        && real.saved().seq() == exhibit.seq()
        && real.site().equals(exhibit.event().site())
        && shown.matches(exhibit.event(), real.saved().event());
  }

  private void checkUnheard(Seen seen) {
    Alert alert = seen.alert();
    long decidedMs = Math.min(alert.raisedAtMs(), seen.atMs());
    for (String site : alert.unheard()) {
      if (rule.waitsForAllSites() && rule.covers(site) && !evidence.isRemoved(site, seen.atMs())) {
        report(Kind.FALSE_ALERT, alert, "did not wait for " + site);
      } else if (evidence.faults.stream()
              .noneMatch(it -> it.maySilence(site, decidedMs, seen.atMs()))
          && !evidence.mayLackReportsOf(site, decidedMs)) {
        report(
            Kind.UNHEARD,
            alert,
            "leaves out %s, which had no fault at %d".formatted(site, decidedMs));
      }
    }
  }

  /** An event that the log has shown is known, so its windows must wait for its site. */
  private void checkWaited(Alert alert, List<Exhibit> shown) {
    if (!alert.revision() && !alert.unheard().isEmpty()) {
      shown.stream()
          .map(Exhibit::event)
          .filter(event -> alert.unheard().contains(event.site()))
          .filter(event -> !evidence.isRemoved(event.site(), alert.raisedAtMs()))
          .filter(
              event ->
                  event.time() <= alert.endMs() && event.time() > alert.endMs() - rule.withinMs())
          .findFirst()
          .ifPresent(event -> report(Kind.UNHEARD, alert, "passes over the known " + event));
    }
  }

  private void checkPlace(Alert alert, TreeMap<Long, Seen> earlier) {
    if (alert.revision()) {
      Seen revised = earlier.get(alert.endMs());
      if (revised == null || !revised.alert().id().equals(alert.id())) {
        report(Kind.REVISION, alert, "revises no alert");
      } else if (!addsAnEvent(alert, revised.alert())) {
        report(Kind.REPEATED, alert, "has a revision without an event of a site that was unheard");
      } else if (alert.asOfMs() < revised.alert().asOfMs()) {
        report(Kind.REVISION, alert, "has a revision that is as of an earlier time");
      }
      return;
    }
    Long near = earlier.higherKey(alert.endMs() - rule.quietMs());
    if (near != null && near < alert.endMs() + rule.quietMs()) {
      report(Kind.REPEATED, alert, "is covered by the alert that ends at " + near);
    }
  }

  /** Whether the revision counts an event of a site that the record before it left out. */
  private boolean addsAnEvent(Alert revision, Alert before) {
    return window(revision).stream()
        .filter(it -> isAsOf(revision, it) && !revision.unheard().contains(it.site()))
        .anyMatch(it -> before.unheard().contains(it.site()));
  }

  /** The last word on a match must not leave out events of sites that are back. */
  private void checkNeedsNoRevision(Seen last) {
    Alert alert = last.alert();
    if (alert.unheard().isEmpty()) {
      return;
    }
    long allBackMs = firstCalmMs(alert, last.atMs() + Fault.DEADLINE_MS);
    if (allBackMs < Math.min(evidence.endMs, evidence.expiryMs(alert.endMs()))
        && allBackMs < evidence.spoiledMs(alert.key(), alert.endMs())
        && !expiredWaiting(alert, allBackMs)) {
      double full =
          evidence.reference.probability(Evidence.select(window(alert), it -> isAsOf(alert, it)));
      if (full > alert.probability() + ACCURACY) {
        report(Kind.REVISION, alert, "was never revised to " + full + " for " + alert.unheard());
      }
    }
  }

  /** The first instant, from this one on, at which the log and all the unheard sites were well. */
  private long firstCalmMs(Alert alert, long fromMs) {
    long calmMs =
        evidence.hindrances.stream()
            .filter(
                it ->
                    it.delaysEverything()
                        || it.kind() == Fault.Kind.THROTTLE
                        || alert.unheard().contains(it.site()))
            .filter(it -> it.fromMs() <= fromMs)
            .mapToLong(Fault::recoveredMs)
            .reduce(fromMs, Math::max);
    return calmMs == fromMs ? calmMs : firstCalmMs(alert, calmMs);
  }

  /**
   * Whether the revision could not be worked out: a site with events in the window was away from
   * then until the window had expired, a coordinator, which may have had those events, failed
   * meanwhile, and a gap record owns up to it. The events must be ones that the site can have sent,
   * since only those make the window wait for it.
   */
  private boolean expiredWaiting(Alert alert, long allBackMs) {
    long expiryMs = evidence.expiryMs(alert.endMs());
    return evidence.faults.stream()
        .filter(it -> it.delaysItsSite() && it.fromMs() <= allBackMs && it.untilMs() > expiryMs)
        .filter(
            cut ->
                !alert.unheard().contains(cut.site())
                    && window(alert).stream()
                        .filter(it -> it.site().equals(cut.site()))
                        .anyMatch(
                            it -> isAsOf(alert, it) || it.saved().savedAtMs() <= cut.fromMs()))
        .filter(
            cut ->
                evidence.faults.stream()
                    .anyMatch(
                        it -> it.hitsCoordinators() && it.showsBetween(cut.fromMs(), expiryMs)))
        .anyMatch(
            cut ->
                evidence.gaps.stream()
                    .anyMatch(
                        gap ->
                            gap.site().equals(cut.site())
                                && gap.fromMs() <= alert.endMs()
                                && alert.endMs() <= gap.untilMs()));
  }

  private static boolean isAsOf(Alert alert, Saved event) {
    return event.saved().savedAtMs() <= alert.asOfMs();
  }

  private List<Saved> window(Alert alert) {
    return evidence.window(alert.key(), alert.endMs());
  }

  private void report(Kind kind, Alert alert, String detail) {
    violations.add(new Violation(kind, alert.id() + " " + detail));
  }
}

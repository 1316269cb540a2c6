package dev.insitu.lab.history;

import dev.insitu.lab.history.History.Sighting;
import dev.insitu.lab.history.History.Term;
import dev.insitu.lab.history.Violation.Kind;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A gap stands only for windows that have expired in an outage or a lag, or for a loss. Each loss
 * has one.
 */
final class GapCheck {
  /** Sites tell the age of their events in minutes, and a gap's bounds are whole minutes too. */
  private static final long ROUNDING_MS = 180_000;

  /** Windows are still evaluated for some minutes after they have expired. */
  private static final long SPARE_MS = Time.KEPT_MS - Time.LATEST_MS;

  private final History history;

  GapCheck(History history) {
    this.history = history;
  }

  void check(Command.Gap gap, long seenMs, List<Violation> violations) {
    if (!hasCause(gap, seenMs)
        && !followsAMissedRaise(gap)
        && !tellsOfARestore(gap)
        && history.losses.stream().noneMatch(it -> it.isToldBy(gap) && isNoWiderThan(it, gap))) {
      violations.add(
          new Violation(Kind.GAP, gap + " has windows that no outage, lag or loss bears on"));
    }
  }

  /** Whether each of its windows could hold an event that was lost, or was yet to be judged. */
  private boolean isNoWiderThan(Loss loss, Command.Gap gap) {
    long sinceMs = loss.isRemoval() ? loss.atMs() : lastKeptMs(loss);
    List<Fault> hindrances = hindrances();
    for (int i = hindrances.size() - 1; i >= 0; i--) {
      if (hindrances.get(i).showsBetween(sinceMs - ROUNDING_MS, sinceMs)) {
        sinceMs = hindrances.get(i).fromMs();
      }
    }
    long reachMs = history.terms.stream().mapToLong(it -> it.rule().reachMs()).max().orElse(0);
    return gap.fromMs()
            >= sinceMs - Time.EVALUATED_MS - history.lateness.mostExtraMs() - ROUNDING_MS
        && gap.untilMs() <= gap.raisedAtMs() + reachMs + ROUNDING_MS;
  }

  private long lastKeptMs(Loss loss) {
    return history.saved.values().stream()
        .flatMap(List::stream)
        .filter(it -> it.site().equals(loss.site()) && it.saved().seq() < loss.fromSeq())
        .mapToLong(it -> it.saved().savedAtMs())
        .reduce(Time.MIN_TIME, Math::max);
  }

  void checkLossesAreTold(List<Sighting> log, List<Violation> violations) {
    List<Command.Published> records = log.stream().map(Sighting::record).toList();
    for (Loss loss : history.losses) {
      if (records.stream().noneMatch(it -> it instanceof Command.Gap gap && loss.isToldBy(gap))) {
        violations.add(new Violation(Kind.GAP, loss + " has no gap record"));
      }
    }
    if (!history.restores.isEmpty() && records.stream().noneMatch(this::tellsOfARestore)) {
      violations.add(new Violation(Kind.GAP, history.restores + " has no gap record"));
    }
  }

  boolean tellsOfARestore(Command.Published record) {
    return record instanceof Command.Gap gap
        && gap.site().equals(Command.Gap.ALL_SITES)
        && gap.rule().isEmpty()
        && history.restores.stream()
            .anyMatch(it -> gap.fromMs() <= it.atMs() && it.atMs() <= gap.untilMs());
  }

  private boolean hasCause(Command.Gap gap, long seenMs) {
    if (expiredMs(gap) > seenMs) {
      return false;
    } else if (!gap.rule().isEmpty()) {
      return Lags.explainRuleGap(history, gap);
    }
    return wasKeptWaiting(gap, seenMs);
  }

  private boolean followsAMissedRaise(Command.Gap gap) {
    return history.terms.stream()
        .map(Term::rule)
        .filter(rule -> rule.name().equals(gap.rule()) && !gap.site().equals(Command.Gap.ALL_SITES))
        .anyMatch(
            rule ->
                history.lateness.missedRaises(rule, gap.site(), gap.raisedAtMs()).stream()
                    .anyMatch(raise -> hasLostEvents(rule, raise, gap)));
  }

  /**
   * Whether the site has let an event expire that a window of the gap needs by the raise. The gap
   * has no windows from before the raise, and none that begin after all that it let expire.
   */
  private boolean hasLostEvents(Rule rule, Latenesses.MissedRaise raise, Command.Gap gap) {
    return gap.fromMs() >= raise.atMs() - SPARE_MS - rule.settleMs()
        && gap.untilMs() <= raise.droppedBeforeMs() + rule.reachMs()
        && history.saved.entrySet().stream()
            .filter(source -> rule.stream().reads(source.getKey().stream()))
            .flatMap(source -> source.getValue().stream())
            .filter(it -> it.site().equals(gap.site()))
            .mapToLong(it -> it.saved().savedAtMs())
            .anyMatch(
                savedMs ->
                    savedMs > gap.fromMs() - rule.reachMs() - ROUNDING_MS
                        && savedMs < raise.droppedBeforeMs());
  }

  private boolean wasKeptWaiting(Command.Gap gap, long seenMs) {
    long firstExpiryMs = gap.fromMs() + firstLatenessMs(gap);
    return (hadOutage(gap, seenMs) || Lags.explainSiteGap(history, gap, firstExpiryMs, seenMs))
        && wasHinderedThroughout(gap);
  }

  /** When its last window has expired at the earliest. */
  private long expiredMs(Command.Gap gap) {
    return gap.untilMs() + history.lateness.leastSureMs(history, gap.rule(), gap.untilMs());
  }

  /** A site's gap begins with the windows of the stream that may be latest. */
  private long firstLatenessMs(Command.Gap gap) {
    return gap.rule().isEmpty()
        ? history.lateness.greatestSureMs(gap.fromMs())
        : history.lateness.leastSureMs(history, gap.rule(), gap.fromMs());
  }

  /** Whether the site, or all coordinators, were away while the gap's windows expired. */
  private boolean hadOutage(Command.Gap gap, long seenMs) {
    return history.faults.stream()
        .filter(GapCheck::isOutage)
        .filter(it -> it.delaysEverything() || it.site().equals(gap.site()))
        .anyMatch(it -> it.showsBetween(gap.fromMs() + firstLatenessMs(gap), seenMs));
  }

  /** A window that has waited for one site may go on to wait for another, or for a lagging rule. */
  private boolean wasHinderedThroughout(Command.Gap gap) {
    long reachedMs =
        gap.fromMs()
            + Time.EVALUATED_MS
            + history.lateness.mostExtraMs(history, gap.rule())
            + ROUNDING_MS;
    for (Fault hindrance : hindrances()) {
      if (hindrance.fromMs() <= reachedMs) {
        reachedMs = Math.max(reachedMs, hindrance.recoveredMs() + ROUNDING_MS);
      }
    }
    return reachedMs >= expiredMs(gap);
  }

  /** All outages and lags, by their beginnings. */
  private List<Fault> hindrances() {
    return Stream.concat(
            history.faults.stream().filter(GapCheck::isOutage),
            history.terms.stream().flatMap(term -> Lags.of(history, term).stream()))
        .sorted(Comparator.comparingLong(Fault::fromMs))
        .toList();
  }

  private static boolean isOutage(Fault fault) {
    return fault.delaysItsSite() || fault.kind() == Fault.Kind.COORDINATORS_DOWN;
  }

  /**
   * A rule that waits for all sites gets a gap for the windows that expired while one was away. It
   * excuses nothing here, so that site's own gap is still demanded.
   */
  boolean repeatsASitesGap(Sighting sighting) {
    return sighting.record() instanceof Command.Gap gap
        && gap.site().equals(Command.Gap.ALL_SITES)
        && expiredMs(gap) <= sighting.seenAtMs()
        && !Lags.explainRuleGap(history, gap)
        && history.terms.stream()
            .filter(term -> term.fromMs() <= gap.untilMs() && gap.fromMs() <= term.untilMs())
            .map(Term::rule)
            .filter(rule -> rule.name().equals(gap.rule()) && rule.waitsForAllSites())
            .anyMatch(rule -> waitedForASite(rule, gap, sighting.seenAtMs()));
  }

  private boolean waitedForASite(Rule rule, Command.Gap gap, long seenMs) {
    Stream<String> sites =
        Stream.concat(
            history.faults.stream().filter(Fault::delaysItsSite).map(Fault::site),
            history.sightings.stream()
                .map(Sighting::record)
                .filter(Command.Gap.class::isInstance)
                .map(other -> ((Command.Gap) other).site())
                .filter(site -> !site.equals(Command.Gap.ALL_SITES)));
    return sites
        .filter(rule::covers)
        .map(
            site ->
                new Command.Gap(site, gap.fromMs(), gap.untilMs(), gap.raisedAtMs(), gap.rule()))
        .anyMatch(ofSite -> wasKeptWaiting(ofSite, seenMs));
  }
}

package dev.insitu.lab.history;

import dev.insitu.lab.history.Evidence.Seen;
import dev.insitu.lab.history.History.KeyAnswer;
import dev.insitu.lab.history.History.LagAnswer;
import dev.insitu.lab.history.History.PendingPage;
import dev.insitu.lab.history.History.Saved;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.PendingWindow.Cursor;
import dev.insitu.rules.Event;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A rule whose alerts are far behind says so, and calls no key clear that has a match. */
final class LagStatusCheck {
  /** An alert that waits for so long, with no other fault, must show in its rule's status. */
  private static final long NOTICE_MS = 10_000;

  /** How far the clocks of two coordinators, or the history's, may be apart. */
  private static final long CLOCK_ERROR_MS = 1_000;

  private final History history;
  private final Evidence evidence;
  private final List<Violation> violations;

  LagStatusCheck(History history, Evidence evidence, List<Violation> violations) {
    this.history = history;
    this.evidence = evidence;
    this.violations = violations;
  }

  void run(DeadlineCheck deadlines) {
    String rule = evidence.rule.name();
    history.keyAnswers.stream().filter(it -> it.rule().equals(rule)).forEach(this::checkClear);
    List<LagAnswer> denials =
        history.lagAnswers.stream()
            .filter(it -> it.rule().equals(rule) && !it.lagging() && isCalm(it.askedMs()))
            .toList();
    if (!evidence.lags.isEmpty() && !denials.isEmpty()) {
      Map<Long, Map<Seen, Long>> byLosses = new HashMap<>();
      for (LagAnswer denial : denials) {
        long losses = history.losses.stream().filter(it -> it.atMs() < denial.askedMs()).count();
        checkDenial(
            denial, byLosses.computeIfAbsent(losses, any -> completedMs(deadlines, denial)));
      }
    }
  }

  /** An event that its site had lost by then completes nothing, until it is sent again. */
  private Map<Seen, Long> completedMs(DeadlineCheck deadlines, LagAnswer denial) {
    Map<Seen, Long> completedMs = new LinkedHashMap<>();
    evidence.recordsByKey.values().stream()
        .flatMap(List::stream)
        .filter(seen -> !seen.alert().revision())
        .forEach(
            seen ->
                completedMs.put(
                    seen,
                    deadlines.completedMs(
                        evidence.window(seen.alert().key(), seen.alert().endMs()).stream()
                            .filter(it -> !evidence.wasLost(it, denial.askedMs()))
                            .toList())));
    return completedMs;
  }

  private boolean isCalm(long atMs) {
    return evidence.faults.stream()
        .filter(it -> it.delaysEverything() || it.delaysItsSite())
        .noneMatch(it -> it.showsBetween(atMs - NOTICE_MS, atMs));
  }

  /**
   * Promise 6: if only one busy key's verdicts wait, the pending list shows that, and not the rule.
   */
  private void checkDenial(LagAnswer denial, Map<Seen, Long> completedMs) {
    List<Seen> waiting =
        completedMs.entrySet().stream()
            .filter(it -> isOverdue(it.getKey(), it.getValue(), denial.askedMs()))
            .map(Map.Entry::getKey)
            .toList();
    List<String> keys = waiting.stream().map(seen -> seen.alert().key()).distinct().toList();
    boolean isOneKey = keys.size() == 1 && isBusy(keys.get(0), denial.askedMs());
    waiting.stream()
        .filter(seen -> !isOneKey || !isListed(seen, Objects.requireNonNull(completedMs.get(seen))))
        .findFirst()
        .ifPresent(
            seen ->
                report(
                    "%s while %s waited from %d until %d"
                        .formatted(denial, seen.alert().id(), completedMs.get(seen), seen.atMs())));
  }

  private boolean isBusy(String key, long atMs) {
    return evidence.relevantEvents(key).stream().filter(it -> it.ackedAtMs() <= atMs).count()
        > ListingCheck.HOT;
  }

  private boolean isOverdue(Seen seen, long completedMs, long atMs) {
    return completedMs + NOTICE_MS + evidence.allowedDelayMs(seen.alert().key(), seen.atMs())
            <= atMs
        && atMs + Fault.DEADLINE_MS <= seen.atMs();
  }

  /** Whether the pages of its wait have its key as evaluating, and there are some. */
  private boolean isListed(Seen seen, long completedMs) {
    Cursor last = new Cursor(seen.alert().rule(), seen.alert().key(), Time.MAX_TIME);
    List<PendingPage> pages =
        history.pendingPages.stream()
            .filter(page -> isOverdue(seen, completedMs, page.askedMs()) && isCalm(page.askedMs()))
            .filter(page -> page.reachesPast(last))
            .toList();
    return !pages.isEmpty()
        && pages.stream()
            .allMatch(
                page ->
                    page.windows().stream()
                        .filter(PendingWindow::evaluating)
                        .anyMatch(
                            it -> it.rule().equals(last.rule()) && it.key().equals(last.key())));
  }

  /**
   * A question is repeated until an owner answers, so its window may end at any instant between
   * question and answer. More events never lower a probability, so those that surely counted must
   * be no hit, and give no more than the answer says.
   */
  private void checkClear(KeyAnswer answer) {
    long endMs = answer.status().endMs();
    // The key's owner may have been set right a moment before the node that was asked.
    if (!isDuring(answer, endMs - answer.clockAheadMs()) && !isDuring(answer, endMs)) {
      report(answer + " is about a window of another time");
    }
    if (answer.status().verdict() != KeyStatus.Verdict.CLEAR
        || endMs - Fault.DEADLINE_MS < evidence.term.fromMs()
        || endMs >= evidence.term.untilMs()) {
      return;
    }
    // A status is of the last WITHIN, also if the rule's own windows stop short of their ends.
    List<Saved> window =
        evidence.window(answer.key(), endMs + (evidence.rule.endsInAbsence() ? 1 : 0)).stream()
            .filter(it -> !evidence.wasLost(it, answer.answeredMs()))
            .toList();
    List<Event> sure = counted(window, answer, endMs);
    if (sure.isEmpty() || (evidence.rule.settles() && isExplainedByLaterEvents(window, answer))) {
      return;
    }
    double least = evidence.reference.probability(sure);
    if (evidence.reference.isHit(sure)) {
      report(answer + " is clear, but " + sure.size() + " of its events make a hit");
    } else if (least > answer.status().probability() + TruthCheck.ACCURACY) {
      report(answer + " is too low, as " + sure.size() + " of its events give " + least);
    }
  }

  private static List<Event> counted(List<Saved> window, KeyAnswer answer, long savedByMs) {
    return Evidence.select(
        window,
        it ->
            it.saved().savedAtMs() <= savedByMs
                || it.ackedAtMs() <= answer.askedMs() - CLOCK_ERROR_MS);
  }

  /** Under SETTLE, an event that was saved before the answer may have undone the hit. */
  private boolean isExplainedByLaterEvents(List<Saved> window, KeyAnswer answer) {
    return window.stream()
        .mapToLong(it -> it.saved().savedAtMs())
        .filter(savedMs -> savedMs > answer.status().endMs() && isDuring(answer, savedMs))
        .mapToDouble(savedMs -> evidence.reference.probability(counted(window, answer, savedMs)))
        .anyMatch(
            probability -> probability <= answer.status().probability() + TruthCheck.ACCURACY);
  }

  private static boolean isDuring(KeyAnswer answer, long timeMs) {
    return answer.askedMs() - CLOCK_ERROR_MS <= timeMs
        && timeMs <= answer.answeredMs() + CLOCK_ERROR_MS;
  }

  private void report(String detail) {
    violations.add(new Violation(Violation.Kind.STATUS, detail));
  }
}

package dev.insitu.lab.history;

import dev.insitu.lab.history.Evidence.Seen;
import dev.insitu.lab.history.History.KeyAnswer;
import dev.insitu.lab.history.History.LagAnswer;
import dev.insitu.lab.history.History.Saved;
import dev.insitu.protocol.KeyStatus;
import dev.insitu.rules.Event;
import java.util.List;

/** A rule whose alerts are far behind says so, and calls no key clear that has a match. */
final class LagStatusCheck {
  /** An alert that waits for so long, with no other fault, must show in its rule's status. */
  private static final long NOTICE_MS = 10_000;

  /** How far the history's clock may be from a coordinator's. */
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
      evidence.recordsByKey.values().stream()
          .flatMap(List::stream)
          .filter(seen -> !seen.alert().revision())
          .forEach(seen -> checkShown(seen, deadlines, denials));
    }
  }

  private boolean isCalm(long atMs) {
    return evidence.faults.stream()
        .filter(it -> it.delaysEverything() || it.delaysItsSite())
        .noneMatch(it -> it.showsBetween(atMs - NOTICE_MS, atMs));
  }

  private void checkShown(Seen seen, DeadlineCheck deadlines, List<LagAnswer> denials) {
    long completedMs =
        deadlines.completedMs(evidence.window(seen.alert().key(), seen.alert().endMs()));
    denials.stream()
        .filter(
            it ->
                completedMs + NOTICE_MS + evidence.allowedDelayMs(seen.alert().key(), seen.atMs())
                    <= it.askedMs())
        .filter(it -> it.askedMs() + Fault.DEADLINE_MS <= seen.atMs())
        .findFirst()
        .ifPresent(
            denial ->
                report(
                    "%s while %s waited from %d until %d"
                        .formatted(denial, seen.alert().id(), completedMs, seen.atMs())));
  }

  /** More events never lower a probability, so those that surely counted must be no hit. */
  private void checkClear(KeyAnswer answer) {
    long earliestMs = answer.askedMs() - CLOCK_ERROR_MS;
    if (answer.status().verdict() != KeyStatus.Verdict.CLEAR
        || earliestMs - Fault.DEADLINE_MS < evidence.term.fromMs()
        || answer.answeredMs() + CLOCK_ERROR_MS >= evidence.term.untilMs()) {
      return;
    }
    List<Saved> window = evidence.window(answer.key(), answer.askedMs() + CLOCK_ERROR_MS);
    List<Event> sure =
        Evidence.select(window, it -> it.timeMs() <= earliestMs && it.ackedAtMs() <= earliestMs);
    if (!sure.isEmpty() && evidence.reference.isHit(sure)) {
      report(answer + " is clear, but " + sure.size() + " of its events make a hit");
    }
  }

  private void report(String detail) {
    violations.add(new Violation(Violation.Kind.STATUS, detail));
  }
}

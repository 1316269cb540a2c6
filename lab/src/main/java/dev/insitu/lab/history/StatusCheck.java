package dev.insitu.lab.history;

import dev.insitu.lab.history.History.KeyAnswer;
import dev.insitu.lab.history.History.RuleAnswer;
import dev.insitu.protocol.message.KeyStatus;
import java.util.List;

/** Promise 5: while a site is cut off, its rules are pending and none of their keys is clear. */
final class StatusCheck {
  private StatusCheck() {}

  static void run(History history, List<Violation> violations) {
    for (RuleAnswer answer : history.ruleAnswers) {
      for (String site : cutOff(history, answer.rule(), answer.askedMs(), answer.answeredMs())) {
        if (!answer.pending() || !answer.unreachable().contains(site)) {
          report(violations, answer + " overlooks that " + site + " is cut off");
        }
      }
      for (String site : answer.unreachable()) {
        if (history.faults.stream()
            .noneMatch(fault -> fault.maySilence(site, answer.askedMs(), answer.answeredMs()))) {
          report(violations, answer + " names " + site + ", which had no fault");
        }
      }
    }
    for (KeyAnswer answer : history.keyAnswers) {
      List<String> cut = cutOff(history, answer.rule(), answer.askedMs(), answer.answeredMs());
      if (answer.status().verdict() == KeyStatus.Verdict.CLEAR && !cut.isEmpty()) {
        report(violations, answer + " is clear while " + cut + " is cut off");
      }
    }
  }

  /** The rule's sites that were cut off from well before the question until its answer. */
  private static List<String> cutOff(History history, String rule, long askedMs, long answeredMs) {
    return history.faults.stream()
        .filter(fault -> fault.kind() == Fault.Kind.SITE_CUT)
        .filter(cut -> cut.fromMs() + Fault.DEADLINE_MS <= askedMs && answeredMs <= cut.untilMs())
        .map(Fault::site)
        .filter(
            site -> covers(history, rule, site, askedMs) && !history.isRemoved(site, answeredMs))
        .toList();
  }

  private static boolean covers(History history, String rule, String site, long atMs) {
    return history.terms.stream()
        .filter(term -> term.fromMs() <= atMs && atMs < term.untilMs())
        .anyMatch(term -> term.rule().name().equals(rule) && term.rule().covers(site));
  }

  private static void report(List<Violation> violations, String detail) {
    violations.add(new Violation(Violation.Kind.STATUS, detail));
  }
}

package dev.insitu.casework.cases;

import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.rules.KeyedHash;
import java.util.Set;
import java.util.TreeSet;

/**
 * The terms under which cases are indexed. Each includes the status, so the open cases are found as
 * fast however many are closed. A term is a hash, so a search checks each case that it finds.
 */
final class CaseTerms {
  private CaseTerms() {}

  static Set<Long> of(Case filed) {
    CaseStatus status = filed.getStatus();
    Set<Long> terms = new TreeSet<>();

    terms.add(ofRule(status, filed.getSeverity(), ""));
    filed
        .getRulesList()
        .forEach(rule -> terms.add(ofRule(status, filed.getSeverity(), rule.getName())));
    if (!filed.getAssignee().isEmpty()) {
      terms.add(ofAssignee(status, filed.getAssignee()));
    }
    return terms;
  }

  /** Every case has the rule with the empty name. */
  static long ofRule(CaseStatus status, int severity, String rule) {
    return term(status, "rule" + severity, rule);
  }

  static long ofAssignee(CaseStatus status, String assignee) {
    return term(status, "assignee", assignee);
  }

  private static long term(CaseStatus status, String field, String value) {
    return KeyedHash.shared(status.getNumber() + field + "/" + value);
  }
}

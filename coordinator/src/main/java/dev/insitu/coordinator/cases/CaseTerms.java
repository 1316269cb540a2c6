package dev.insitu.coordinator.cases;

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
    terms.add(ofKey(status, filed.getKey()));
    terms.add(ofSeverity(status, filed.getSeverity()));
    filed.getRulesList().forEach(rule -> terms.add(ofRule(status, rule.getName())));
    if (!filed.getAssignee().isEmpty()) {
      terms.add(ofAssignee(status, filed.getAssignee()));
    }
    return terms;
  }

  static long ofKey(CaseStatus status, String key) {
    return term(status, "key", key);
  }

  static long ofRule(CaseStatus status, String rule) {
    return term(status, "rule", rule);
  }

  static long ofAssignee(CaseStatus status, String assignee) {
    return term(status, "assignee", assignee);
  }

  static long ofSeverity(CaseStatus status, int severity) {
    return term(status, "severity", Integer.toString(severity));
  }

  private static long term(CaseStatus status, String field, String value) {
    return KeyedHash.shared(status.getNumber() + field + "/" + value);
  }
}

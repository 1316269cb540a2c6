package dev.insitu.coordinator.catalog;

import dev.insitu.protocol.proto.ChangeSetId;
import dev.insitu.protocol.proto.ChangeSetMember;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Versions of several rules that become live together or not at all. Each is put and prepared by
 * itself, under the usual limits, and then waits until all are ready.
 *
 * @param members the rules that have been put so far, and not changed again since
 */
record ChangeSet(ChangeSetId id, List<Member> members) {
  record Member(NamedRule rule, ChangeSetMember row) {
    /** A put of the text that is in force has nothing to prepare. */
    boolean isReady() {
      return rule.candidate() == null || (row.getReady() && rule.refusal() == null);
    }
  }

  /** The set that the rule's newest version was put in, if any. */
  static Optional<ChangeSet> of(NamedRule rule, Collection<NamedRule> all, RuleHistory history) {
    return history.setMemberOf(rule).map(own -> of(own.getSet(), all, history));
  }

  private static ChangeSet of(ChangeSetId id, Collection<NamedRule> all, RuleHistory history) {
    List<Member> members = new ArrayList<>();
    for (NamedRule rule : all) {
      history
          .setMemberOf(rule)
          .filter(row -> row.getSet().equals(id))
          .ifPresent(row -> members.add(new Member(rule, row)));
    }
    return new ChangeSet(id, members);
  }

  boolean isReady() {
    return members.size() >= id.getSize() && members.stream().allMatch(Member::isReady);
  }

  /** Why the set can't become live, given that puts before this instant have waited long enough. */
  Optional<String> failure(long abandonedMs) {
    Optional<String> refused =
        members.stream()
            .map(Member::rule)
            .filter(rule -> rule.refusal() != null)
            .findFirst()
            .map(rule -> "it was put together with " + rule.name() + ", which was refused");
    if (refused.isEmpty()
        && members.size() < id.getSize()
        && members.stream().allMatch(member -> member.row().getPutMs() <= abandonedMs)) {
      return Optional.of(
          "it is one of %d rules that change together, and the others did not all follow"
              .formatted(id.getSize()));
    }
    return refused;
  }
}

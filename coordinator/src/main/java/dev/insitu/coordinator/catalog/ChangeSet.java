package dev.insitu.coordinator.catalog;

import dev.insitu.protocol.proto.ChangeSetId;
import dev.insitu.protocol.proto.ChangeSetMember;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Versions of several rules that become live together or not at all. Each is put and prepared by
 * itself, under the usual limits, and then waits until all are ready. Sets that share a version
 * which is not yet live count as one.
 *
 * @param members the rules that have been put so far, and not changed again since
 */
record ChangeSet(Set<ChangeSetId> ids, List<Member> members) {
  record Member(NamedRule rule, ChangeSetMember row) {
    /** A put of the text that is in force has nothing to prepare. */
    boolean isReady() {
      return rule.candidate() == null || (row.getReady() && rule.refusal() == null);
    }
  }

  /** The set that the rule's newest version was put in, if any. */
  static Optional<ChangeSet> of(NamedRule rule, Collection<NamedRule> all, RuleHistory history) {
    return history.setMemberOf(rule).map(own -> of(Set.of(own.getSet()), all, history));
  }

  private static ChangeSet of(
      Set<ChangeSetId> ids, Collection<NamedRule> all, RuleHistory history) {
    List<Member> members = new ArrayList<>();
    for (NamedRule rule : all) {
      history
          .setMemberOf(rule)
          .filter(row -> idsIn(row).anyMatch(ids::contains))
          .ifPresent(row -> members.add(new Member(rule, row)));
    }
    Set<ChangeSetId> linked = new HashSet<>(ids);
    members.stream()
        .filter(it -> it.rule().candidate() != null)
        .flatMap(it -> idsIn(it.row()))
        .forEach(linked::add);
    return linked.equals(ids) ? new ChangeSet(ids, members) : of(linked, all, history);
  }

  static Stream<ChangeSetId> idsIn(ChangeSetMember row) {
    return Stream.concat(Stream.of(row.getSet()), row.getEarlierSetsList().stream());
  }

  boolean isReady() {
    return incomplete().isEmpty() && members.stream().allMatch(Member::isReady);
  }

  private Optional<ChangeSetId> incomplete() {
    return ids.stream()
        .filter(
            id ->
                members.stream().filter(it -> idsIn(it.row()).anyMatch(id::equals)).count()
                    < id.getSize())
        .min(Comparator.comparing(ChangeSetId::getId));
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
        && incomplete().isPresent()
        && members.stream().allMatch(member -> member.row().getPutMs() <= abandonedMs)) {
      return Optional.of(
          "it is one of %d rules that change together, and the others did not all follow"
              .formatted(incomplete().orElseThrow().getSize()));
    }
    return refused;
  }
}

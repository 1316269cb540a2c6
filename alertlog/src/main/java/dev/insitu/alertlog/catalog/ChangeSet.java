package dev.insitu.alertlog.catalog;

import dev.insitu.protocol.proto.ChangeSetId;
import dev.insitu.protocol.proto.ChangeSetMember;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Versions of several rules that become live together or not at all. Each is put and prepared by
 * itself, under the usual limits, and then waits until all are ready. Whole sets that share a
 * version which is not yet live count as one. A set that lacks a member holds back no other, since
 * it may have been given up or overtaken.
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
    return history
        .setMemberOf(rule)
        .map(
            own ->
                of(
                    new Member(rule, own),
                    all.stream()
                        .flatMap(
                            other ->
                                history
                                    .setMemberOf(other)
                                    .map(row -> new Member(other, row))
                                    .stream())
                        .toList()));
  }

  private static ChangeSet of(Member own, List<Member> all) {
    Set<ChangeSetId> ids = wholeSetsAwaitedBy(List.of(own), all);
    if (ids.isEmpty()) {
      return withIds(Set.of(own.row().getSet()), all);
    }
    ChangeSet set = withIds(ids, all);
    while (ids.addAll(wholeSetsAwaitedBy(set.members(), all))) {
      set = withIds(ids, all);
    }
    return set;
  }

  private static Set<ChangeSetId> wholeSetsAwaitedBy(List<Member> members, List<Member> all) {
    return members.stream()
        .filter(it -> it.rule().candidate() != null)
        .flatMap(it -> idsIn(it.row()))
        .distinct()
        .filter(id -> isWhole(id, all))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static ChangeSet withIds(Set<ChangeSetId> ids, List<Member> all) {
    return new ChangeSet(
        Set.copyOf(ids),
        all.stream().filter(it -> idsIn(it.row()).anyMatch(ids::contains)).toList());
  }

  private static boolean isWhole(ChangeSetId id, List<Member> members) {
    return members.stream().filter(it -> idsIn(it.row()).anyMatch(id::equals)).count()
        >= id.getSize();
  }

  static Stream<ChangeSetId> idsIn(ChangeSetMember row) {
    return Stream.concat(Stream.of(row.getSet()), row.getEarlierSetsList().stream());
  }

  boolean isReady() {
    return incomplete().isEmpty() && members.stream().allMatch(Member::isReady);
  }

  Optional<ChangeSetId> incomplete() {
    return ids.stream().filter(id -> !isWhole(id, members)).findAny();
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

package dev.insitu.replication.election;

import dev.insitu.replication.disk.LogIdentity;
import dev.insitu.replication.disk.LogPosition;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which log a member belongs to, when the disks of its group hold different ones. That
 * happens once a group has started on empty disks, and a disk from before comes back.
 *
 * <p>A site's log that may hold batches gives way only to one for which an operator has since
 * accepted their loss. Among other logs the one that serves wins, and then the one on most disks.
 *
 * @param others the latest statuses of the other members that are in contact
 * @param members the size of the group
 */
record LogChoice(MemberStatus own, Collection<MemberStatus> others, int members) {
  private record Candidate(LogIdentity log, long serving, long holders) {}

  private static final Comparator<Candidate> RANK =
      Comparator.<Candidate, Boolean>comparing(it -> it.log().isUsed())
          .thenComparingLong(it -> it.log().followsLoss() ? it.log().usedSinceMs() : 0)
          .thenComparingLong(Candidate::serving)
          .thenComparingLong(Candidate::holders)
          .thenComparingLong(it -> it.log().id());

  /** This member's log as all its members know it, or the one to join if it has none. */
  LogIdentity identity() {
    return own.log().id() == 0 ? best().log() : candidate(own.log()).log();
  }

  /** Whether this member must set its log aside, and join another with an empty disk. */
  boolean mustGiveWay() {
    Candidate best = best();
    LogIdentity log = identity();
    boolean onMostDisks = best.holders() > members / 2;
    if (isHollow(candidate(log))) {
      return true;
    } else if (!best.log().isOtherThan(log)) {
      return false;
    } else if (log.isUsed()) {
      // One disk is not enough, since it may be another site's.
      return onMostDisks && best.log().supersedes(log);
    }
    return onMostDisks || best.log().isUsed() || others.size() == members - 1;
  }

  /**
   * Whether this member's log is from before a restore, after which the others have gone on without
   * it. Raft can cut off the entries that the others lack, but it can't take back a snapshot.
   */
  boolean mayHaveDiverged() {
    long restoredTerm = identity().restoredTerm();
    return own.lastEntry().term() <= restoredTerm
        && othersOfSameLog()
            .filter(it -> it.caughtUp() || (others.size() == members - 1 && !standsAlone(it)))
            .anyMatch(it -> it.lastEntry().term() > restoredTerm);
  }

  /**
   * Whether this member's log is from a history whose terms the others have never had. Raft would
   * take it for the later one, and overwrite theirs. Members that do not serve yet may have been
   * rolled back instead, so their word counts only against a term that no right clock has reached.
   */
  boolean hasUnknownTerms(long wallMs) {
    long term = own.lastEntry().term();
    return othersOfSameLog().filter(it -> it.caughtUp() && it.term() < term).count() > members / 2
        || (LogPosition.isAheadOfClock(term, wallMs) && standsAlone(own));
  }

  /** Whether most disks are intact and end before the term of this member's last entry. */
  private boolean standsAlone(MemberStatus member) {
    return all()
            .filter(it -> it.log().id() == member.log().id() && it.intact())
            .filter(it -> it.lastEntry().term() < member.lastEntry().term())
            .count()
        > members / 2;
  }

  private Stream<MemberStatus> othersOfSameLog() {
    return others.stream().filter(it -> it.log().id() == own.log().id());
  }

  /**
   * Whether only empty disks bear the id of a log that may hold batches. If they went on under that
   * id, Raft would overwrite a disk with those batches when it returns.
   */
  private boolean isHollow(Candidate candidate) {
    return candidate.log().isUsed() && candidate.holders() == 0 && others.size() == members - 1;
  }

  private Candidate best() {
    return all()
        .map(MemberStatus::log)
        .filter(log -> log.id() != 0)
        .map(this::candidate)
        .filter(candidate -> !isHollow(candidate))
        .max(RANK)
        .orElse(new Candidate(LogIdentity.NONE, 0, 0));
  }

  private Candidate candidate(LogIdentity log) {
    List<MemberStatus> same = all().filter(it -> it.log().id() == log.id()).toList();
    return new Candidate(
        same.stream().map(MemberStatus::log).reduce(log, LogIdentity::and),
        same.stream().filter(MemberStatus::caughtUp).count(),
        same.stream().filter(it -> !it.lastEntry().equals(LogPosition.NONE)).count());
  }

  private Stream<MemberStatus> all() {
    return Stream.concat(Stream.of(own), others.stream());
  }
}

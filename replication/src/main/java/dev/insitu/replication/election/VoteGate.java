package dev.insitu.replication.election;

import dev.insitu.replication.LogSettings;
import dev.insitu.replication.disk.LogPosition;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted member from breaking promises that its disk may no longer hold.
 *
 * <p>Raft trusts a member's disk, but ours may be empty or an old copy. A member takes part in Raft
 * at once if its disk is <em>proven</em>: its files are the very ones that its last run wrote, and
 * other members confirm that there has been no run since. Otherwise it waits for the others:
 *
 * <ul>
 *   <li>It starts Raft in the highest term that they report, with its vote in that term spent.
 *   <li>It votes once it has caught up from a leader. Before that it votes, for itself too, only if
 *       it has heard from every member, and only for a log as complete as the best of theirs.
 *   <li>Hearing from everyone is not enough if so many disks have been emptied or copied that an
 *       acknowledged entry may have been on those alone. Only the operator can accept that loss,
 *       unless the group is restorable.
 * </ul>
 *
 * <p>After an {@link #override} the member starts in a new {@link LogPosition#generation}, so the
 * log itself shows where entries may have been lost.
 *
 * <p>journal/vote-gate.md has the argument, and tools/vote-gate.pml is the model.
 */
public class VoteGate {
  private final int members;
  private final int majority;
  private final boolean restorable;
  private final Map<String, MemberStatus> latestRuns = new HashMap<>();
  private final Map<Long, Boolean> followsLatestRun = new HashMap<>();
  private OptionalLong termFloor = OptionalLong.empty();
  private @Nullable LogPosition bestLog;
  private boolean overridden;
  private boolean forced;
  private boolean proven;
  private boolean caughtUp;

  public VoteGate(int members) {
    this(members, false);
  }

  /**
   * A gate for a group of this size.
   *
   * @param restorable whether the group goes on by itself from copied or empty disks, because its
   *     replica records the loss that the {@link RestoreDetector} finds
   */
  public VoteGate(int members, boolean restorable) {
    this.restorable = restorable;
    this.members = members;
    this.majority = members / 2 + 1;
  }

  /** Notes another member's run, and tells whether its files come from the last one met before. */
  synchronized boolean witness(String member, MemberStatus status) {
    if (!followsLatestRun.containsKey(status.run())) {
      MemberStatus latest = latestRuns.put(member, status);
      followsLatestRun.put(status.run(), latest != null && follows(status, latest));
    }
    return isVouchedFor(status);
  }

  /** A run that ended before it learned of its proof has left that proof to the next. */
  private boolean follows(MemberStatus status, MemberStatus latest) {
    return status.previousRun() == latest.run()
        || (isVouchedFor(latest)
            && status.previousRun() == latest.previousRun()
            && status.laterRuns() > latest.laterRuns());
  }

  private boolean isVouchedFor(MemberStatus status) {
    return followsLatestRun.getOrDefault(status.run(), false);
  }

  /**
   * Takes the answers of those other members that are in contact.
   *
   * @param askedAfterMs how long after this member's start the earliest of them was asked
   */
  synchronized void learn(MemberStatus own, Collection<MemberStatus> answers, long askedAfterMs) {
    proven |= answers.stream().filter(MemberStatus::vouches).count() >= majority - 1;
    // A member with an intact disk need not wait, as it finds no majority without the others.
    boolean everyone =
        answers.size() == members - 1 && (own.intact() || !needsOperator(own, answers));
    if (everyone) {
      overridden = false;
      bestLog = bestOf(answers);
    }
    if (termFloor.isEmpty() && (proven || everyone || meetEveryMajority(answers, askedAfterMs))) {
      termFloor = OptionalLong.of(highestTerm(answers));
    }
  }

  /** Carries out an override. The answers must be those of all members that can be reached. */
  synchronized void learnOfAllReachable(MemberStatus own, Collection<MemberStatus> answers) {
    if (mayCarryOutOverride(answers)) {
      bestLog = bestOf(answers);
      if (!forced) {
        forced = true;
        termFloor =
            OptionalLong.of(LogPosition.nextGeneration(Math.max(own.term(), highestTerm(answers))));
      }
    }
  }

  synchronized boolean mayCarryOutOverride(Collection<MemberStatus> answers) {
    return overridden && !trustsDisk() && answers.size() >= majority - 1;
  }

  public boolean isRestorable() {
    return restorable;
  }

  /** Whether some majority has no intact disk, in a group that is neither new nor restorable. */
  boolean needsOperator(MemberStatus own, Collection<MemberStatus> answers) {
    List<MemberStatus> all = Stream.concat(Stream.of(own), answers.stream()).toList();
    long intact = all.stream().filter(MemberStatus::intact).count();
    boolean isNew = intact == 0 && bestOf(all).equals(LogPosition.NONE);
    return all.size() - intact >= majority && !isNew && !restorable;
  }

  private static LogPosition bestOf(Collection<MemberStatus> statuses) {
    return statuses.stream()
        .map(MemberStatus::lastEntry)
        .reduce(LogPosition.NONE, LogPosition::max);
  }

  private static long highestTerm(Collection<MemberStatus> statuses) {
    return statuses.stream().mapToLong(MemberStatus::term).max().orElse(0);
  }

  /**
   * Whether every majority that this member was part of has a witness among the answers. An
   * election that had its vote must be over first, or the witness might not have voted yet.
   */
  private boolean meetEveryMajority(Collection<MemberStatus> answers, long askedAfterMs) {
    return askedAfterMs > 2 * LogSettings.ELECTION_TIMEOUT_MS
        && answers.stream().filter(MemberStatus::caughtUp).count() > members - majority;
  }

  /** The operator accepts the loss of whatever only the absent or the emptied disks held. */
  public synchronized void override() {
    overridden = true;
  }

  public synchronized boolean isOverridden() {
    return overridden;
  }

  /** Whether an override has taken effect. */
  public synchronized boolean isForced() {
    return forced;
  }

  /** The member has applied an entry that was appended after its start, and so all before it. */
  public synchronized void open() {
    caughtUp = true;
  }

  public synchronized boolean isOpen() {
    return caughtUp;
  }

  /** Whether the disk is known to hold all that this member has promised. */
  public synchronized boolean trustsDisk() {
    return proven || caughtUp;
  }

  /** The highest term in which this member may have voted, once that is known. */
  public synchronized OptionalLong termFloor() {
    return termFloor;
  }

  public synchronized boolean admitsSomeCandidate() {
    return trustsDisk() || bestLog != null;
  }

  /** Whether Raft may consider this candidate, whom it still holds against the member's log. */
  public synchronized boolean admitsCandidate(LogPosition lastEntry) {
    return trustsDisk() || (bestLog != null && lastEntry.compareTo(bestLog) >= 0);
  }
}

package dev.insitu.node.replication.election;

import dev.insitu.node.replication.RatisOptions;
import java.util.Collection;
import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the promises that a member may have made before it started, and cannot remember.
 *
 * <p>Raft trusts a member's disk, but ours may be empty or an old copy, and the member cannot tell.
 * So it takes part in nothing until the others have told it how much it may have promised:
 *
 * <ul>
 *   <li>It follows no leader of a term below the highest that they report, and votes only above it.
 *   <li>It votes once it has caught up from a leader. Before that it votes, for itself too, only if
 *       it has heard from every member, and only for a log as complete as the best of theirs.
 * </ul>
 *
 * <p>journal/vote-gate.md has the argument.
 */
public class VoteGate {
  private static final long UNKNOWN = -1;

  private final int members;
  private long termFloor = UNKNOWN;
  private @Nullable TermIndex bestLog;
  private boolean caughtUp;

  public VoteGate(int members) {
    this.members = members;
  }

  /**
   * Takes the answers of those other members that are in contact.
   *
   * @param askedAfterMs how long after this member's start the earliest of them was asked
   */
  synchronized void learn(Collection<Standing> answers, long askedAfterMs) {
    boolean everyone = answers.size() == members - 1;
    if (everyone) {
      bestLog =
          answers.stream()
              .map(Standing::lastEntry)
              .max(Comparator.naturalOrder())
              .orElse(Standing.EMPTY_LOG);
    }
    if (termFloor == UNKNOWN && (everyone || meetEveryMajority(answers, askedAfterMs))) {
      termFloor = answers.stream().mapToLong(Standing::term).max().orElse(0);
    }
  }

  /**
   * Whether every majority that this member was part of has a witness among the answers. An
   * election that had its vote must be over first, or the witness might not have voted yet.
   */
  private boolean meetEveryMajority(Collection<Standing> answers, long askedAfterMs) {
    int majority = members / 2 + 1;
    return askedAfterMs > RatisOptions.BACKSTOP_MAX_MS
        && answers.stream().filter(Standing::caughtUp).count() > members - majority;
  }

  /** The member has applied an entry that was appended after its start, and so all before it. */
  public synchronized void open() {
    caughtUp = true;
  }

  public synchronized boolean isOpen() {
    return caughtUp;
  }

  public synchronized boolean knowsTermFloor() {
    return termFloor != UNKNOWN;
  }

  /** The highest term in which this member may have voted before it started, as far as known. */
  public synchronized long termFloor() {
    return Math.max(termFloor, 0);
  }

  public synchronized boolean admitsSomeCandidate() {
    return caughtUp || bestLog != null;
  }

  /** Whether Ratis may consider this candidate, whom it still holds against the member's log. */
  public synchronized boolean admitsCandidate(long term, TermIndex lastEntry) {
    return term > termFloor && (caughtUp || (bestLog != null && lastEntry.compareTo(bestLog) >= 0));
  }
}

package dev.insitu.node.replication.election;

import java.util.Map;

/**
 * Decides which follower calls an election, and when. Ratis alone decides who wins it.
 *
 * <p>Ratis's timer notices a dead leader after one to two timeouts, then spends a round trip on a
 * pre-vote, and leaves ties to chance. Here the followers ask each other while the timeout runs,
 * and all pick the same successor: the most complete log, and among equals the first name.
 */
record Succession(String self, int majority, long suspectAfterMs) {
  /** No leader is replaced for a shorter silence than this. */
  static final long STAND_AFTER_MS = 450;

  /** Beyond this, a member that has not answered is no longer waited for. */
  static final long GIVE_UP_AFTER_MS = 750;

  /**
   * Whether this member should call an election now.
   *
   * @param answers recent ones, by member
   * @param awaitingAnswers whether some member other than the missing leader may yet answer
   */
  boolean shouldStand(Standing own, Map<String, Standing> answers, boolean awaitingAnswers) {
    if (!own.stands()
        || own.silentMs() < (awaitingAnswers ? GIVE_UP_AFTER_MS : STAND_AFTER_MS)
        || answers.values().stream().anyMatch(other -> other.term() > own.term())
        || answers.entrySet().stream().anyMatch(e -> yieldsTo(own, e.getKey(), e.getValue()))) {
      return false;
    }
    return 1 + answers.values().stream().filter(other -> supports(other, own)).count() >= majority;
  }

  private boolean yieldsTo(Standing own, String name, Standing other) {
    int logs = other.lastEntry().compareTo(own.lastEntry());
    boolean better = logs > 0 || (logs == 0 && name.compareTo(self) < 0);
    // When a whole group starts, a member that cannot stand yet is about to.
    return better && (other.stands() || !own.caughtUp());
  }

  private boolean supports(Standing other, Standing own) {
    return other.votes()
        && other.silentMs() >= suspectAfterMs
        && other.lastEntry().compareTo(own.lastEntry()) <= 0;
  }
}

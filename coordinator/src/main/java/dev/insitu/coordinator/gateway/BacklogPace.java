package dev.insitu.coordinator.gateway;

import dev.insitu.protocol.cluster.Timeouts;
import java.util.List;
import java.util.function.Predicate;

/**
 * The credit that the sites which a gateway has given up share for their backlogs. No live
 * statement can pass those once they are here, so they wait at their sites instead. The credit
 * grows while it is used and live work waits little, and shrinks when that waits long.
 */
final class BacklogPace {
  /** Some 4,500 pushed events, which take a core about 80 ms. */
  private static final long FIRST_CREDITS = 32_768;

  private static final long LEAST_CREDITS = 256;

  private static final long MOST_CREDITS = 1L << 30;

  /**
   * The owners withhold credit from one of so few themselves, as it fills most of the mailboxes.
   */
  private static final int FEW_SITES = 2;

  /** An alert waits for its shard up to three times. */
  private static final long WANTED_DELAY_MS = Timeouts.ALERT_DEADLINE_MS / 10;

  /** A site gets credit once in this time, which is good for a report. So it gains on the beats. */
  private final long roundMs;

  private long credits = FIRST_CREDITS;

  // Of the round that is under way.
  private long beganMs;
  private long spent;
  private long worstDelayMs;

  BacklogPace(int beatMs) {
    this.roundMs = beatMs / 2;
  }

  void onSpent(long some) {
    spent += some;
  }

  /**
   * Call it often, with the time for which live work has been waiting. The sites that are silent
   * may all begin at once, so they share only a first credit.
   */
  void share(List<SiteSubscription> givenUp, long delayMs, long nowMs) {
    adjust(delayMs, nowMs);
    Predicate<SiteSubscription> sends =
        it -> it.deadlines.muteMs(nowMs) < Timeouts.ALERT_DEADLINE_MS;
    long sending = givenUp.stream().filter(sends).count();
    for (SiteSubscription site : givenUp) {
      long sharing = sends.test(site) ? sending : givenUp.size();
      if (sharing > FEW_SITES) {
        long shared = sends.test(site) ? credits : FIRST_CREDITS;
        site.credit.pace(Math.max(1, shared / sharing), roundMs);
      }
    }
  }

  private void adjust(long delayMs, long nowMs) {
    worstDelayMs = Math.max(worstDelayMs, delayMs);
    if (nowMs - beganMs >= roundMs) {
      double growth = Math.min(2, (double) WANTED_DELAY_MS / Math.max(1, worstDelayMs));
      long next = (long) (credits * Math.max(0.25, growth));
      // Credit that lies idle would be spent all at once.
      long used = Math.max(FIRST_CREDITS, Math.max(4 * spent, credits * 7 / 8));
      credits = Math.max(LEAST_CREDITS, Math.min(next, Math.min(used, MOST_CREDITS)));
      beganMs = nowMs;
      spent = 0;
      worstDelayMs = 0;
    }
  }
}

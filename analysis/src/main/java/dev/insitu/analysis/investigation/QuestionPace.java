package dev.insitu.analysis.investigation;

import dev.insitu.protocol.clock.Time;
import java.util.HashMap;
import java.util.Map;

/**
 * How many questions a second go to all sites together. With hundreds of sites the messages cost
 * the coordinators more than the live reports do, so the rate is halved whenever most answers come
 * late. A few slow sites change nothing.
 */
public final class QuestionPace {
  private static final long PERIOD_MS = 500;
  private static final double RISE_PER_PERIOD = 100;

  /** Up to ten sites never need more. */
  private static final double LEAST_PER_SECOND = 50;

  /** A round of 400 sites is paid for in full, even at the least rate. */
  private static final int MOST_BURSTS_OWED = 8;

  private final double mostPerSecond;
  private final long burstMs;
  private final long toleratedMs;
  private final Map<String, Long> askedMs = new HashMap<>();
  private final Map<String, Long> fastestMs = new HashMap<>();
  private double perSecond;
  private double paidUntilMs = Time.MIN_TIME;
  private long periodEndMs = Time.MIN_TIME;
  private int answers;
  private int lateAnswers;
  private boolean hasRefused;

  private QuestionPace(
      double firstPerSecond, double mostPerSecond, long burstMs, long toleratedMs) {
    this.perSecond = firstPerSecond;
    this.mostPerSecond = mostPerSecond;
    this.burstMs = burstMs;
    this.toleratedMs = toleratedMs;
  }

  /** For a person who waits. A few rounds of all sites may go at once. */
  public static QuestionPace urgent() {
    return new QuestionPace(1_000, 1_000, 1_000, 500);
  }

  /** For bulk work, which is spread evenly, starts slowly and gives way first. */
  public static QuestionPace patient() {
    return new QuestionPace(200, 2_000, 50, 150);
  }

  public boolean allows(long nowMs) {
    hasRefused |= paidUntilMs > nowMs;
    return paidUntilMs <= nowMs;
  }

  int allowedIn(long spanMs) {
    return (int) (perSecond * spanMs / 1000);
  }

  void onAsked(String site, long nowMs) {
    askedMs.putIfAbsent(site, nowMs);
    paidUntilMs = Math.max(paidUntilMs, (double) (nowMs - burstMs)) + 1000 / perSecond;
    paidUntilMs = Math.min(paidUntilMs, (double) (nowMs + MOST_BURSTS_OWED * burstMs));
  }

  void onAnswered(String site, long nowMs) {
    Long sinceMs = askedMs.remove(site);
    if (sinceMs == null) {
      return;
    }
    long tookMs = nowMs - sinceMs;
    answers++;
    lateAnswers += tookMs - fastestMs.merge(site, tookMs, Math::min) > toleratedMs ? 1 : 0;
    if (nowMs >= periodEndMs) {
      double next =
          2 * lateAnswers > answers
              ? perSecond / 2
              : perSecond + (hasRefused ? RISE_PER_PERIOD : 0);
      perSecond = Math.max(LEAST_PER_SECOND, Math.min(mostPerSecond, next));
      periodEndMs = nowMs + PERIOD_MS;
      answers = 0;
      lateAnswers = 0;
      hasRefused = false;
    }
  }
}

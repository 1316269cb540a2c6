package dev.insitu.coordinator.gateway;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Credits;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import java.util.List;

/** The {@link Credits} that a site may still spend, from the next report that its gateway wants. */
final class SiteCredit {
  private long window;
  private long left;
  private long withheldUntilMs = Time.MIN_TIME;
  private long renewedMs = Time.MIN_TIME;

  // Its share of the BacklogPace, while the site is given up.
  private long backlogWindow = Credits.UNLIMITED;
  private long restMs;

  SiteCredit(long window) {
    this.window = window;
    this.left = window;
  }

  /** From now on it grants at most so much, and only once in so long. */
  void pace(long most, long everyMs) {
    backlogWindow = most;
    restMs = everyMs;
  }

  boolean isPaced() {
    return restMs > 0;
  }

  long left() {
    return Math.max(0, left);
  }

  void spend(List<Statement> statements) {
    left -= window == Credits.UNLIMITED ? 0 : Credits.of(statements);
  }

  /** An owner has no room for the site. It says so again for as long as that lasts. */
  void withhold(long nowMs) {
    withheldUntilMs = nowMs + 2 * Message.OutOfCredit.EVERY_MS;
  }

  /** Whether the site is due further credit, and can't have it yet. */
  boolean isWithheld(long nowMs) {
    return mustWait(nowMs) && isLow();
  }

  /** Fills the window once half of it is spent, and returns whether the site must be told. */
  boolean renew(long usualWindow, long nowMs) {
    long latestWindow = Math.min(usualWindow, backlogWindow);
    if (mustWait(nowMs) || latestWindow == window && !isLow()) {
      return false;
    }
    renewedMs = nowMs;
    window = latestWindow;
    left = latestWindow;
    return true;
  }

  private boolean mustWait(long nowMs) {
    return nowMs < withheldUntilMs || nowMs - renewedMs < restMs;
  }

  boolean isLow() {
    return left <= window / 2;
  }
}

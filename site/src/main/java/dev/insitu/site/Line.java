package dev.insitu.site;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Time;

/**
 * Guesses whether the site's line is still carrying what was sent. Coordinators can't tell a full
 * line from a dead path, and subscribe again by another. Sending everything again each time would
 * keep the line full of repeats for good.
 */
final class Line {
  /** What 1 Mbit/s carries, at ten bytes each. */
  private static final int STATEMENTS_PER_MS = 12;

  /** A subscriber that has got no further in this time is believed, whatever the guess. */
  private static final long PATIENCE_MS = 2_000;

  private long freeAtMs = Time.DAWN;
  private long askedNext;
  private long askedSinceMs = Time.DAWN;

  void sent(Message message, long nowMs) {
    if (message instanceof Message.Reports reports) {
      long carryingMs = reports.statements().size() / STATEMENTS_PER_MS;
      freeAtMs = Math.min(Math.max(freeAtMs, nowMs) + carryingMs, nowMs + PATIENCE_MS);
    }
  }

  /** Whether the reports that a subscriber asks for again are likely to be on their way. */
  boolean mayStillDeliver(long next, long nowMs) {
    if (next != askedNext) {
      askedNext = next;
      askedSinceMs = nowMs;
    }
    if (nowMs < freeAtMs && Math.abs(nowMs - askedSinceMs) < PATIENCE_MS) {
      return true;
    }
    askedSinceMs = nowMs;
    return false;
  }
}

package dev.insitu.site.ids;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Lateness;

/**
 * Which of a stream's ids and idempotency keys count at an instant.
 *
 * @param confirmedMs the site has heard of all changes of the lateness before this instant
 */
record IdTerm(Lateness lateness, long nowMs, long confirmedMs) {
  /** An event may be dated ahead of its saving, and a batch may wait after the test of its age. */
  static final long SLACK_MS = 5 * Time.EARLIEST_MS;

  /** For the later of an event's saving and its time. After that, another record may use its id. */
  boolean isInForce(long fromMs) {
    return lateness.remembers(fromMs, nowMs);
  }

  /** Whether a repeat may still come of what was saved at this instant. */
  boolean mayBeRepeated(long savedAtMs) {
    return isInForce(savedAtMs + SLACK_MS) || lateness.remembers(savedAtMs, nowMs - SLACK_MS);
  }

  /** What was saved from this instant on may have a longer lateness than the site knows. */
  long doubtedFromMs() {
    return Math.max(confirmedMs, nowMs - Lateness.LONGEST_MS) - SLACK_MS;
  }

  /** Whether something in doubt is about to leave the log. */
  boolean hasOldDoubts() {
    return doubtedFromMs() < nowMs - Time.LATEST_MS;
  }

  /** A missed raise may keep such an id in force. So its repeats count, but not its conflicts. */
  boolean isInDoubt(long fromMs) {
    return fromMs >= doubtedFromMs();
  }

  /** Nothing that was saved earlier is needed again, whatever becomes of the lateness. */
  long foundFromMs() {
    return Math.min(lateness.heldFromMs(nowMs) - SLACK_MS, doubtedFromMs());
  }
}

package dev.insitu.site.ids;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Lateness;

/** Which of a stream's ids and idempotency keys count at an instant. */
record IdTerm(Lateness lateness, long nowMs) {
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

  /** Nothing that was saved earlier is needed again, whatever becomes of the lateness. */
  long foundFromMs() {
    return lateness.heldFromMs(nowMs) - SLACK_MS;
  }
}

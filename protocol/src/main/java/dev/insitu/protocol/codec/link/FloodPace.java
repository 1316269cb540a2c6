package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Command;
import java.util.List;

/**
 * Tells when alerts come faster than one link's thread should model them. It goes by the alerts'
 * own times, as a codec has no clock.
 */
final class FloodPace {
  /** Modelling so much takes about a sixth of a core. */
  private static final int BYTES_PER_MS = 1 << 10;

  static final int BURST_BYTES = 1 << 20;

  /** Nothing but a model shrinks a smaller entry. */
  private static final int LEAST_BYTES = 4 << 10;

  private long nowMs = Time.MIN_TIME;
  private long leftBytes;

  /** Whether this entry is beyond the pace. Any other counts as modelled. */
  boolean isExceededBy(List<Command> commands, int bytes) {
    long raisedMs = Time.MIN_TIME;
    for (Command command : commands) {
      if (command instanceof Command.Alert alert) {
        raisedMs = Math.max(raisedMs, alert.raisedAtMs());
      }
    }
    if (raisedMs == Time.MIN_TIME || bytes < LEAST_BYTES) {
      return false;
    }
    // The entries of several owners are a little out of order. A clock that is set back is more so.
    long passedMs = raisedMs - nowMs;
    if (passedMs > 0 || passedMs < -4 * Timeouts.ALERT_DEADLINE_MS) {
      nowMs = raisedMs;
      long earnedBytes = BYTES_PER_MS * Math.min(Math.abs(passedMs), BURST_BYTES);
      leftBytes = Math.min(BURST_BYTES, leftBytes + earnedBytes);
    }
    boolean exceeds = bytes > leftBytes;
    leftBytes -= exceeds ? 0 : bytes;
    return exceeds;
  }
}

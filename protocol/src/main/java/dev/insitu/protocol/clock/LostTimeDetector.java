package dev.insitu.protocol.clock;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.ArrayDeque;
import java.util.Collection;

/**
 * Notices that a node's monotonic clock has stood still, as it does while a virtual machine is
 * frozen. The node can't see that by itself, so it looks at who is ahead of it: a site's member at
 * its log, and a coordinator at the other coordinators. Their heartbeats spare it asking them, for
 * as long as none is from ahead.
 */
final class LostTimeDetector {
  private static final long COMPARE_EVERY_MS = 1_000;
  private static final int MOST_COMPARISONS = 16;

  /** How long a member waits for the coordinators, before it goes by its log. */
  private static final long PATIENCE_MS = 1_000;

  /** After a check, a log that is still ahead is left alone for so long. */
  private static final long QUIET_MS = 3_000;

  private final ArrayDeque<Long> comparedMs = new ArrayDeque<>();
  private long nextComparisonMs = Time.MIN_TIME;
  private long closedMs = Time.MIN_TIME;

  /** The offset that the log's last beat shows, or the highest since a doubt began. */
  private long logOffsetMs = Time.MIN_TIME;

  private long quietUntilMs = Time.MIN_TIME;

  // When a heartbeat last came, and when one last came from ahead.
  private volatile long heardMs = Time.MIN_TIME;
  private volatile long overtakenMs = Time.MIN_TIME;

  private volatile long doubtEndsMs = Time.MAX_TIME;

  /** Any thread may ask. */
  boolean isInDoubt() {
    return doubtEndsMs != Time.MAX_TIME;
  }

  void doubt(long monotonicMs) {
    nextComparisonMs = monotonicMs;
    overtakenMs = monotonicMs;
    doubtEndsMs = Math.min(doubtEndsMs, monotonicMs + PATIENCE_MS);
  }

  boolean hasWaitedInVain(long monotonicMs) {
    return monotonicMs >= doubtEndsMs;
  }

  void endDoubt(long monotonicMs) {
    if (isInDoubt()) {
      quietUntilMs = monotonicMs + QUIET_MS;
    }
    logOffsetMs = Time.MIN_TIME;
    doubtEndsMs = Time.MAX_TIME;
  }

  /** Only a new beat says what time it is. A log that was ahead stands still until that comes. */
  void noteLog(long latestClosedMs, long monotonicMs) {
    long offsetMs = latestClosedMs - monotonicMs;
    if (latestClosedMs > closedMs && (isInDoubt() || monotonicMs >= quietUntilMs)) {
      logOffsetMs = isInDoubt() ? Math.max(logOffsetMs, offsetMs) : offsetMs;
    }
    closedMs = latestClosedMs;
  }

  long logOffsetMs() {
    return logOffsetMs;
  }

  boolean isBehindLog(long ownOffsetMs) {
    return logOffsetMs > ownOffsetMs + Time.CLOCK_TOLERANCE_MS;
  }

  /** Any thread may call it. Half the tolerance leaves room for what a tick rounds off. */
  void onHeartbeat(long aheadMs, long monotonicMs) {
    heardMs = monotonicMs;
    if (aheadMs > Time.CLOCK_TOLERANCE_MS / 2) {
      overtakenMs = monotonicMs;
    }
  }

  void compare(Collection<String> peers, Network network, long monotonicMs) {
    long latelyMs = monotonicMs - 2 * COMPARE_EVERY_MS;
    if (monotonicMs >= nextComparisonMs && (overtakenMs > latelyMs || heardMs < latelyMs)) {
      nextComparisonMs = monotonicMs + COMPARE_EVERY_MS;
      ask(peers, network, monotonicMs);
    }
  }

  void ask(Collection<String> peers, Network network, long monotonicMs) {
    comparedMs.add(monotonicMs);
    if (comparedMs.size() > MOST_COMPARISONS) {
      comparedMs.remove();
    }
    peers.forEach(peer -> network.send(peer, new Message.Ping(monotonicMs)));
  }

  /** Such an answer corrects nothing but lost time, or noise would move the clock every second. */
  boolean answersComparison(Message.Pong pong) {
    return comparedMs.contains(pong.sentMs());
  }
}

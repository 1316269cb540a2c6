package dev.insitu.ingest;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Schema;

/**
 * What a batch is held against as it is read.
 *
 * @param nowMs cluster time when the batch arrived
 * @param shiftMs what is added to each time that the sender gave
 * @param untimedMs the time of an event that gives none
 * @param accepted the times that an event may have, once it is shifted
 */
public record Intake(
    String site, Schema stream, long nowMs, long shiftMs, long untimedMs, Times accepted) {

  /** A span of cluster time, with both its ends. */
  public record Times(long oldestMs, long newestMs) {
    public static Times around(long nowMs) {
      return between(nowMs, nowMs);
    }

    /** For a site that knows only that the time is between these two. */
    public static Times between(long notAheadMs, long notBehindMs) {
      return new Times(notAheadMs - Time.LATEST_MS, notBehindMs + Time.EARLIEST_MS);
    }
  }

  public Intake(String site, Schema stream, long nowMs, long shiftMs) {
    this(site, stream, nowMs, shiftMs, nowMs, Times.around(nowMs));
  }

  public Intake withUntimedMs(long timeMs) {
    return new Intake(site, stream, nowMs, shiftMs, timeMs, accepted);
  }

  public Intake accepting(Times times) {
    return new Intake(site, stream, nowMs, shiftMs, untimedMs, times);
  }
}

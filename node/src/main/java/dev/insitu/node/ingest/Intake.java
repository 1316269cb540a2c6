package dev.insitu.node.ingest;

import dev.insitu.protocol.Time;
import dev.insitu.rules.Schema;
import dev.insitu.rules.probability.NegativeSums;

/**
 * What a batch is held against as it is read.
 *
 * @param negativeSums finds the events that would lower a sum
 * @param nowMs cluster time when the batch arrived
 * @param shiftMs what is added to each time that the sender gave
 * @param untimedMs the time of an event that gives none
 * @param accepted the times that an event may have, once it is shifted
 */
public record Intake(
    String site,
    Schema stream,
    NegativeSums negativeSums,
    long nowMs,
    long shiftMs,
    long untimedMs,
    Times accepted) {

  /** A span of cluster time, with both its ends. */
  public record Times(long oldestMs, long newestMs) {
    /** A site whose wall clocks were reset goes on saving after an outage of up to this long. */
    private static final long LONGEST_OUTAGE_MS = 24 * 3_600_000L;

    public static Times around(long nowMs) {
      return new Times(nowMs - Time.LATEST_MS, nowMs + Time.EARLIEST_MS);
    }

    /** For a site that only guesses the time. The guess may be fast or slow. */
    public static Times inDoubt(long notAheadMs, long guessedMs) {
      return new Times(notAheadMs - Time.LATEST_MS, guessedMs + LONGEST_OUTAGE_MS);
    }
  }

  public Intake(String site, Schema stream, NegativeSums negativeSums, long nowMs, long shiftMs) {
    this(site, stream, negativeSums, nowMs, shiftMs, nowMs, Times.around(nowMs));
  }

  public Intake withUntimedMs(long timeMs) {
    return new Intake(site, stream, negativeSums, nowMs, shiftMs, timeMs, accepted);
  }

  public Intake accepting(Times times) {
    return new Intake(site, stream, negativeSums, nowMs, shiftMs, untimedMs, times);
  }
}

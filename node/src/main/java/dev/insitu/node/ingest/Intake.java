package dev.insitu.node.ingest;

import dev.insitu.rules.Schema;
import dev.insitu.rules.probability.NegativeSums;

/**
 * What a batch is held against as it is read.
 *
 * @param negativeSums finds the events that would lower a sum
 * @param nowMs cluster time when the batch arrived
 * @param shiftMs what is added to each time that the sender gave
 * @param untimedMs the time of an event that gives none
 */
public record Intake(
    String site,
    Schema stream,
    NegativeSums negativeSums,
    long nowMs,
    long shiftMs,
    long untimedMs) {
  public Intake(String site, Schema stream, NegativeSums negativeSums, long nowMs, long shiftMs) {
    this(site, stream, negativeSums, nowMs, shiftMs, nowMs);
  }

  public Intake withUntimedMs(long timeMs) {
    return new Intake(site, stream, negativeSums, nowMs, shiftMs, timeMs);
  }
}

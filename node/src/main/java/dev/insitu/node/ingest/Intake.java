package dev.insitu.node.ingest;

import dev.insitu.rules.Schema;
import java.util.BitSet;

/**
 * What a batch is held against as it is read.
 *
 * @param summedColumns the columns that some rule adds up, which must not be negative
 * @param nowMs cluster time when the batch arrived
 * @param shiftMs what is added to each time that the sender gave
 * @param untimedMs the time of an event that gives none
 */
public record Intake(
    String site, Schema stream, BitSet summedColumns, long nowMs, long shiftMs, long untimedMs) {
  public Intake(String site, Schema stream, BitSet summedColumns, long nowMs, long shiftMs) {
    this(site, stream, summedColumns, nowMs, shiftMs, nowMs);
  }

  public Intake withUntimedMs(long timeMs) {
    return new Intake(site, stream, summedColumns, nowMs, shiftMs, timeMs);
  }
}

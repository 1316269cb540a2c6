package dev.insitu.protocol;

/**
 * What one node makes of cluster time from its own disk and clocks.
 *
 * @param offsetMs from the monotonic clock of the node that holds this record
 * @param roundTripMs of the reading that brought it here
 */
record ClockOffsetEstimate(ClockSourceRank trust, long offsetMs, long roundTripMs) {

  boolean agreesWith(ClockOffsetEstimate other) {
    return trust == other.trust && Math.abs(offsetMs - other.offsetMs) <= Time.CLOCK_TOLERANCE_MS;
  }
}

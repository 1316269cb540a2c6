package dev.insitu.protocol.clock;

/**
 * What one node makes of cluster time from its own disk and clocks.
 *
 * @param offsetMs from the monotonic clock of the node that holds this record
 * @param roundTripMs of the reading that brought it here
 */
record ClockOffsetEstimate(ClockSourceRank trust, long offsetMs, long roundTripMs) {

  boolean agreesWith(ClockOffsetEstimate other) {
    return trust == other.trust && isNear(other);
  }

  boolean isNear(ClockOffsetEstimate other) {
    return Math.abs(offsetMs - other.offsetMs) <= Time.CLOCK_TOLERANCE_MS;
  }

  /** Whether the other says the same, on ground that is no weaker. */
  boolean isBorneOutBy(ClockOffsetEstimate other) {
    return !trust.outranks(other.trust) && isNear(other);
  }

  /** The same as one voice among others, although its node is sure of it. */
  ClockOffsetEstimate asRecollection() {
    return new ClockOffsetEstimate(trust.ground(), offsetMs, roundTripMs);
  }

  /** Of two readings that say the same, the quicker is the more exact. */
  ClockOffsetEstimate updatedBy(ClockOffsetEstimate later) {
    return agreesWith(later) && roundTripMs <= later.roundTripMs ? this : later;
  }
}

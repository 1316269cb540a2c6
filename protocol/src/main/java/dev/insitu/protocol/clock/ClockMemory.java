package dev.insitu.protocol.clock;

/** What a node keeps on its disk about cluster time: one reading, beside its machine's clocks. */
public record ClockMemory(long clusterMs, String boot, long bootMs, long wallMs) {

  /**
   * Whether a later memory is worth a write to the disk. A node may have to resume from its memory,
   * so that is never older than an event may be ahead.
   */
  public boolean isOutdatedBy(ClockMemory later) {
    long passedMs = later.clusterMs - clusterMs;
    return !boot.equals(later.boot)
        || passedMs >= Time.EARLIEST_MS
        || Math.abs(later.bootMs - bootMs - passedMs) > 2 * Time.CLOCK_NOISE_MS
        || Math.abs(later.wallMs - wallMs - passedMs) > 2 * Time.CLOCK_NOISE_MS;
  }

  /** What cluster time has surely reached, whatever the wall clock says. */
  long provenMs(Moment now) {
    return clusterMs + (isOfThisBoot(now) ? now.bootMs() - bootMs : 0);
  }

  private boolean isOfThisBoot(Moment now) {
    return !boot.isEmpty() && boot.equals(now.boot()) && now.bootMs() >= bootMs;
  }

  ClockOffsetEstimate recall(Moment now) {
    long ranMs = now.bootMs() - bootMs;
    if (isOfThisBoot(now)) {
      // An older memory may have drifted too far, or be from an old copy of the disk.
      return recollection(
          ranMs < Time.timeToDrift(Time.CLOCK_TOLERANCE_MS - ClusterClock.ownErrorMs())
              ? ClockSourceRank.BOOT_MEMORY
              : ClockSourceRank.WALL_MEMORY,
          ranMs,
          now);
    }
    long passedMs = now.wallMs() - wallMs;
    // A wall clock that was set back past the memory says nothing, but time did not run backwards.
    return passedMs >= 0
        ? recollection(ClockSourceRank.WALL_MEMORY, passedMs, now)
        : new ClockOffsetEstimate(
            ClockSourceRank.WALL, Math.max(clusterMs, now.wallMs()) - now.monotonicMs(), 0);
  }

  private ClockOffsetEstimate recollection(ClockSourceRank trust, long passedMs, Moment now) {
    return new ClockOffsetEstimate(trust, clusterMs + passedMs - now.monotonicMs(), 0);
  }
}

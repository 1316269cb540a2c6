package dev.insitu.protocol;

/** What a node keeps on its disk about cluster time: one reading, beside its machine's clocks. */
public record ClockMemory(long clusterMs, String boot, long bootMs, long wallMs) {
  /** A clock that has moved this far against cluster time calls for a new memory. */
  private static final long SLACK_MS = 30;

  private static final long RENEW_MS = 60_000;

  /**
   * Steady clocks drift apart by some 200 ms in this time. An older memory is also likely to be
   * from an old copy of the disk, and must not outrank the fresh ones of machines that rebooted.
   */
  private static final long EXACT_FOR_MS = 3_600_000;

  /** Whether a later memory is worth a write to the disk. */
  public boolean isOutdatedBy(ClockMemory later) {
    long passedMs = later.clusterMs - clusterMs;
    return !boot.equals(later.boot)
        || passedMs >= RENEW_MS
        || Math.abs(later.bootMs - bootMs - passedMs) > SLACK_MS
        || Math.abs(later.wallMs - wallMs - passedMs) > SLACK_MS;
  }

  Recollection recall(Moment now) {
    long ranMs = now.bootMs() - bootMs;
    if (!boot.isEmpty() && boot.equals(now.boot()) && ranMs >= 0) {
      return recollection(ranMs < EXACT_FOR_MS ? Trust.BOOT_MEMORY : Trust.WALL_MEMORY, ranMs, now);
    }
    long passedMs = now.wallMs() - wallMs;
    // A wall clock that was set back past the memory says nothing, but time did not run backwards.
    return passedMs >= 0
        ? recollection(Trust.WALL_MEMORY, passedMs, now)
        : new Recollection(Trust.WALL, Math.max(clusterMs, now.wallMs()) - now.steadyMs(), 0);
  }

  private Recollection recollection(Trust trust, long passedMs, Moment now) {
    return new Recollection(trust, clusterMs + passedMs - now.steadyMs(), 0);
  }
}

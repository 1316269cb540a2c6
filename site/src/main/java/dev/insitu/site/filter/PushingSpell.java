package dev.insitu.site.filter;

/**
 * Says when a site may push all its events, and for how long. Pushing is only a way to save bytes,
 * and no source is charged for it, so it must never add much to the coordinators' work.
 *
 * <p>A spell begins only while filtering sends half of the events anyway, and ends once it would
 * send over twice as many a second as there were then. A site that pushes can't see whether
 * filtering would pay again, so every spell is short.
 */
final class PushingSpell {
  static final long LONGEST_MS = 30_000;

  /** What has been said counts for about this long. */
  private static final double MEMORY_MS = 10_000;

  /** A spell may bring its events of so long at once, and a quiet site's a few more. */
  private static final double BURST_MS = 2_000;

  private static final double FEW_EVENTS = 64;

  // Since the last spell, fading.
  private double spanMs;
  private double events;
  private double pushes;
  private double overspent;

  private long beganMs;
  private long spentMs;
  private double eventsPerMs;
  private double room;

  /**
   * Accounts for a report that was filtered.
   *
   * @param excessBytes what it took on the line beyond what its events would have, or less
   */
  void record(long newEvents, int newPushes, double excessBytes, long elapsedMs) {
    double fade = Math.max(0, 1 - elapsedMs / MEMORY_MS);
    spanMs = spanMs * fade + elapsedMs;
    events = events * fade + newEvents;
    pushes = pushes * fade + newPushes;
    overspent = overspent * fade + excessBytes;
  }

  boolean mayBegin() {
    return overspent > 0 && events > 0 && 2 * pushes >= events;
  }

  void begin(long nowMs) {
    beganMs = nowMs;
    spentMs = nowMs;
    eventsPerMs = 2 * events / Math.max(1, spanMs);
    room = mostRoom();
    spanMs = 0;
    events = 0;
    pushes = 0;
    overspent = 0;
  }

  /** Whether the spell goes on if so many more events are pushed now. */
  boolean covers(long newEvents, long nowMs) {
    return Math.abs(nowMs - beganMs) < LONGEST_MS && newEvents <= roomAt(nowMs);
  }

  void spend(long newEvents, long nowMs) {
    room = roomAt(nowMs) - newEvents;
    spentMs = nowMs;
  }

  private double roomAt(long nowMs) {
    return Math.min(mostRoom(), room + eventsPerMs * Math.max(0, nowMs - spentMs));
  }

  private double mostRoom() {
    return FEW_EVENTS + eventsPerMs * BURST_MS;
  }
}

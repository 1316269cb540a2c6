package dev.insitu.coordinator.liveness;

import dev.insitu.coordinator.ingress.SiteStream;
import dev.insitu.protocol.clock.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges the sites that report on time, but leave a pull or a lookup unanswered. Verdicts on keys
 * of which they have said nothing would wait for them for ever.
 *
 * <p>Only time counts in which the site had nothing else to do, and this coordinator kept up.
 */
public final class UnansweringSites {
  /** Several tries of any request, each of which may be lost with a path. */
  static final long PATIENCE_MS = 2 * StalledSites.STALL_MS;

  /** However busy a site is, it gets no longer than this. */
  private static final long MOST_BUSY_MS = 120_000;

  /** It is asked nothing while it is left out, so it can't show that it has mended. */
  private static final long LEFT_OUT_MS = 30_000;

  /** When each site was last behind with its reports, or this coordinator with its shards. */
  private final Map<SiteStream, Long> behindMs = new HashMap<>();

  private final Map<SiteStream, Long> leftOutMs = new HashMap<>();

  /** Call it once in each beat. */
  public void poll(List<SiteStream> streams, long shardsDelayMs, long beat, long nowMs) {
    for (SiteStream stream : streams) {
      if (shardsDelayMs > Timeouts.ALERT_DEADLINE_MS / 2
          || !stream.isCurrent(beat)
          || !stream.isComplete()) {
        behindMs.put(stream, nowMs);
      }
    }
  }

  /**
   * Returns whether the site must now be left out.
   *
   * @param progressMs when the last part of the answer came
   */
  public boolean judge(SiteStream stream, long askedMs, long progressMs, long nowMs) {
    long sinceMs =
        Math.max(Math.max(askedMs, stream.changedMs), behindMs.getOrDefault(stream, Time.MIN_TIME));
    long idleSinceMs = Math.max(sinceMs, Math.max(stream.busyMs, progressMs));
    boolean failed =
        stream.heard && (nowMs - idleSinceMs > PATIENCE_MS || nowMs - sinceMs > MOST_BUSY_MS);
    if (failed) {
      leftOutMs.put(stream, nowMs);
    }
    return failed;
  }

  public boolean mayReturn(SiteStream stream, long nowMs) {
    return Math.abs(nowMs - leftOutMs.getOrDefault(stream, Time.MIN_TIME)) >= LEFT_OUT_MS;
  }
}

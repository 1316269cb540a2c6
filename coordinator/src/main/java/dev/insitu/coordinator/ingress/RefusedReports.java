package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.liveness.Timeouts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Follows the sites whose reports the {@link SiteQuota} has had no room for, until all of those
 * have been taken or restated. While such a site is heard, it holds up the verdicts of all keys.
 *
 * <p>Room often comes within moments, and restating takes seconds. So a report first waits.
 */
final class RefusedReports {
  /** The shards make room, and it is counted, within this time. */
  private static final long MOST_WAIT_MS = 3 * Timeouts.ALERT_DEADLINE_MS / 2;

  /** Other sites' matches can wait so long, and still be on time. */
  private static final long PATIENCE_MS = Timeouts.ALERT_DEADLINE_MS / 4;

  /** The bulk of a backlog follows the site's return within this time, as the answers to pulls. */
  private static final long BACKLOG_MS = StalledSites.STALL_MS;

  private final Map<SiteStream, Long> sinceMs = new LinkedHashMap<>();

  void note(SiteStream stream, long nowMs) {
    sinceMs.putIfAbsent(stream, nowMs);
  }

  boolean contains(SiteStream stream) {
    return sinceMs.containsKey(stream);
  }

  boolean mayWait(SiteStream stream, long nowMs) {
    return Math.abs(nowMs - sinceMs.getOrDefault(stream, nowMs)) < MOST_WAIT_MS;
  }

  /** About the heap that their waiting messages take together. */
  long waitingBytes() {
    return sinceMs.keySet().stream().mapToLong(stream -> stream.earlyBytes).sum();
  }

  /**
   * Forgets the sites that have nothing missing, and returns those that are to be left out. Want of
   * heap is no reason for that, unless the site is still sending the backlog of an outage.
   */
  List<SiteStream> poll(long nowMs) {
    sinceMs.keySet().removeIf(it -> it.early.isEmpty() && !it.hasDropped && it.isComplete());
    return sinceMs.isEmpty()
        ? List.of()
        : sinceMs.entrySet().stream()
            .filter(entry -> nowMs - entry.getValue() >= PATIENCE_MS)
            .filter(entry -> Math.abs(entry.getValue() - entry.getKey().changedMs) < BACKLOG_MS)
            .map(Map.Entry::getKey)
            .filter(stream -> stream.heard)
            .toList();
  }

  void clear() {
    sinceMs.clear();
  }
}

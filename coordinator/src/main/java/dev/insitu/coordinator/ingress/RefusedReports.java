package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.liveness.Timeouts;
import java.util.HashMap;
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

  private final Map<SiteStream, Long> sinceMs = new LinkedHashMap<>();

  /** Since when none of a site's waiting reports has been taken. */
  private final Map<SiteStream, Long> blockedMs = new HashMap<>();

  void note(SiteStream stream, long nowMs) {
    sinceMs.putIfAbsent(stream, nowMs);
    stream.isRefused = true;
  }

  boolean contains(SiteStream stream) {
    return sinceMs.containsKey(stream);
  }

  /** A dropped report sets the site's restatements back to their start, so each gets its time. */
  boolean mayWait(SiteStream stream, long nowMs) {
    return Math.abs(nowMs - blockedMs.computeIfAbsent(stream, unused -> nowMs)) < MOST_WAIT_MS;
  }

  /** A report with statements has had room, or none of the site's is left waiting. */
  void onUnblocked(SiteStream stream) {
    blockedMs.remove(stream);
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
    for (SiteStream stream : sinceMs.keySet()) {
      stream.isRefused = !stream.early.isEmpty() || stream.hasDropped || !stream.isComplete();
    }
    sinceMs.keySet().removeIf(stream -> !stream.isRefused);
    return sinceMs.isEmpty()
        ? List.of()
        : sinceMs.entrySet().stream()
            .filter(entry -> nowMs - entry.getValue() >= PATIENCE_MS)
            .filter(entry -> entry.getKey().maySendBacklog(entry.getValue()))
            .map(Map.Entry::getKey)
            .filter(stream -> stream.heard)
            .toList();
  }

  void clear() {
    sinceMs.keySet().forEach(stream -> stream.isRefused = false);
    sinceMs.clear();
    blockedMs.clear();
  }
}

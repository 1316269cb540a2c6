package dev.insitu.alertlog.sent;

import dev.insitu.protocol.clock.Time;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The sites that some alert has left out lately, or soon may. Their events go in blocks that every
 * replica gets whole, and a replica fetches first what it lacks of them. No answer depends on this,
 * and it is not stored. Safe for concurrent use.
 */
public final class LeftOutSites {
  private static final long REMEMBERED_MS = 10_000;

  private final Map<String, Long> notedMs = new ConcurrentHashMap<>();
  private volatile long nowMs = Time.MIN_TIME;

  public void note(String site) {
    Long lastMs = notedMs.get(site);
    // Each alert names the same sites, and a read costs far less than a write.
    if (lastMs == null || lastMs != nowMs) {
      notedMs.put(site, nowMs);
    }
  }

  /** A live view. */
  public Set<String> all() {
    return notedMs.keySet();
  }

  public void setTime(long laterMs) {
    nowMs = laterMs;
    notedMs.values().removeIf(ms -> Math.abs(laterMs - ms) > REMEMBERED_MS);
  }
}

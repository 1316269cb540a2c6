package dev.insitu.coordinator.gateway;

import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.state.SiteId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How late the sites' messages are that a gateway is reading just now. If most of them are late,
 * the queue is on its own side, and the messages that it has yet to read are as late. Trying all
 * paths to those sites, and asking them everything again, would only lengthen that queue.
 */
final class SharedLateness {
  /** It goes by the median of so many sites, so a few can't move it. */
  private static final int SITES = 15;

  private record Arrival(long lateMs, long atMs) {}

  private final Map<SiteId, Arrival> latest = new LinkedHashMap<>();

  /** Notes a message that has come so long after it was expected. */
  void note(SiteId site, long lateMs, long nowMs) {
    latest.remove(site);
    latest.put(site, new Arrival(Math.max(0, lateMs), nowMs));
    if (latest.size() > SITES) {
      Iterator<SiteId> oldest = latest.keySet().iterator();
      oldest.next();
      oldest.remove();
    }
  }

  /** What to add to each site's timeouts. It is 0 once nothing comes any more. */
  long slackMs(long nowMs) {
    long[] lateMs =
        latest.values().stream()
            .filter(arrival -> nowMs - arrival.atMs() < Timeouts.SESSION_TIMEOUT_MS)
            .mapToLong(Arrival::lateMs)
            .sorted()
            .toArray();
    return lateMs.length > SITES / 2 ? 2 * lateMs[lateMs.length - 1 - SITES / 2] : 0;
  }
}

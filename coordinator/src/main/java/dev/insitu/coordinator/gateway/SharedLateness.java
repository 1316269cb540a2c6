package dev.insitu.coordinator.gateway;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How late the sites' messages are that a gateway is reading just now. If most of them are late,
 * the queue is on its own side, and the messages that it has yet to read are as late. Trying all
 * paths to those sites, and asking them everything again, would only lengthen that queue.
 *
 * <p>The same holds if most of all sites have been late repeatedly. Their messages then come in
 * bursts, and the silence between two of those shows no fault.
 */
final class SharedLateness {
  /** It goes by the median of so many sites, so a few can't move it. */
  static final int SITES = 15;

  private record Arrival(long lateMs, long atMs) {}

  /** A site's worst recent lateness, and the worst that it has had twice. */
  private record Habit(long worstMs, long repeatedMs, long atMs) {}

  private final Map<SiteId, Arrival> latest = new LinkedHashMap<>();
  private final Map<SiteId, Habit> habits = new HashMap<>();
  private long usualMs;
  private long judgedMs = Time.MIN_TIME;

  /** Notes a message that has come so long after it was expected. */
  void note(SiteId site, long lateMs, long nowMs) {
    habits.merge(site, new Habit(Math.max(0, lateMs), 0, nowMs), SharedLateness::merge);
    latest.remove(site);
    latest.put(site, new Arrival(Math.max(0, lateMs), nowMs));
    if (latest.size() > SITES) {
      Iterator<SiteId> oldest = latest.keySet().iterator();
      oldest.next();
      oldest.remove();
    }
  }

  /** A burst counts once. A habit fades with each burst, and so not while the site is silent. */
  private static Habit merge(Habit old, Habit next) {
    if (next.atMs() - old.atMs() < Timeouts.SESSION_TIMEOUT_MS) {
      return old;
    }
    return new Habit(
        Math.max(next.worstMs(), old.worstMs() * 7 / 8),
        Math.max(Math.min(next.worstMs(), old.worstMs()), old.repeatedMs() * 7 / 8),
        next.atMs());
  }

  /** What to add to each site's timeouts while many sites are behind. */
  long lastingSlackMs(long nowMs) {
    if (nowMs - judgedMs >= Timeouts.HEARTBEAT_INTERVAL_MS) {
      judgedMs = nowMs;
      habits.values().removeIf(habit -> nowMs - habit.atMs() > 4 * Timeouts.PATIENCE_MS);
      long[] lateMs = habits.values().stream().mapToLong(Habit::repeatedMs).sorted().toArray();
      usualMs = lateMs.length > SITES / 2 ? lateMs[(lateMs.length - 1) / 2] : 0;
    }
    return 2 * Math.max(usualMs - Timeouts.HEARTBEAT_INTERVAL_MS, 0);
  }

  /** What to add to each site's timeouts. It is 0 once nothing comes any more. */
  long slackMs(long nowMs) {
    long[] lateMs = new long[SITES];
    int recent = 0;
    for (Arrival arrival : latest.values()) {
      if (nowMs - arrival.atMs() < Timeouts.SESSION_TIMEOUT_MS) {
        lateMs[recent++] = arrival.lateMs();
      }
    }
    Arrays.sort(lateMs, 0, recent);
    return recent > SITES / 2 ? 2 * lateMs[recent - 1 - SITES / 2] : 0;
  }
}

package dev.insitu.lab.rig;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What some sites have done since their last news.
 *
 * @param sampled the saved calls of the {@link KeySample}, as {@link Observations}, by the column
 *     that holds the sampled key
 * @param planted the planted calls that were saved
 */
record SiteNews(
    Map<Count, Long> counts,
    Map<String, Long> payloadBytes,
    Map<Delay, Long> longestMs,
    Map<Integer, List<byte[]>> sampled,
    List<PlantedCall> planted) {

  enum Count {
    READY_SITES,
    EVENTS,
    REFUSED_BATCHES,
    CLAIMS,
    PUSHES,
    /** Statements in snapshots, lookups and other scans. */
    RESTATED,
    REQUESTS
  }

  /** How far the sites are behind. Neither is the coordinators' doing. */
  enum Delay {
    /** How long a task waited for the thread that the sites share. */
    THREAD,
    /** How long calls were overdue because they had yet to be made. */
    FEED
  }

  record PlantedCall(String caller, long ackedAtMs) {}

  static SiteNews none() {
    return new SiteNews(
        new EnumMap<>(Count.class),
        new HashMap<>(),
        new EnumMap<>(Delay.class),
        new HashMap<>(),
        new ArrayList<>());
  }

  void count(Count what, long more) {
    counts.merge(what, more, Long::sum);
  }

  /** Takes two readings of a node's totals. One that has fallen has started anew. */
  void countPayloads(Map<String, Long> earlier, Map<String, Long> later) {
    later.forEach(
        (kind, total) -> {
          long before = earlier.getOrDefault(kind, 0L);
          payloadBytes.merge(kind, total < before ? total : total - before, Long::sum);
        });
  }

  long get(Count what) {
    return counts.getOrDefault(what, 0L);
  }

  void note(Delay what, long delayMs) {
    longestMs.merge(what, delayMs, Math::max);
  }

  long slowestMs() {
    return longestMs.values().stream().reduce(0L, Math::max);
  }

  /** Adds the figures, and not the calls. */
  void add(SiteNews other) {
    other.counts.forEach(this::count);
    countPayloads(Map.of(), other.payloadBytes);
    other.longestMs.forEach(this::note);
  }
}

package dev.insitu.lab.rig;

import dev.insitu.lab.client.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What has gone wrong in a run. The first of each kind is told at once. Safe for concurrent use.
 */
final class Findings {
  enum Kind {
    LATE_MATCH,
    HEALTHY_SITE_NAMED,
    SLOW_PENDING_LIST,
    SLOW_LOAD,
    COLD_STANDBY,
    LIVE_LOCATION_REPLACED,
    GAP,
    CRASH
  }

  private final long startMs;
  private final Consumer<String> out;
  private final Map<Kind, String> first = new LinkedHashMap<>();

  Findings(long startMs, Consumer<String> out) {
    this.startMs = startMs;
    this.out = out;
  }

  /** Tells of something that is no failure. */
  void note(String what) {
    out.accept("# at %d s: %s".formatted(Math.floorDiv(Clock.nowMs() - startMs, 1000), what));
  }

  synchronized void fail(Kind kind, String what) {
    long second = Math.floorDiv(Clock.nowMs() - startMs, 1000);
    if (first.putIfAbsent(kind, "at %d s, %s".formatted(second, what)) == null) {
      note("FAILED: " + what);
    }
  }

  /** The first of each kind, in the order of their coming. */
  synchronized List<String> failures() {
    return List.copyOf(first.values());
  }
}

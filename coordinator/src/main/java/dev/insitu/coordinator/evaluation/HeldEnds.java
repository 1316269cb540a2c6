package dev.insitu.coordinator.evaluation;

import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The ends of the windows that are known to hold an event of an unheard site. */
final class HeldEnds {
  private final long withinMs;

  /** The first and the last end of each stretch. No two of them touch. */
  private final NavigableMap<Long, Long> stretches = new TreeMap<>();

  HeldEnds(long withinMs) {
    this.withinMs = withinMs;
  }

  /** Adds the windows that meet this span of event time. */
  void hold(long firstMs, long lastMs) {
    Map.Entry<Long, Long> before = stretches.floorEntry(firstMs);
    long fromMs = before != null && firstMs <= before.getValue() + 1 ? before.getKey() : firstMs;
    long untilMs = lastMs + withinMs;
    Collection<Long> joined = stretches.subMap(fromMs, true, untilMs, true).values();
    long endMs = joined.stream().reduce(untilMs - 1, Math::max);
    joined.clear();
    stretches.put(fromMs, endMs);
  }

  /** From the first to the last, or null if there is none. */
  @Nullable Span hull() {
    return stretches.isEmpty()
        ? null
        : new Span(stretches.firstKey(), stretches.lastEntry().getValue());
  }

  /** The first end from this one on that is not held. */
  long freeFrom(long endMs) {
    Map.Entry<Long, Long> stretch = stretches.floorEntry(endMs);
    return stretch == null ? endMs : Math.max(endMs, stretch.getValue() + 1);
  }

  /** The last of the free ends that follow this one without a break. */
  long freeUntil(long endMs) {
    Long nextMs = stretches.higherKey(endMs);
    return nextMs == null ? Time.MAX_TIME : nextMs - 1;
  }
}

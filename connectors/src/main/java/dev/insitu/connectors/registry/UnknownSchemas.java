package dev.insitu.connectors.registry;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** For how long the registry has denied each id. A copy of it may not have a new schema yet. */
final class UnknownSchemas {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Far longer than it takes to ask a distant registry for all ids of a fetch. */
  private static final long FORGOTTEN_NANOS = Duration.ofDays(1).toNanos();

  private static final int MOST_IDS = 10 * SchemaRegistry.MOST_ASKED_AHEAD;

  private record Denial(long firstNanos, long lastNanos) {}

  /** The least recently denied comes first. */
  private final Map<Integer, Denial> denials = new LinkedHashMap<>();

  /** Notes one more denial. Returns whether the id has had its time. */
  boolean isLost(int id, long nowNanos) {
    Denial earlier = denials.remove(id);
    long firstNanos =
        earlier == null || nowNanos - earlier.lastNanos() > FORGOTTEN_NANOS
            ? nowNanos
            : earlier.firstNanos();
    if (denials.size() == MOST_IDS) {
      denials.remove(denials.keySet().iterator().next());
    }
    denials.put(id, new Denial(firstNanos, nowNanos));
    return nowNanos - firstNanos >= PATIENCE_NANOS;
  }
}

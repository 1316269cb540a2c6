package dev.insitu.site.lane;

import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells which keys of a lane flood this site. The new events of such a key stay here until they are
 * pulled, and their source is not charged for them.
 *
 * <p>Each key that is pushed much has a leaky bucket, and floods while that holds more than a
 * burst. Only the log fills the buckets, so every member can tell, and a new leader goes on where
 * the last one stopped. No promise depends on the members agreeing.
 */
public final class FloodingKeys {
  /** A burst leaks away in this time. So a key that is pushed 50 times a second does not flood. */
  private static final double LEAK_MS = 40_000;

  /** No bucket is kept for a key that has had less than this share of a burst pushed. */
  private static final int UNCOUNTED_SHARE = 16;

  private final int burst;
  private final boolean enabled;

  /** The instant at which each bucket will be empty. */
  private final Map<String, Double> emptyAtMs = new HashMap<>();

  private long nowMs;

  /** The plans that are only there for comparison promise what they send, and let no key flood. */
  FloodingKeys(FloodLimits limits, Plan plan) {
    this.burst = limits.burst();
    this.enabled = plan == Plan.ADAPTIVE;
  }

  public boolean isEnabled() {
    return enabled;
  }

  public boolean isFlooding(String key) {
    return level(key) > burst;
  }

  /** How many new events of the key the next report may push. If it takes them all, it floods. */
  public int room(String key) {
    return !enabled ? Integer.MAX_VALUE : isFlooding(key) ? 0 : (int) (1.5 * burst - level(key));
  }

  /** Counts an event that was pushed by the first report after it was saved. */
  void onPushed(KeyHistory history) {
    if (enabled && history.sentCount() > burst / UNCOUNTED_SHARE) {
      add(history.key);
    }
  }

  /**
   * A key that floods goes on for as long as its events come, unless no rule wants them for now.
   */
  void onNewEvent(KeyHistory history, Event event, List<RuleState> rules) {
    if (rules.stream()
        .anyMatch(
            state ->
                state.rule.isRelevant(event)
                    && !isFree(history.terms, state.rule, event.time() + 2 * Time.EARLIEST_MS))) {
      add(history.key);
    }
  }

  /** Whether the key's unsent events may weigh anything at this instant. */
  public static boolean isFree(Terms terms, LaneRule rule, long timeMs) {
    return terms.of(rule.id()).unlimitedSince(timeMs) <= timeMs;
  }

  void advanceTo(long laterMs) {
    nowMs = laterMs;
    emptyAtMs.values().removeIf(atMs -> atMs <= nowMs);
  }

  private void add(String key) {
    emptyAtMs.put(key, nowMs + Math.min(2.0 * burst, level(key) + 1) * LEAK_MS / burst);
  }

  private double level(String key) {
    return emptyAtMs.isEmpty()
        ? 0
        : Math.max(0, emptyAtMs.getOrDefault(key, (double) nowMs) - nowMs) * burst / LEAK_MS;
  }
}

package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.work.MemoryBudget;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Frees the events that were gathered for a flooding key, once its verdicts are given and no more
 * come. They would otherwise stay for three windows.
 */
public final class DecidedFloods {
  private static final long IDLE_MS = 60_000;

  private record Seen(int events, long sinceMs) {}

  private final Map<KeyState, Seen> keys = new LinkedHashMap<>(0);

  /** Call it before each evaluation. It notes the key if it is large and a verdict waits for it. */
  public void watch(OpenKey key, MemoryBudget budget, long nowMs) {
    if (key.backlog.hasDelays()) {
      watch(key.state, budget, nowMs);
    }
  }

  /** The same for a key that was copied. Its verdicts may have waited only at its last owner. */
  public void watch(KeyState key, MemoryBudget budget, long nowMs) {
    if (budget.isLarge(key)) {
      keys.put(key, new Seen(key.events().size(), nowMs));
    }
  }

  /** Call it about once a second. Nothing is freed while a site can't be asked again. */
  public void poll(LaneState lane, MemoryBudget budget) {
    long nowMs = lane.context().nowMs();
    keys.keySet().removeIf(state -> !budget.isLarge(state));
    for (Map.Entry<KeyState, Seen> entry : keys.entrySet()) {
      KeyState state = entry.getKey();
      OpenKey open = lane.openKey(state.key);
      if (state.events().size() > entry.getValue().events()
          || open != null && (open.backlog.hasDelays() || open.isInBackground())
          || !lane.context().unheard().isEmpty()) {
        entry.setValue(new Seen(state.events().size(), nowMs));
      } else if (nowMs - entry.getValue().sinceMs() > IDLE_MS) {
        state.evictMost();
      }
    }
  }
}

package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.protocol.catalog.LaneRule;
import java.util.Map;

/**
 * How many keys may owe a rule a verdict that is late, and not because they are costly themselves.
 *
 * @param parked how many of them there was no room for, although they need no lookup. It is 0
 *     unless some parked key is known to concern the rule.
 */
public record OverdueKeys(long all, long parked) {
  public static final OverdueKeys NONE = new OverdueKeys(0, 0);

  public OverdueKeys plus(OverdueKeys other) {
    return new OverdueKeys(all + other.all, parked + other.parked);
  }

  /** Merges those of a lane's rules into the map. */
  static void collect(LaneState lane, Map<String, OverdueKeys> byRule) {
    long nowMs = lane.context().nowMs();
    long[] open = new long[lane.lane().members().size()];
    for (OpenKey key : lane.open().all()) {
      if (key.waiting != null
          && key.isOverdue(nowMs)
          && nowMs - key.waiting.firstMs() > Timeouts.ALERT_DEADLINE_MS
          && !key.backlog.hasDelays()) {
        for (int i = 0; i < open.length; i++) {
          int id = lane.lane().members().get(i).id();
          open[i] += key.awaitsLookup || key.rules.ids().contains(id) ? 1 : 0;
        }
      }
    }
    // A parked key does not tell its rules, so it is laid on one that the sites are behind with.
    boolean anyBehind = !lane.lane().members().stream().allMatch(lane.context()::keepsUp);
    long parked = anyBehind ? 0 : lane.parked().counts().inProgress();
    long forWantOfRoom = Math.max(0, parked - lane.coverage().lookupsForParked());
    for (int i = 0; i < open.length; i++) {
      LaneRule rule = lane.lane().members().get(i);
      if (open[i] + parked > 0 && !rule.isPreparing()) {
        byRule.merge(
            rule.rule().name(),
            new OverdueKeys(open[i] + parked, lane.parked().hasKeysOf(rule) ? forWantOfRoom : 0),
            OverdueKeys::plus);
      }
    }
  }
}

package dev.insitu.coordinator.supervisor;

import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.WorkBudget;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What each rule costs this coordinator, in units of a {@link WorkBudget}: its part of the shards'
 * work, each site that it pulls, and each statement that it causes. A statement that names no rule
 * mostly stays when one is held, so a lane's rules share only a small part of its cost.
 */
final class RuleCosts {
  /** To decode a statement, route it, apply it and weigh its key. */
  private static final long UNITS_PER_STATEMENT = 5_000;

  /** To route and code one site's pull. Its answer is a statement. */
  private static final long UNITS_PER_PULL = 3_000;

  private static final double SHARED_PART = 0.1;

  private final Long2LongOpenHashMap byMember = new Long2LongOpenHashMap();
  private Map<String, Long> workBefore = Map.of();
  private Map<String, Double> costs = Map.of();
  private double uncharged;
  private double total;
  private long traffic;
  private double mostTraffic;

  void charge(Statement statement) {
    int rule =
        statement instanceof Statement.Claim claim
            ? claim.rule()
            : statement instanceof Statement.Limit limit ? limit.rule() : Statement.ALL_RULES;
    byMember.addTo(idOf(statement.lane(), rule), UNITS_PER_STATEMENT);
  }

  void charge(Request.Pull pull) {
    byMember.addTo(idOf(pull.lane(), pull.rule()), UNITS_PER_PULL);
  }

  /** Whether the last round's statements and pulls were more than the trickle after a burst. */
  boolean hasTraffic() {
    return traffic > mostTraffic / 10;
  }

  /** Whether the rule has under a hundredth of all work, that which no rule pays for included. */
  boolean isCheap(String rule) {
    return 100 * costs.getOrDefault(rule, 0.0) < total;
  }

  /** Returns the costs by the names of the rules. Each earlier round counts half as much. */
  Map<String, Double> endRound(List<Lane> lanes, List<ShardStats> shards) {
    Map<String, Long> work = new HashMap<>();
    shards.forEach(it -> it.workByRule().forEach((name, own) -> work.merge(name, own, Long::sum)));
    Map<String, Double> recent = new TreeMap<>();
    for (Lane lane : lanes) {
      double shared = SHARED_PART * byMember.get(idOf(lane.id(), Statement.ALL_RULES));
      for (LaneRule rule : lane.members()) {
        double own = byMember.get(idOf(lane.id(), rule.id())) + shared / lane.members().size();
        recent.merge(rule.rule().name(), own, Double::sum);
      }
    }
    recent.replaceAll(
        (name, own) ->
            own
                + Math.max(0, work.getOrDefault(name, 0L) - workBefore.getOrDefault(name, 0L))
                + costs.getOrDefault(name, 0.0) / 2);
    double ofNoRule =
        lanes.stream().mapToDouble(it -> byMember.get(idOf(it.id(), Statement.ALL_RULES))).sum();
    uncharged = (1 - SHARED_PART) * ofNoRule + uncharged / 2;
    total = uncharged + recent.values().stream().mapToDouble(Double::doubleValue).sum();
    traffic = byMember.values().longStream().sum();
    mostTraffic = Math.max(traffic, 0.9 * mostTraffic);
    byMember.clear();
    workBefore = work;
    costs = recent;
    return recent;
  }

  private static long idOf(int lane, int rule) {
    return (long) lane << Integer.SIZE | Integer.toUnsignedLong(rule);
  }
}

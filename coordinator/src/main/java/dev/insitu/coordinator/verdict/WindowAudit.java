package dev.insitu.coordinator.verdict;

import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.Obligation;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a step on an open key drops no window: each end that was undecided before it is still
 * owed, or has had a verdict, or has expired. It walks all rules of the lane, so it runs only with
 * assertions enabled, as in every test.
 */
final class WindowAudit {
  private static final boolean IS_ON = WindowAudit.class.desiredAssertionStatus();

  private final LaneState lane;
  private final ShardEnvironment environment;

  // By the id of the rule, for the step in hand.
  private final Map<Integer, List<Span>> owedBefore = new HashMap<>();
  private final Map<Integer, Span> decided = new HashMap<>();

  WindowAudit(LaneState lane, ShardEnvironment environment) {
    this.lane = lane;
    this.environment = environment;
  }

  void begin(OpenKey key) {
    if (IS_ON) {
      owedBefore.clear();
      decided.clear();
      for (LaneRule rule : lane.lane().members()) {
        owedBefore.put(rule.id(), owed(key, rule));
      }
    }
  }

  /** The key's weight or an evaluation has said what becomes of these ends. */
  void onVerdict(LaneRule rule, Span ends) {
    if (IS_ON) {
      decided.put(rule.id(), ends.hull(decided.get(rule.id())));
    }
  }

  /** The same for the rules that weighing has not left in doubt. */
  void onWeighed(List<LaneRule> weighed, List<LaneRule> doubted, @Nullable Span ends) {
    if (IS_ON && ends != null) {
      weighed.stream()
          .filter(rule -> !doubted.contains(rule))
          .forEach(rule -> onVerdict(rule, ends));
    }
  }

  void end(OpenKey key) {
    if (IS_ON) {
      lane.lane().members().forEach(rule -> check(key, rule));
    }
  }

  private void check(OpenKey key, LaneRule rule) {
    Span after = decided.get(rule.id());
    for (Span ends : owed(key, rule)) {
      after = ends.hull(after);
    }
    for (Span ends : owedBefore.getOrDefault(rule.id(), List.of())) {
      Span young = ends.within(lane.context().horizonMs(), Time.MAX_TIME - 1);
      Span own = environment.judgedBy(rule, young, lane.context());
      if (!own.isEmpty() && (after == null || !after.contains(own))) {
        throw new AssertionError(
            "%s owed %s, and has kept or decided only %s"
                .formatted(rule.rule().name(), own, after));
      }
    }
  }

  private List<Span> owed(OpenKey key, LaneRule rule) {
    if (lane.openKey(key.state.key) != key) {
      return key.state.parked == null ? List.of() : List.of(key.state.parked.ends());
    }
    List<@Nullable Span> all =
        new ArrayList<>(
            Arrays.asList(
                key.isFreshUnder(rule) ? key.fresh : null,
                key.rechecksUnder(rule) ? key.recheck : null));
    for (Obligation owed : key.obligations) {
      if (owed.rule == rule.id() || owed == key.ofAllRules) {
        all.addAll(Arrays.asList(owed.ends, owed.pending, owed.suspended));
        if (owed.background != null) {
          all.addAll(Arrays.asList(owed.background.ends, owed.background.deferred));
        }
      }
    }
    return all.stream().filter(Objects::nonNull).toList();
  }
}

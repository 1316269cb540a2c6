package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * The rules under which a key has ends open, and for which of them it is part of a backlog. A key
 * joins a rule's backlog while that rule lags, and stays in it until it is decided or on time. So a
 * backlog stays out of the other rules' way, and shows as a lag, also once the sites have caught up
 * or the one that lagged is cut off.
 */
public final class OpenRules {
  private static final long ON_TIME = Time.MAX_TIME;

  /** By the id of the rule, since when its verdict has been held up, or {@link #ON_TIME}. */
  private final Int2LongMap behindSinceMs = new Int2LongArrayMap();

  /** The rules under which the key goes on without the sites that are left out. */
  private final IntSet goingOn = new IntArraySet(0);

  /**
   * Whether one of the key's pending windows has been listed with a probability that makes it a
   * hit. Its alert is due when the sites have caught up, so it does not wait among the backlog.
   */
  public boolean holdsHit;

  OpenRules() {
    behindSinceMs.defaultReturnValue(ON_TIME);
  }

  /** Empty until the key has been weighed, as any rule may have ends open then. */
  public IntSet ids() {
    return behindSinceMs.keySet();
  }

  /** {@link Time#MAX_TIME} unless the key is part of the rule's backlog. */
  long behindSinceMs(int rule) {
    return behindSinceMs.get(rule);
  }

  boolean areAllPostponed(EvaluationContext context) {
    return !ids().isEmpty()
        && ids()
            .intStream()
            .mapToObj(context.lane()::member)
            .allMatch(rule -> rule != null && isPostponed(rule, context));
  }

  /** Whether the key is evaluated under this rule only by a worker that is otherwise idle. */
  boolean isPostponed(LaneRule rule, EvaluationContext context) {
    return !goingOn.contains(rule.id())
        && (rule.isPreparing()
            || behindSinceMs(rule.id()) != ON_TIME && !holdsHit
            || context.lags(rule));
  }

  void setGoingOn(LaneRule rule, boolean goesOn) {
    if (goesOn) {
      goingOn.add(rule.id());
    } else {
      goingOn.remove(rule.id());
    }
  }

  /** Begins an evaluation, at which all rules but these were ruled out by the key's weight. */
  void setInDoubt(List<LaneRule> doubted) {
    for (int id : ids().toIntArray()) {
      if (doubted.stream().noneMatch(rule -> rule.id() == id)) {
        behindSinceMs.remove(id);
      }
    }
    doubted.forEach(this::add);
  }

  void add(LaneRule rule) {
    behindSinceMs.put(rule.id(), behindSinceMs(rule.id()));
  }

  void joinBacklog(LaneRule rule, long sinceMs) {
    behindSinceMs.put(
        rule.id(), Math.min(behindSinceMs(rule.id()), Math.max(sinceMs, rule.fromMs())));
  }

  /** The key's verdict waits for its own cost, which is not the rule's lag. */
  void leaveBacklog(LaneRule rule) {
    behindSinceMs.put(rule.id(), ON_TIME);
  }

  /**
   * Notes what an evaluation has left open.
   *
   * @param proposed whether an alert of the rule is on its way to the log
   * @param context that of the evaluation
   */
  void onDecision(LaneRule rule, Decision decision, boolean proposed, EvaluationContext context) {
    Span waiting = decision.waiting();
    long onTimeFromMs = context.nowMs() - (context.lags(rule) ? 0 : Timeouts.ALERT_DEADLINE_MS);
    if (proposed || !context.hasWatermark()) {
      add(rule);
    } else if (decision.isFinal()) {
      behindSinceMs.remove(rule.id());
    } else if (waiting == null || waiting.firstMs() > onTimeFromMs) {
      leaveBacklog(rule);
    } else {
      behindSinceMs.put(rule.id(), Math.max(behindSinceMs(rule.id()), waiting.firstMs()));
    }
  }
}

package dev.insitu.coordinator.evaluation;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.WorkBudget;
import org.jspecify.annotations.Nullable;

/**
 * Lets a key's newest windows overtake older ones that are slow to fetch, pull or evaluate. That
 * only brings alerts forward: the newest ends stay open, and have their turn after the others too.
 */
public final class NewestWindows {
  /** A site takes a mention for prompt if it bears on no older end. */
  private static final long NEWEST_MS = 4 * Time.GRAIN_MS;

  private NewestWindows() {}

  /** The newest ends, and those whose alerts could stand for them. */
  public static Span ends(LaneRule rule, long nowMs) {
    return Span.from(nowMs - NEWEST_MS - rule.rule().settleMs() - rule.rule().quietMs())
        .within(rule.fromMs(), rule.untilMs() - 1);
  }

  /**
   * Null if these ends are costly too, or if the alert of an older one might stand for their first
   * hit. So the alerts are the same as in time order.
   */
  public static @Nullable Decision decide(KeyEvaluation.Input input, WorkBudget work) {
    Decision decision;
    try {
      decision = KeyEvaluation.decide(input, work);
    } catch (RuntimeException stop) {
      input.key().rule().noteStop(stop);
      return null;
    }
    long firstMs = input.ends().firstMs();
    long quietMs = input.key().rule().rule().quietMs();
    Long nearMs = input.alerted().higher(firstMs - quietMs);
    boolean isApart =
        decision.alerts().isEmpty()
            || decision.alerts().get(0).alert().endMs() >= firstMs + quietMs - 1
            || nearMs != null && nearMs < firstMs + quietMs;
    return isApart ? decision : null;
  }
}

package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.Span;
import org.jspecify.annotations.Nullable;

/**
 * A pull of the events in a span, down to a level. It is urgent if an alert may depend on it now.
 */
public record PullPlan(Span events, int level, boolean urgent) {
  /** The pull that does the work of both. Null stands for no pull. */
  public static @Nullable PullPlan both(@Nullable PullPlan one, @Nullable PullPlan other) {
    return one == null || other == null
        ? (one == null ? other : one)
        : new PullPlan(
            one.events.hull(other.events),
            Math.min(one.level, other.level),
            one.urgent || other.urgent);
  }
}

package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.protocol.clock.Span;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a long stretch of a key's undecided windows a part at a time. An evaluation first reads
 * all events of its stretch, and may stop after a few alerts. So after an outage, the work on a
 * busy key would else grow with the square of the outage's length.
 */
final class BacklogSplitter {
  /** A part adds as many events as its first window has, and at least so many. */
  private static final int LEAST_EVENTS = 64;

  /** A part is split off only if the whole has so many times its events. */
  private static final int LEAST_PARTS = 3;

  private BacklogSplitter() {}

  /**
   * Stops after the first part that raises alerts. If a part has to wait, all the rest is evaluated
   * with it, so that it holds up no later window and one pull can serve them all.
   */
  static Decision decide(
      KeyEvaluation.Input whole, Function<KeyEvaluation.Input, Decision> evaluate) {
    Span rest = whole.ends();
    Span pending = null;
    for (Span part; (part = firstPart(whole, rest)) != null; ) {
      Decision decision = evaluate.apply(whole.withEnds(part)).afterPending(pending);
      Span later = new Span(part.lastMs() + 1, rest.lastMs());
      if (!decision.alerts().isEmpty()) {
        return decision.cutShortBefore(later);
      } else if (decision.waiting() != null || decision.suspended() != null) {
        break;
      }
      pending = decision.pending() == null ? null : later.hull(decision.pending());
      rest = later;
    }
    return evaluate.apply(whole.withEnds(rest)).afterPending(pending);
  }

  /** Null if the ends are to be evaluated together. */
  private static @Nullable Span firstPart(KeyEvaluation.Input input, Span ends) {
    List<PushedEvent> events = input.key().events();
    int first = PushedEvent.indexOf(events, ends.firstMs());
    long withinMs = input.key().rule().withinMs();
    int last =
        first
            + Math.max(
                LEAST_EVENTS, first - PushedEvent.indexOf(events, ends.firstMs() - withinMs));
    if (last >= events.size()) {
      return null;
    }
    Span part = new Span(ends.firstMs(), events.get(last).timeMs());
    return LEAST_PARTS * count(events, part.events(withinMs))
            <= count(events, ends.events(withinMs))
        ? part
        : null;
  }

  private static long count(List<PushedEvent> events, Span span) {
    return PushedEvent.between(events, span.firstMs(), span.lastMs()).size();
  }
}

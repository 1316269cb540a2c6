package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.Time;
import java.util.function.Function;

/**
 * Evaluates apart the windows that reach back to events which some site has let expire. That site
 * is unheard for them, as it was during its outage. It will never have more to say, so nothing
 * waits for it, and a gap record stands for the matches that needed it.
 */
final class ExpiredEventsSplitter {
  private ExpiredEventsSplitter() {}

  static Decision decide(
      KeyEvaluation.Input input, Function<KeyEvaluation.Input, Decision> evaluate) {
    KeySnapshot key = input.key();
    EvaluationContext context = key.context();
    Span ends = input.ends();
    long untilMs = Time.MAX_TIME;
    for (long lackingUntilMs : context.lackingUntilMs(key.rule()).values()) {
      untilMs = lackingUntilMs > ends.firstMs() ? Math.min(untilMs, lackingUntilMs) : untilMs;
    }
    if (untilMs == Time.MAX_TIME || key.rule().isPreparing()) {
      return evaluate.apply(input);
    }
    KeySnapshot without =
        new KeySnapshot(
            key.key(),
            key.rule(),
            context.forWindow(key.rule(), ends.firstMs()),
            key.events(),
            key.ceilings());
    Decision first = evaluate.apply(input.with(without, ends.within(ends.firstMs(), untilMs - 1)));
    Span pending = context.unheard().isEmpty() ? null : first.pending();
    Span later = new Span(untilMs, ends.lastMs());
    if (later.isEmpty()) {
      return first.leaving(first.waiting(), pending);
    } else if (!first.alerts().isEmpty()) {
      return first.leaving(first.waiting(), pending).cutShortBefore(later);
    } else if (first.waiting() != null) {
      return first.leaving(later.hull(first.waiting()), pending);
    }
    Decision rest = decide(input.with(key, later), evaluate);
    return rest.leaving(rest.waiting(), Span.hull(pending, rest.pending()));
  }
}

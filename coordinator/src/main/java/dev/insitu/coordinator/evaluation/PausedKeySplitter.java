package dev.insitu.coordinator.evaluation;

import dev.insitu.protocol.clock.Span;
import dev.insitu.rules.WorkBudget;
import java.util.stream.Stream;

/**
 * Evaluates apart the windows of a paused key that reach back to the events which it has dropped.
 * No flood is pulled for those, so they may stay open until they expire. Like any pending window,
 * they hold up no later one.
 */
public final class PausedKeySplitter {
  private PausedKeySplitter() {}

  /**
   * Decides what can be decided.
   *
   * @param resumedMs the first end that is evaluated as if the key were not paused
   */
  public static Decision decide(KeyEvaluation.Input input, long resumedMs, WorkBudget work) {
    Span ends = input.ends();
    if (resumedMs <= ends.firstMs()) {
      return KeyEvaluation.decide(input, work);
    }
    Span paused = ends.within(ends.firstMs(), resumedMs - 1);
    Span later = new Span(resumedMs, ends.lastMs());
    Decision first = KeyEvaluation.decide(input.withEnds(paused), work).sparingUnlimited();
    if (later.isEmpty()) {
      return first;
    } else if (!first.alerts().isEmpty()) {
      return first.cutShortBefore(later);
    } else if (first.waiting() != null && first.pull() == null) {
      // A hit is about to be raised, and its alert may stand for later ones.
      return first.leaving(later.hull(first.waiting()), first.pending());
    }
    return both(first, KeyEvaluation.decide(input.withEnds(later), work));
  }

  /**
   * A key has one pull at a time for each rule, and an urgent one for the later ends goes first.
   */
  private static Decision both(Decision paused, Decision later) {
    PullPlan pull = later.pull();
    return new Decision(
        later.alerts(),
        Span.hull(paused.waiting(), later.waiting()),
        Span.hull(paused.pending(), later.pending()),
        Span.hull(paused.suspended(), later.suspended()),
        paused.due() == null ? later.due() : paused.due().and(later.due()),
        paused.pull() == null || pull != null && pull.urgent() ? pull : paused.pull(),
        Stream.concat(paused.exhibits().stream(), later.exhibits().stream()).toList(),
        paused.needsBeat() || later.needsBeat(),
        later.cutShort(),
        later.quietUntilMs());
  }
}

package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Threshold;
import java.util.function.Function;

/**
 * Spares a pattern that ends in an absence most of its pulls. Usually its other steps are rare and
 * have been pushed, so unseen events can only undo a match. A window then needs no pull before its
 * end, and none at all if the known events have undone it.
 */
public final class AbsenceScreen {
  /** A window is pulled at its end, but at least so long before it falls due. */
  private static final long PULLED_AHEAD_MS = 3 * Timeouts.ALERT_DEADLINE_MS;

  private AbsenceScreen() {}

  /** Has only those ends evaluated that need it now. */
  public static Decision decide(
      KeyEvaluation.Input input,
      WorkBudget work,
      Function<KeyEvaluation.Input, Decision> evaluate) {
    LaneRule member = input.key().rule();
    EvaluationContext context = input.key().context();
    Span ends = input.ends();
    Windows envelope = Windows.of(input.key(), ends, work);
    // A match that the known events lack needs an unseen one to take a step.
    double needed = Threshold.of(member.rule()).lenient() - envelope.unseenSteps(ends);
    if (needed <= 0
        || !input.key().marks().isEmpty()
        || envelope.known().stream().anyMatch(event -> event.savedBeat() == PushedEvent.NEVER)) {
      return evaluate.apply(input);
    }
    WholeWindows known = new WholeWindows(member, envelope.known(), context.beatMs(), work);
    QuietEnds quiet = new QuietEnds(input);
    long aheadMs = Math.max(0, PULLED_AHEAD_MS - member.rule().settleMs());
    long ripeMs = context.asOfMs() + aheadMs;
    Span open = null;
    for (WholeWindows.Window window =
            known.first(ends.within(quiet.freeFrom(ends.firstMs()), ripeMs));
        window != null;
        window = known.first(ends.within(quiet.freeFrom(window.endMs() + 1), ripeMs))) {
      if (open != null || known.probability(window) >= needed) {
        open = new Span(window.endMs(), window.endMs()).hull(open);
      }
    }
    Decision decision =
        open == null
            ? Decision.clear(quiet.freeFrom(context.nowMs()))
            : evaluate.apply(input.withEnds(open));
    WholeWindows.Window next = known.first(ends.within(ripeMs + 1, Time.MAX_TIME));
    return next == null
        ? decision
        : decision.with(
            new Decision.Due(
                new Span(next.endMs(), ends.lastMs()),
                -Math.floorDiv(aheadMs - next.endMs(), context.beatMs())));
  }
}

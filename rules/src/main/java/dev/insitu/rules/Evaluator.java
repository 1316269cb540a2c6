package dev.insitu.rules;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.rules.judge.JudgedEvaluator;
import dev.insitu.rules.probability.CompoundEvaluator;
import dev.insitu.rules.probability.HavingEvaluator;
import dev.insitu.rules.probability.patterns.PatternEvaluator;
import dev.insitu.rules.probability.patterns.SequenceEvaluator;
import java.util.BitSet;
import java.util.List;

/**
 * The exact probability of a rule. Callers choose the events: relevant ones of one key, in time
 * order. Their span is not checked against the rule's WITHIN. Safe for concurrent use.
 *
 * <p>More events never lower it. So for a rule that {@linkplain Rule#settles settles} it is only
 * that of the envelope, and a {@link Judge} gives the rule's own.
 */
public interface Evaluator {
  static Evaluator of(Rule rule) {
    if (rule.body() instanceof Rule.Having having) {
      return new HavingEvaluator(rule, having);
    } else if (rule.body() instanceof Rule.Compound compound) {
      return new CompoundEvaluator(rule, compound);
    } else if (rule.body() instanceof Rule.Sequence sequence) {
      return new SequenceEvaluator(rule, sequence);
    } else if (rule.body() instanceof Rule.Judged judged) {
      return new JudgedEvaluator(rule, judged);
    }
    return new PatternEvaluator(rule, (Rule.Pattern) rule.body());
  }

  /** Whether the event is at a covered site, has a key, and may satisfy the WHERE or a step. */
  boolean isRelevant(Event event);

  /** The relevant ones among these rows, which must all have a key. */
  default long relevant(EventBlock block, long rows) {
    long relevant = 0;
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      relevant |= isRelevant(block.event(row)) ? 1L << row : 0;
    }
    return relevant;
  }

  /** The declared columns that evaluation reads. The key is among them only if it is tested. */
  BitSet columns();

  /**
   * The total weight of the possible worlds in which the rule holds on these events. No events make
   * no window, and give 0.
   */
  double probability(List<Event> events, WorkBudget work);

  /** Whether {@link #probability} reaches the threshold; often decided by cheaper bounds. */
  boolean isHit(List<Event> events, WorkBudget work);
}

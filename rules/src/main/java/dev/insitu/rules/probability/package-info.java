/**
 * Exact probabilities over all possible worlds, without listing the worlds.
 *
 * <p>{@link Odds} is the chance that one event passes a predicate. A {@link Measure} adds events up
 * into a {@link Tally}, whose bounds decide most windows. {@link HavingEvaluator} falls back on
 * {@link JointTotals} for the rest, and {@link PatternEvaluator} needs only one pass.
 */
package dev.insitu.rules.probability;

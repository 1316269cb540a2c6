/**
 * Exact probabilities over all possible worlds, without listing the worlds.
 *
 * <p>{@link Odds} is the chance that one event passes a predicate. A {@link Measure} adds events up
 * into a {@link Tally}, whose bounds decide most windows. {@link HavingEvaluator} falls back on a
 * joint {@link Distribution} for the rest, and {@link PatternEvaluator} needs only one pass.
 * Windows that are sublists of one {@link EventSeries} share their work by {@link
 * SlidingAggregation}.
 *
 * <p>{@link CompoundEvaluator} and {@link SequenceEvaluator} take the general forms of the two
 * bodies, and {@link ImpliedRules} reduces those to simple ones for their filters.
 *
 * <p>A window that is too large to hold comes as a {@link dev.insitu.rules.PagedList}. It is folded
 * in passes: aggregates by {@link PagedTotals}, and patterns by {@link StepChances#fold}.
 */
package dev.insitu.rules.probability;

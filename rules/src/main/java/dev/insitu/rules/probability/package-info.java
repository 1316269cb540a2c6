/**
 * Exact probabilities over all possible worlds, without listing the worlds.
 *
 * <p>{@code predicates} gives the chance that one event passes a test, and {@code totals} adds
 * events up. {@link HavingEvaluator} decides most windows by the bounds of those totals, and the
 * rest by their joint distribution. {@link CompoundEvaluator} takes the general form of HAVING, and
 * {@code patterns} has the other kind of body. {@link ImpliedRules} reduces both to simple ones for
 * their filters.
 *
 * <p>A window that is too large to hold comes as a {@link dev.insitu.rules.PagedList}, and is
 * folded in passes.
 */
package dev.insitu.rules.probability;

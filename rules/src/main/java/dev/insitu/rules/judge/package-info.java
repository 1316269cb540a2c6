/**
 * Exact verdicts on whole windows, for the rules that more events may make false.
 *
 * <p>{@link TotalsJudge} slides certain totals from window to window, and carries the others
 * through a {@link TotalsTable}. {@link StepsJudge} carries sets of partial matches through a
 * {@link StepGraph}. {@link JudgedEvaluator} is what filters and the search for candidates see of
 * such a rule.
 */
package dev.insitu.rules.judge;

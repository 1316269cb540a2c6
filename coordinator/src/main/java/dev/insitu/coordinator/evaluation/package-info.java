/**
 * Evaluates one key under one rule. A {@link KeyEvaluation} reads only immutable inputs and returns
 * a {@link Decision}, so it can run on any thread, be stopped by its budget, and be run again. If
 * events are missing, the {@link PullPlanner} says what to ask for.
 *
 * <p>Under SETTLE, sites, ceilings and pulls know only a rule's envelope. {@link SettledEvaluation}
 * has the windows that it leaves in doubt pulled whole, and {@link WholeWindows} judges each on the
 * events that were saved by its beat. So every owner comes to the same verdict, whenever it looks.
 */
package dev.insitu.coordinator.evaluation;

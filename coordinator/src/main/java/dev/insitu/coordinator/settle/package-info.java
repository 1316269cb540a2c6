/**
 * The verdicts of rules with SETTLE, which a late event can undo.
 *
 * <p>Sites, ceilings and pulls know only a rule's envelope. {@link SettledEvaluation} has the
 * windows that it leaves in doubt pulled whole, and {@link WholeWindows} judges each on the events
 * that were saved by its beat. So every owner comes to the same verdict, whenever it looks. Until
 * that beat a key waits among the {@link DueWindows}.
 */
package dev.insitu.coordinator.settle;

/**
 * The coordinators' replicated state: the alerts, the rules, and how far each site is settled.
 *
 * <ul>
 *   <li>Writing: evaluators hand commands to the {@link AlertProposer}, which shares the replicated
 *       log fairly among rules. One thread applies the committed entries to the {@link
 *       AlertLogStateMachine}. It passes each command to the {@link StateHandler} of its kind,
 *       which lies in the package of that state. Every other thread may read it.
 *   <li>Storage: all state is in a {@link KeyValueStore}. {@code RecordLog} holds the records and
 *       their indexes, {@code AlertedEndsIndex} what prevents duplicates, {@code UnrevisedAlerts}
 *       what may need a revision, {@code SentLog} which windows must wait for a site, and each
 *       {@link StateMap} a small piece of state that is also kept on the heap.
 *   <li>Reading: a {@code RecordSearch} fills an {@code AlertPage} for an {@code AlertFilter}.
 * </ul>
 */
package dev.insitu.coordinator.log;

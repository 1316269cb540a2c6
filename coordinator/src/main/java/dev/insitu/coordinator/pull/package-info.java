/**
 * Asks sites for the events or lower ceilings that a verdict needs, and waits for the answers.
 * Start at {@link PullRound}.
 */
package dev.insitu.coordinator.pull;

/**
 * Asks sites for the events or lower ceilings that a verdict needs. Start at {@link PullPlanner}.
 */
package dev.insitu.coordinator.pull;

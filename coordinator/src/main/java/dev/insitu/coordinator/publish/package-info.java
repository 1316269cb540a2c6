/**
 * Takes alerts and sent events to the alert log. Start at {@link AlertProposer}, which shares the
 * log fairly among rules.
 */
package dev.insitu.coordinator.publish;

/**
 * Where an alert is decided. A {@link LaneEvaluator} takes the open keys in turn, and a {@link
 * RuleEvaluator} acts on each evaluation: it alerts, pulls or waits. {@link PendingLister} lists
 * what waits for a site, and {@link Revisions} revises an alert when that site returns.
 */
package dev.insitu.coordinator.verdict;

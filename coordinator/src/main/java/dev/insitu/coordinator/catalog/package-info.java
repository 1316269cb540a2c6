/**
 * The cluster's streams and rules ({@link Rulebook}), and the life of a rule's version ({@link
 * RuleSupervisor}).
 */
package dev.insitu.coordinator.catalog;

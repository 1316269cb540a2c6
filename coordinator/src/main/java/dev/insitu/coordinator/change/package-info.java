/** Decides each client's change in the log's order: at most once, and never over a later one. */
package dev.insitu.coordinator.change;

/**
 * Takes the sites' reports in order ({@link ReportReceiver}), and decides which sites a verdict
 * waits for ({@link Frontiers}).
 */
package dev.insitu.coordinator.intake;

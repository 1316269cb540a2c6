/**
 * A coordinator's core, with no sockets, files, threads or clocks. Start at {@link
 * dev.insitu.coordinator.Coordinator}. A report passes through the packages in this order: {@code
 * ingress}, {@code shard} with its {@code state}, {@code evaluation}, and {@code alertlog}. Beside
 * that path, {@code liveness} decides who does what, and {@code query} serves clients' questions
 * about keys.
 */
package dev.insitu.coordinator;

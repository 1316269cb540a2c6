/**
 * A coordinator's core, with no sockets, files, threads or clocks. Start at {@link
 * dev.insitu.coordinator.Coordinator}. A report passes through the packages in this order: {@code
 * gateway}, {@code ingress}, {@code shard} with its {@code state}, {@code evaluation}, {@code
 * pull}, {@code log} and {@code alerts}. Beside that path, {@code liveness} decides who does what,
 * {@code recovery} fills a new owner's shards, and {@code pending} and {@code query} answer
 * clients.
 */
package dev.insitu.coordinator;

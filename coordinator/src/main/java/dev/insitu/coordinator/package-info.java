/**
 * The engine, with no sockets, files, threads or clocks. Start at {@link Coordinator}.
 *
 * <p>A report passes through {@code gateway}, {@code intake}, {@code dispatch} and {@code shard}.
 * There {@code lane} applies it to a key's {@code state}, {@code verdict} decides by an {@code
 * evaluation} or starts a {@code pull}, and {@code publish} proposes the alert.
 *
 * <p>Beside that path, {@code liveness} decides who does what, {@code feed} and {@code copy} keep a
 * standby warm, {@code recovery} fills cold shards from the sites, {@code supervisor} watches rules
 * and load, and {@code query} answers clients.
 */
package dev.insitu.coordinator;

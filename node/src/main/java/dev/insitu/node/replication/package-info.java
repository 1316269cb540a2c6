/**
 * The {@link ReplicatedLog} that makes a site's events and the coordinators' alerts durable.
 *
 * <p>Consensus is Apache Ratis's. {@link RatisLog} keeps a {@link Member} running, which puts a
 * Ratis server together with our {@code disk}, {@code election} and {@code peers}. An entry goes in
 * by {@link Appends}, and comes out by the {@link ReplicaFeed}. A coordinator without a vote has a
 * {@code mirror} instead.
 */
package dev.insitu.node.replication;

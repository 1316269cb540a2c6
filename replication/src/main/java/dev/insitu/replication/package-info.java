/**
 * The {@link ReplicatedLog} that makes a site's events and the coordinators' alerts durable.
 *
 * <p>Consensus is SOFAJRaft's, and only the package {@code jraft} knows it. {@link RaftLog} keeps a
 * {@link Member} running, which puts a Raft node together with our {@code disk}, {@code election}
 * and {@code peers}. An entry goes in by {@link Appends}, and comes out by the {@link ApplyQueue}.
 * A coordinator without a vote has a {@code mirror} instead. Snapshots move by {@code transfer}.
 */
package dev.insitu.replication;

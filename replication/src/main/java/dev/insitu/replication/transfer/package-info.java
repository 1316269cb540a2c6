/**
 * Moves a snapshot's files from one node to another. A {@link SnapshotFetch} asks for them piece by
 * piece, and keeps what it has got through any interruption. It knows nothing of Raft.
 */
package dev.insitu.replication.transfer;

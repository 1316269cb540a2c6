/**
 * When a member may vote, and when it should stand. The {@link VoteGate} allows for a disk that has
 * forgotten. The {@link ElectionMonitor} notices a silent leader, and calls an election if the
 * {@link Succession} picks this member. Who wins is left to the Raft library.
 */
package dev.insitu.replication.election;

/**
 * Raft's messages between members, over gRPC and mutual TLS. They leave by {@link Peers} and a
 * leader's {@link FollowerSender}s, and come in past the {@link Gatekeeper}.
 */
package dev.insitu.node.replication.peers;

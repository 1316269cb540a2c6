/**
 * Calls between the members of a group, over Netty with mutual TLS. Start at {@link Peers}. A call
 * and its answer are plain bytes, so nothing here depends on the Raft library.
 */
package dev.insitu.replication.peers;

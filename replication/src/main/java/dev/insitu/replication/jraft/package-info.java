/**
 * The only code that knows the Raft library, SOFAJRaft. It uses the library's public interfaces
 * alone. {@link RaftNode} runs one node, and plugs in our network ({@link OutgoingCalls} and {@link
 * IncomingCalls}), our files ({@link StorageAdapter}) and the replica ({@link StateMachineBridge}).
 */
package dev.insitu.replication.jraft;

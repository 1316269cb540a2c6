/**
 * What sites have said about keys. A {@link dev.insitu.coordinator.state.KeyStateStore} holds one
 * lane's keys in one shard. A key is a {@link dev.insitu.coordinator.state.KeyState} while it is
 * worked on, and some bytes in a {@link dev.insitu.coordinator.state.PackedPart} otherwise.
 */
package dev.insitu.coordinator.state;

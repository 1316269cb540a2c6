/**
 * One shard of the keys. A {@link dev.insitu.coordinator.shard.Shard} is an actor: its inputs queue
 * in a mailbox, one worker at a time takes a short turn at it, and its outputs are data. While this
 * coordinator owns the shard, a {@link dev.insitu.coordinator.shard.ShardProcessor} applies the
 * statements, and a {@link dev.insitu.coordinator.shard.LaneEvaluator} for each lane evaluates the
 * keys that they touch. While it stands by, a {@link dev.insitu.coordinator.shard.ShardReplica}
 * collects the owner's checkpoints.
 */
package dev.insitu.coordinator.shard;

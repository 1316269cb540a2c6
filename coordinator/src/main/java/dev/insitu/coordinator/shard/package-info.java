/**
 * One shard of the keys. A {@link dev.insitu.coordinator.shard.Shard} is an actor: its inputs queue
 * in a mailbox, one worker at a time takes a short turn at it, and its outputs are data. While this
 * coordinator owns the shard, a {@link dev.insitu.coordinator.shard.ShardProcessor} applies the
 * statements, and a {@link dev.insitu.coordinator.shard.LaneEvaluator} for each lane evaluates the
 * keys that they touch. After a takeover, its {@link dev.insitu.coordinator.shard.KeyCoverage}
 * holds a key back until the sites have restated it.
 *
 * <p>What is undecided stands in one table, {@link dev.insitu.coordinator.shard.Obligations}, and a
 * {@link dev.insitu.coordinator.shard.Scheduler} gives each class of work its share of the turns.
 */
package dev.insitu.coordinator.shard;

/**
 * How an owner keeps standbys ready to take its shards over. Once a second the {@link
 * dev.insitu.coordinator.standby.CheckpointSender} collects each shard's changes and sends them
 * with the beat up to which all is decided. A standby's {@link
 * dev.insitu.coordinator.standby.CheckpointReceiver} passes them to its own copy of the shard.
 */
package dev.insitu.coordinator.standby;

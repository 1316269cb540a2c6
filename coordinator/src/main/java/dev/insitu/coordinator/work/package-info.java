/**
 * What every part of a shard works with: its {@link ShardEnvironment}, its inputs and outputs, the
 * {@link Scheduler} that gives each class of work its share of the turns, and the {@link
 * MemoryBudget}.
 */
package dev.insitu.coordinator.work;

/**
 * Copies shards from their active owners to the standby team, without a word to any site. Start at
 * {@link ShardTaker}.
 */
package dev.insitu.coordinator.copy;

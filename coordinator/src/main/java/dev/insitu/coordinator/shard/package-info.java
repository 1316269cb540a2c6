/**
 * One shard of the keys. A {@link Shard} is an actor: its inputs queue in a mailbox, one worker at
 * a time takes a short turn at it, and its outputs are data. While this coordinator holds the
 * shard, a {@link ShardProcessor} shares those turns among its lanes, scans and clients' questions.
 */
package dev.insitu.coordinator.shard;

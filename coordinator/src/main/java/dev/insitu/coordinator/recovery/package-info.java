/**
 * Fills a shard from the sites after a takeover or an outage. Start at {@link RecoveryScheduler}.
 */
package dev.insitu.coordinator.recovery;

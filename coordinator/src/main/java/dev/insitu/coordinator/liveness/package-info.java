/**
 * Who is alive, and so who does what. {@link dev.insitu.coordinator.liveness.LivenessTracker} runs
 * on a thread of its own, does nothing whose cost depends on traffic, and publishes a {@link
 * dev.insitu.coordinator.liveness.ClusterView} that every other part follows.
 *
 * <p>This is failure detection, not consensus. If two coordinators own a shard for a moment, that
 * costs bytes, and the alert log refuses their duplicates.
 */
package dev.insitu.coordinator.liveness;

/** Who takes part in a cluster ({@link Topology}), and how keys are shared out ({@link Shards}). */
package dev.insitu.protocol.cluster;

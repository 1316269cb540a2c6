/**
 * Cluster time ({@link ClusterClock}), and the spans of it that all nodes agree on ({@link Time}).
 */
package dev.insitu.protocol.clock;

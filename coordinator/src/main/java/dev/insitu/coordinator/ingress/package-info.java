/**
 * Takes the sites' reports in order ({@link ReportReceiver}), and hands their statements to the
 * shards ({@link ShardDispatcher}).
 */
package dev.insitu.coordinator.ingress;

/**
 * The way between sites and shards. A {@link dev.insitu.coordinator.ingress.SiteGateway} keeps the
 * subscriptions to some sites, and deals their reports out to the shards' owners. At each owner a
 * {@link dev.insitu.coordinator.ingress.ReportReceiver} takes them in order and recovers what it
 * has missed, and a {@link dev.insitu.coordinator.ingress.ShardDispatcher} hands them to the
 * shards.
 */
package dev.insitu.coordinator.ingress;

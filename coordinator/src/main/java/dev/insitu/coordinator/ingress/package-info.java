/**
 * The way between sites and shards. A {@link dev.insitu.coordinator.ingress.SiteGateway} keeps the
 * subscriptions to some sites, and deals their reports out to the shards' owners. At each owner a
 * {@link dev.insitu.coordinator.ingress.ReportReceiver} takes them in order, and a {@link
 * dev.insitu.coordinator.ingress.ShardDispatcher} hands them to the shards. The {@link
 * dev.insitu.coordinator.ingress.RecoveryScheduler} asks the sites for all that came before, from
 * where the last owner's {@link dev.insitu.coordinator.ingress.Checkpointer} left off.
 */
package dev.insitu.coordinator.ingress;

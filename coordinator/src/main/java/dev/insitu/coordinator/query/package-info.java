/**
 * Clients' questions about keys. Any coordinator takes one, its {@link
 * dev.insitu.coordinator.query.QueryClient} puts it to the owners of the shards that it concerns,
 * and their {@link dev.insitu.coordinator.query.QueryServer}s pass it to those shards.
 */
package dev.insitu.coordinator.query;

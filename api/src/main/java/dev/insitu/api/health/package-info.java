/**
 * What operators are told about nodes. {@link NodeHealth} is one node's view of itself, which
 * {@code /ready} and its log show. {@link HealthCollector} gathers those views for {@code insitu
 * status}. Nothing here decides a failover.
 */
package dev.insitu.api.health;

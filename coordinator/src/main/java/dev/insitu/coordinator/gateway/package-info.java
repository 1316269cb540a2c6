/**
 * The links to the sites: one subscription to each for the whole team. Start at {@link
 * SiteGateway}.
 */
package dev.insitu.coordinator.gateway;

/**
 * What the alert log knows of the sites: which there are, and how far each has been heard. Start at
 * {@link SiteHandler}.
 */
package dev.insitu.coordinator.sites;

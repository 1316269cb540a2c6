/** How the standby team gets the sites' reports. Start at {@link StandbyFeed}. */
package dev.insitu.coordinator.feed;

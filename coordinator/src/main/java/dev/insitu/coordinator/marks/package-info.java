/**
 * Remembers which events a site has sent, so that their windows wait while it is cut off. Start at
 * {@link EventMarker}.
 */
package dev.insitu.coordinator.marks;

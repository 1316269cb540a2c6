/** Revises an alert when a site that it left out returns. Start at {@link Revisions}. */
package dev.insitu.coordinator.revision;

/** Who did what, and the tokens that were added or revoked, as the alert log keeps them. */
package dev.insitu.coordinator.audit;

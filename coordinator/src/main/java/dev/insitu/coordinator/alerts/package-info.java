/** The records that clients read ({@link RecordLog}), with their indexes and retention. */
package dev.insitu.coordinator.alerts;

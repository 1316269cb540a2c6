/**
 * Decides each client's change in the log's order: at most once, and never over a later one ({@link
 * ChangeHandler}). The {@link AuditTrail} is written with it.
 */
package dev.insitu.alertlog.change;

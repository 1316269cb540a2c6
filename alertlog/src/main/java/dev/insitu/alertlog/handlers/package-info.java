/**
 * Applies the commands that touch several kinds of state. Start at {@link AlertHandler}, which
 * accepts each match once.
 */
package dev.insitu.alertlog.handlers;

/**
 * The alert log on a running coordinator. {@link AlertLogService} joins the state machine to the
 * replicated log on a thread of its own, and {@link AlertReader} serves clients on others.
 */
package dev.insitu.server.alertlog;

/**
 * What every node has around its core. The {@link NodeRuntime} owns the links, the log and the HTTP
 * server, and calls its {@link Role} on the one {@link CoreThread}, which the {@link
 * EventLoopWatchdog} watches.
 */
package dev.insitu.server.runtime;

/**
 * Works off the events that a new or lagging rule has yet to check. Start at {@link CatchUpReport}.
 */
package dev.insitu.site.catchup;

/** The saved events, by number. Start at {@link EventStore}. */
package dev.insitu.site.store;

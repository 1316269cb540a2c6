/** The local filter, which decides what to say about new events. Start at {@link LaneFilter}. */
package dev.insitu.site.filter;

/** Finds saved events by key. Start at {@link Indexer}. */
package dev.insitu.site.index;

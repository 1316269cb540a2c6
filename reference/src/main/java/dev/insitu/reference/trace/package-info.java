/** Reads a file of events. Start at {@link Trace}. */
package dev.insitu.reference.trace;

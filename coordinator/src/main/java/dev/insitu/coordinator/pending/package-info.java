/** The list of windows that wait for a verdict. */
package dev.insitu.coordinator.pending;

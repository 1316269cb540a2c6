/** Records the spans in which matches grew too old to evaluate. Start at {@link GapTracker}. */
package dev.insitu.coordinator.gaps;

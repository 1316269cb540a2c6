/**
 * Watches over rules and load. The {@link RuleSupervisor} activates a version, the {@link Governor}
 * makes an overload's narrowest cause give way, and the {@link GapTracker} records the spans in
 * which matches grew too old.
 */
package dev.insitu.coordinator.supervisor;

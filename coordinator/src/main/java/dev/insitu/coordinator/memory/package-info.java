/** Keeps what a coordinator knows of keys within its heap. Start at {@link MemoryBudget}. */
package dev.insitu.coordinator.memory;

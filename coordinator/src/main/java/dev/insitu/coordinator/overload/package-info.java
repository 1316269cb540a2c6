/** Notices overload, and makes its narrowest cause give way. Start at {@link OverloadDetector}. */
package dev.insitu.coordinator.overload;

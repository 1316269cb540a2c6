/**
 * What people do with alerts: {@code cases}, and {@code backup} with its restores. {@link Casework}
 * adds their handlers to the alert log.
 */
package dev.insitu.casework;

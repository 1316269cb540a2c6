/**
 * Keeps in the alert log what the sites have sent, so that those windows wait while a site is cut
 * off. An event goes from the {@link SentRecorder} through the {@link Outbox} into the {@link
 * SentLog}. While its site is unheard, {@link UnheardEvents} finds it again by the {@link
 * SentIndex}.
 */
package dev.insitu.coordinator.sent;

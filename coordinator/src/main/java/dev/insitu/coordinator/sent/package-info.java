/**
 * Reads back what an unheard site had sent, so that those windows wait for it. Start at {@link
 * UnheardEvents}.
 */
package dev.insitu.coordinator.sent;

package dev.insitu.transport;

/**
 * What an {@link OrderedTransport} must know of the node at its other end.
 *
 * @param distant whether it is at another site or location
 * @param outbox is charged with the bytes that the kernel has yet to take
 */
public record RemoteEnd(String name, boolean distant, LinkCounters counters, Outbox outbox) {}

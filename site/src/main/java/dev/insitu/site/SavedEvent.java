package dev.insitu.site;

import dev.insitu.rules.Event;

/** An event with the number and the cluster time that its site gave it. */
public record SavedEvent(long seq, long savedAtMs, Event event) {}

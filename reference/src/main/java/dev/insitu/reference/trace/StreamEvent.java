package dev.insitu.reference.trace;

import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;

/** An event with the stream that it belongs to, as that was declared. */
public record StreamEvent(Schema stream, Event event) {}

package dev.insitu.analysis.investigation;

/**
 * Asks for the last events of a key before a cursor. Both bounds are inclusive.
 *
 * @param column what a rule is partitioned by, as {@code PartitionKey} describes it
 */
public record EventSearch(
    String stream,
    String column,
    String key,
    long sinceMs,
    long untilMs,
    EventCursor before,
    int limit) {}

package dev.insitu.alertlog.records;

import java.util.List;

/**
 * The records that a search found, newest first.
 *
 * @param hasMore whether a record before the last of them matches too
 */
public record OlderPage(List<AlertPage.Item> items, boolean hasMore) {}

/**
 * The records that clients read ({@link RecordLog}), with their indexes. A {@link RecordSearch}
 * fills an {@link AlertPage} for an {@link AlertFilter}, and the {@link AlertedEndsIndex} prevents
 * duplicates.
 */
package dev.insitu.alertlog.records;

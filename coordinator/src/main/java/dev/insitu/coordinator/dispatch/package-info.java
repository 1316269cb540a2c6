/**
 * How far each site has been read ({@link SiteStream}), and the {@link ShardDispatcher}, which
 * hands the shards their statements as far as there is room.
 */
package dev.insitu.coordinator.dispatch;

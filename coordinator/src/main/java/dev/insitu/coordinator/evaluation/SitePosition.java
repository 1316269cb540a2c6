package dev.insitu.coordinator.evaluation;

import dev.insitu.protocol.cluster.Shards;

/**
 * How far this coordinator has read one site's reports.
 *
 * @param heard false while the site is unreachable, and until it has sent its backlog afterwards
 * @param recovering the {@link Shards} that have missed some of its reports
 * @param loading the shards for which it has yet to restate all its keys
 * @param changedMs when it last became heard or unheard
 * @param reconnectedMs when it last had a new leader or path. Requests from before may be lost.
 * @param busyMs when it last sent something in bulk
 */
public record SitePosition(
    boolean heard,
    long closedBeat,
    long recovering,
    long loading,
    long changedMs,
    long reconnectedMs,
    long busyMs) {}

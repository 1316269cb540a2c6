package dev.insitu.coordinator.copy;

import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message.Scan;
import java.util.List;
import java.util.Set;

/**
 * The sites that a standby asks to restate what it has missed of their reports. A hole in one
 * site's reports concerns every shard, and copying those would bring all other sites' keys again
 * too.
 */
final class Repairs {
  /**
   * If more than one site in so many have an old hole, the feed is short of room, and copies are
   * due.
   */
  private static final int ONE_IN = 16;

  /**
   * When an active gateway fails, its last moments are lost to the feed at all of its sites. So
   * little is restated in a few round trips, where a copy would leave the team cold for a minute.
   */
  private static final long FRESH_MS = 4 * Timeouts.PATIENCE_MS;

  private Set<SiteStream> sites = Set.of();

  void update(SiteStreams streams, Topology topology, boolean standsBy, long nowMs) {
    List<SiteStream> holed =
        standsBy
            ? streams.scanning().stream().filter(it -> canRestate(it, nowMs)).toList()
            : List.of();
    long freshBeat = topology.beatOf(nowMs - FRESH_MS);
    long old = holed.stream().filter(it -> it.recent.sinceBeat() < freshBeat).count();
    sites = old <= Math.max(1, streams.all().size() / ONE_IN) ? Set.copyOf(holed) : Set.of();
  }

  /** It may be unheard, if it is sending a backlog. */
  private static boolean canRestate(SiteStream site, long nowMs) {
    return !site.recent.isDone()
        && site.recent.scope() == Scan.Scope.MISSED
        && (site.suspects.shards() | site.replay.shards() | site.loading()) == Shards.NONE
        && Math.abs(nowMs - site.reportedMs) < Timeouts.ALERT_DEADLINE_MS;
  }

  /** Says in a sentence why a standby no longer holds these shards. */
  String explainLoss(long shards, SiteStreams streams) {
    List<SiteStream> owing =
        streams.all().stream()
            .filter(it -> (it.unfinished() & shards) != Shards.NONE && !contains(it))
            .toList();
    List<SiteStream> heard = owing.stream().filter(it -> it.heard).toList();
    owing = heard.isEmpty() ? owing : heard;
    boolean areHoles =
        owing.stream().allMatch(it -> (it.loading() | it.replay.shards()) == Shards.NONE);
    return "This member of the standby must copy %d shards again, as %s, of %d sites such as %s"
        .formatted(
            Long.bitCount(shards),
            areHoles ? "the feed has lost reports" : "it needs a snapshot or a replay",
            owing.size(),
            owing.stream().limit(3).map(it -> it.site.name()).toList());
  }

  boolean contains(SiteStream site) {
    return sites.contains(site);
  }

  /** The beat at which the earliest hole begins, or {@link Long#MAX_VALUE}. */
  long sinceBeat() {
    return sites.stream().mapToLong(it -> it.recent.sinceBeat()).reduce(Long.MAX_VALUE, Math::min);
  }
}

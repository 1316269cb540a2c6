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
 * @param previews of the reports that come next
 * @param slow whether a beat has yet to come that was overdue by the site's own word
 * @param unfed whether it is unheard, and the log may have events of reports that only an earlier
 *     owner has read
 */
public record SitePosition(
    boolean heard,
    long closedBeat,
    long recovering,
    long loading,
    long changedMs,
    long reconnectedMs,
    long busyMs,
    Previews previews,
    boolean slow,
    boolean unfed) {
  /** Without previews. */
  public SitePosition(
      boolean heard,
      long closedBeat,
      long recovering,
      long loading,
      long changedMs,
      long reconnectedMs,
      long busyMs) {
    this(
        heard,
        closedBeat,
        recovering,
        loading,
        changedMs,
        reconnectedMs,
        busyMs,
        Previews.NONE,
        false,
        false);
  }

  /** Whether it has yet to restate something that the shard has missed. */
  public boolean owesScan(int shard) {
    return Shards.contains(recovering | loading, shard);
  }

  /** The last beat that counts as closed for the keys that no preview mentions. */
  public long previewedBeat() {
    return Math.max(closedBeat, previews.lastBeat());
  }

  /** The last beat that counts as closed for the keys in this slot. */
  long closedBeatOf(int slot) {
    return Math.max(closedBeat, previews.lastBeatWithout(slot));
  }
}

package dev.insitu.coordinator.recovery;

import dev.insitu.coordinator.ingress.ShardDispatcher;
import dev.insitu.coordinator.ingress.SiteStream;
import dev.insitu.coordinator.shard.PieceLimits;
import dev.insitu.protocol.cluster.Shards;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Grants the sites room for the next parts of their bulk scans. A site sends nothing unasked, and
 * all that was asked for is taken.
 *
 * <p>Each site's {@link LinePace} shares out its line, and one {@link BulkWindow} the coordinator.
 * That window heeds only the queues that bulk work is in, so keys that wait for an evaluation do
 * not close it. If live statements and lookups keep those queues long, they earn the scans a share.
 */
final class BulkScans {
  /** Sends a request, if it is due. */
  interface Asker {
    void ask(SiteStream site, ScanCursor scan, int bytes);
  }

  /**
   * What decides which scans go first.
   *
   * @param onlySuspects the matches that an outage has held back need all the time
   * @param nearKeys first claims wait for the near keys, as there is no room to look them up
   * @param byShard each shard is to be loaded before it is replayed
   */
  record Needs(boolean onlySuspects, boolean nearKeys, boolean byShard) {}

  private static final int LEAST_PART_BYTES = 128;

  /** About what a site guesses that a claim takes. */
  private static final int CLAIM_BYTES = 16;

  private static final int LIVE_STATEMENTS_PER_CLAIM = 4;

  /** A share that goes unused for about so long lapses, or it would come as a burst. */
  private static final long EARNED_FOR_MS = 1_000;

  private record Turn(SiteStream site, ScanCursor scan) {
    /** The events end no lookups, so they come last. */
    int rank() {
      return scan == site.suspects || scan == site.nearKeys ? 0 : scan == site.events ? 2 : 1;
    }
  }

  /** Sites that take turns are soon in different shards, and so keep all workers busy. */
  private static final Comparator<Turn> IN_TURN =
      Comparator.comparingInt(Turn::rank).thenComparingLong(turn -> turn.scan().askedMs());

  /** The site that is furthest behind goes first, so that the shards are done one by one. */
  private static final Comparator<Turn> BY_SHARD =
      Comparator.comparingInt(Turn::rank)
          .thenComparingLong(turn -> turn.scan().sinceBeat())
          .thenComparingInt(turn -> turn.scan().nextSlot())
          .thenComparing(IN_TURN);

  private final ShardDispatcher dispatcher;
  private final BulkWindow window;
  private PieceLimits limits = PieceLimits.USUAL;
  private long earnedBytes;
  private long lapsedMs;

  /** The window grows only on a part that has come and was cut short by it. */
  private boolean isTried;

  BulkScans(ShardDispatcher dispatcher, BulkWindow window) {
    this.window = window;
    this.dispatcher = dispatcher;
  }

  void setLimits(PieceLimits limits) {
    this.limits = limits;
  }

  void onLive(int statements, long nowMs) {
    earn((long) CLAIM_BYTES * statements / LIVE_STATEMENTS_PER_CLAIM, nowMs);
  }

  /**
   * Only the snapshots end the lookups, so they get at least as much as those take. With many sites
   * most of that is the cost of the messages.
   */
  void onLookupAnswer(int statements, int sites, long nowMs) {
    earn((long) CLAIM_BYTES * statements + sites, nowMs);
  }

  private void earn(long bytes, long nowMs) {
    lapse(nowMs);
    earnedBytes += bytes;
  }

  /** Notes the end of a part. A small one shows nothing of what the line can carry. */
  void onPart(SiteStream site, int askedBytes, long tookMs) {
    isTried = true;
    if (askedBytes >= lineBytes(site)) {
      site.pace.onPart(tookMs);
    }
  }

  /** Asks for the next parts that there is room for, and again for those that may be lost. */
  void poll(List<SiteStream> sites, Needs needs, Asker asker, long nowMs) {
    lapse(nowMs);
    long delayMs = dispatcher.mailboxDelayMs(nowMs);
    window.poll(() -> delayMs, nowMs);
    long room = window.isOpen(delayMs, nowMs) ? window.bytes() : 0;
    boolean hasEarned = earnedBytes > LinePace.LEAST_BYTES / 8;
    List<Turn> turns = new ArrayList<>();
    for (SiteStream site : sites) {
      ScanCursor scan = site.bulk(hasEarned, needs.byShard());
      boolean isNeeded =
          needs.nearKeys()
              && !scan.isAsked()
              && !site.nearKeys.isDone()
              && (scan != site.suspects || site.nearKeys.askedMs() <= scan.askedMs());
      scan = isNeeded ? site.nearKeys : scan;
      if (scan.isAsked()) {
        room -= scan.bytesUnderWay(nowMs);
        asker.ask(site, scan, scan.askedBytes());
      } else if (scan.wantsMore(LinePace.PART_MS, nowMs)
          && (isNeeded || !(needs.onlySuspects() && site.suspects.isDone()))
          && (scan.scope().isOfSnapshot() || dispatcher.quota().hasRoomForReplay(site.site))) {
        turns.add(new Turn(site, scan));
      }
    }
    turns.sort(needs.byShard() ? BY_SHARD : IN_TURN);
    for (Turn turn : turns) {
      // Most scans of a calm cluster end within a small first part, so those wait for no room.
      boolean isFirst = turn.scan().nextSlot() == 0;
      long grant = isFirst ? window.bytes() / sites.size() : Math.max(window.bytes(), earnedBytes);
      int bytes = (int) Math.min(lineBytes(turn.site()), Math.max(LEAST_PART_BYTES, grant));
      if (!isFirst
          && (isTried || turn.scan() == turn.site().suspects)
          && (bytes > room || bytes == window.bytes())) {
        window.onFull();
        isTried = false;
      }
      if (isFirst || bytes <= Math.max(room, earnedBytes)) {
        bytes =
            Math.min(bytes, dispatcher.quota().restatableBytes(turn.site(), sites.size(), nowMs));
        if (bytes == 0) {
          continue;
        }
        room -= bytes;
        earnedBytes = Math.max(0, earnedBytes - bytes);
        asker.ask(turn.site(), turn.scan(), limits.bytes(bytes));
      }
    }
  }

  private void lapse(long nowMs) {
    earnedBytes -=
        earnedBytes * Math.min(EARNED_FOR_MS, Math.abs(nowMs - lapsedMs)) / EARNED_FOR_MS;
    lapsedMs = nowMs;
  }

  /** This owner's share of what the site's line carries at once. */
  int lineBytes(SiteStream site) {
    return site.pace.bytes() / Shards.COUNT * Math.max(8, Long.bitCount(dispatcher.owned()));
  }
}

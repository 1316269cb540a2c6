package dev.insitu.coordinator.recovery;

import dev.insitu.coordinator.ingress.ShardDispatcher;
import dev.insitu.coordinator.ingress.SiteStream;
import dev.insitu.protocol.cluster.Shards;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Grants the sites room for the next parts of their replays and snapshots. A site sends nothing
 * unasked, has one part under way at a time, and all that was asked for is taken.
 */
final class BulkScans {
  /** Sends a request, if it is due. */
  interface Asker {
    void ask(SiteStream site, ScanCursor scan, int bytes);
  }

  /** Which passes of a snapshot take turns with the replay. */
  enum Snapshots {
    NONE,
    NEAR_KEYS,
    ALL
  }

  private static final int LEAST_PART_BYTES = 128;

  private record Turn(SiteStream site, ScanCursor scan) {}

  /**
   * The events end no lookups, so they come last. Sites that take turns are soon in different
   * shards, and so keep all workers busy.
   */
  private static final Comparator<Turn> IN_TURN =
      Comparator.<Turn, Boolean>comparing(turn -> turn.scan() == turn.site().events)
          .thenComparingLong(turn -> turn.scan().askedMs());

  private final ShardDispatcher dispatcher;
  private final Asker asker;

  BulkScans(ShardDispatcher dispatcher, Asker asker) {
    this.dispatcher = dispatcher;
    this.asker = asker;
  }

  /** Asks for the next parts that the window has room for, and again for those that may be lost. */
  void poll(List<SiteStream> sites, Snapshots wanted, int windowBytes, long nowMs) {
    long room = windowBytes;
    List<Turn> turns = new ArrayList<>();
    for (SiteStream site : sites) {
      ScanCursor scan = next(site, wanted);
      if (scan != null && scan.isAsked()) {
        room -= scan.bytesUnderWay(nowMs);
        asker.ask(site, scan, scan.askedBytes());
      } else if (scan != null && scan.wantsMore(LinePace.PART_MS, nowMs)) {
        turns.add(new Turn(site, scan));
      }
    }
    turns.sort(IN_TURN);
    for (Turn turn : turns) {
      // Most scans of a calm cluster end within a small first part, so those wait for no room.
      boolean isFirst = turn.scan().nextSlot() == 0;
      int grant = isFirst ? windowBytes / sites.size() : windowBytes;
      int bytes = Math.min(lineBytes(turn.site()), Math.max(LEAST_PART_BYTES, grant));
      if (isFirst || bytes <= room) {
        bytes =
            Math.min(bytes, dispatcher.quota().restatableBytes(turn.site(), sites.size(), nowMs));
        if (bytes > 0) {
          room -= bytes;
          asker.ask(turn.site(), turn.scan(), bytes);
        }
      }
    }
  }

  /** The scan that is under way, or else the one whose turn it is. */
  private @Nullable ScanCursor next(SiteStream site, Snapshots wanted) {
    return site.bulk(
        wanted == Snapshots.ALL || wanted == Snapshots.NEAR_KEYS && !site.nearKeys.isDone(),
        mayName(site));
  }

  /** A replay only opens keys, so it rests while the heap is full of those. */
  boolean mayName(SiteStream site) {
    return !site.replay.isDone() && dispatcher.quota().hasRoomForReplay(site.site);
  }

  /** This owner's share of what the site's line carries at once. */
  int lineBytes(SiteStream site) {
    return site.pace.bytes() / Shards.COUNT * Math.max(8, Long.bitCount(dispatcher.owned()));
  }
}

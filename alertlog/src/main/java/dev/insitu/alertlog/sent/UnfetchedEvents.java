package dev.insitu.alertlog.sent;

import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.SentCommands.Outline;
import dev.insitu.protocol.proto.AbridgeableSite;
import dev.insitu.protocol.proto.BlockRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Knows for each site which of its events this replica lacks, as it got their blocks abridged. That
 * is in the store, so a snapshot hands it on with the rows. Any thread may read it.
 */
public final class UnfetchedEvents {
  /** With more, some blocks that the replica has count as missing too. */
  private static final int MOST_RANGES = 32;

  private final StateMap<AbridgeableSite> bySite;

  private volatile boolean hasAny;

  /** Whether the store is being replaced, so that it may lack anything. */
  private volatile boolean isUnknown;

  UnfetchedEvents(StateMaps maps) {
    bySite = maps.ofRows("abridgeable", AbridgeableSite.parser());
  }

  /** Call it before a snapshot replaces the store. */
  public void forget() {
    isUnknown = true;
  }

  void onLoaded() {
    hasAny = !findSites().isEmpty();
    isUnknown = false;
  }

  boolean isUnknown() {
    return isUnknown;
  }

  /** The sites of which any are missing. */
  public List<String> sites() {
    return hasAny ? findSites() : List.of();
  }

  private List<String> findSites() {
    return bySite.values().stream()
        .filter(it -> it.getMissingCount() > 0)
        .map(AbridgeableSite::getSite)
        .toList();
  }

  public List<BlockRange> rangesOf(String site) {
    return rowOf(site).getMissingList();
  }

  /** Only those that may have events from this instant on. */
  List<BlockRange> rangesOf(String site, long fromMs) {
    return rangesOf(site).stream().filter(range -> range.getLastMs() >= fromMs).toList();
  }

  /**
   * Whether some may be from this instant or later. Ask this before and after reading the site's
   * rows.
   */
  public boolean reach(String site, long timeMs) {
    return isUnknown || (hasAny && !rangesOf(site, timeMs).isEmpty());
  }

  /** True only if none {@link #reach} any instant. */
  public boolean areNone() {
    return !isUnknown && !hasAny;
  }

  /** The position of the site's last abridgeable block. All replicas agree on it. */
  long lastAbridgeable(String site) {
    return rowOf(site).getLast();
  }

  private AbridgeableSite rowOf(String site) {
    return Objects.requireNonNullElse(bySite.get(site), AbridgeableSite.getDefaultInstance());
  }

  /** An abridgeable block has come whole. */
  void addWhole(Batch batch, long position, String site) {
    bySite.put(batch, site, rowOf(site).toBuilder().setSite(site).setLast(position).build());
  }

  void add(Batch batch, long position, Outline outline) {
    hasAny = true;
    BlockRange own =
        BlockRange.newBuilder()
            .setFirst(position)
            .setLast(position)
            .setLastMs(outline.lastMs())
            .build();
    for (String site : outline.sites()) {
      AbridgeableSite row = rowOf(site);
      List<BlockRange> ranges = new ArrayList<>(row.getMissingList());
      ranges.add(own);
      int before = ranges.size() - 2;
      if (before >= 0 && ranges.get(before).getLast() == row.getLast()) {
        BlockRanges.join(ranges, before);
      } else if (ranges.size() > MOST_RANGES) {
        BlockRanges.joinClosest(ranges);
      }
      put(batch, row.toBuilder().setSite(site).setLast(position), ranges);
    }
  }

  /** Call it only once the store has the site's events of these blocks, from an instant on. */
  void remove(Batch batch, String site, List<BlockRange> filled, long fromMs) {
    if (!rangesOf(site).isEmpty()) {
      List<BlockRange> left = BlockRanges.without(rangesOf(site), filled);
      if (fromMs > Time.MIN_TIME) {
        for (BlockRange older : BlockRanges.without(rangesOf(site), left)) {
          left.add(older.toBuilder().setLastMs(Math.min(older.getLastMs(), fromMs - 1)).build());
        }
        left.sort(Comparator.comparingLong(BlockRange::getFirst));
      }
      put(batch, rowOf(site).toBuilder(), left);
      hasAny = bySite.values().stream().anyMatch(it -> it.getMissingCount() > 0);
    }
  }

  void expire(Batch batch, long beforeMs) {
    for (String site : sites()) {
      List<BlockRange> old =
          rangesOf(site).stream().filter(it -> it.getLastMs() < beforeMs).toList();
      if (!old.isEmpty()) {
        remove(batch, site, old, Time.MIN_TIME);
      }
    }
  }

  private void put(Batch batch, AbridgeableSite.Builder row, List<BlockRange> missing) {
    bySite.put(batch, row.getSite(), row.clearMissing().addAllMissing(missing).build());
  }
}

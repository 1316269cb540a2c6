package dev.insitu.coordinator.lane;

import dev.insitu.alertlog.sent.Keying;
import dev.insitu.alertlog.sent.SentIndex;
import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.HeapUse;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the replay of an absent site, or for an unfed one's reports. What it has sent since
 * the checkpoint names the keys that the last owner may not have got to.
 */
public final class AbsentKeyScan {
  /** The keys that wait for their lookups belong to no site, and may take so much of the budget. */
  private static final double SHARE_FOR_LOOKUPS = 0.25;

  private static final int LEAST_LOOKUPS = 128;

  private final int shard;
  private final Collection<LaneState> lanes;
  private final SentLog log;
  private final Command.Checkpoint start;

  /** In a standby, the beat before which it has been fed all of a site, and the owner is done. */
  private final Map<String, Long> followedBeats = new HashMap<>();

  /** The absent sites of which this coordinator has yet to fetch events. */
  private final List<SiteId> awaited = new ArrayList<>(0);

  /** Those whose events have come since, until they are scanned. */
  private final Set<String> fetched = new HashSet<>(0);

  /** Each lists the rows of one chunk, or opens the keys of one row. */
  private final Deque<Runnable> steps = new ArrayDeque<>();

  public AbsentKeyScan(
      int shard, Collection<LaneState> lanes, SentLog log, Command.Checkpoint start) {
    this.shard = shard;
    this.lanes = lanes;
    this.log = log;
    this.start = start;
  }

  /** Spares a standby the windows that were decided before it lost touch with the site. */
  public void follow(Command.Checkpoint logged, SiteId site, SitePosition position) {
    if (!position.owesScan(shard)) {
      followedBeats.put(site.name(), Math.min(fedBeat(position), beatOf(logged, site.name())));
    }
  }

  /** The owner dates its blocks by its own clock, which may be a beat behind the site's. */
  private static long fedBeat(SitePosition position) {
    return position.closedBeat() - 1;
  }

  private static long beatOf(Command.Checkpoint checkpoint, String site) {
    return Math.min(checkpoint.beat(), checkpoint.laggards().getOrDefault(site, checkpoint.beat()));
  }

  public void restart(Collection<SiteId> absent) {
    steps.clear();
    awaited.clear();
    for (SiteId site : absent) {
      if (lacksEvents(site)) {
        awaited.add(site);
      }
      addSteps(site);
    }
  }

  private boolean lacksEvents(SiteId site) {
    return !log.unfetched.rangesOf(site.name()).isEmpty();
  }

  private void addSteps(SiteId site) {
    for (LaneState lane : lanes) {
      if (lane.lane().covers(site.name())) {
        SitePosition position = lane.context().positionOf(site);
        long fedBeat =
            position.unfed() && !Shards.contains(position.loading(), shard)
                ? fedBeat(position)
                : Long.MAX_VALUE;
        log.periodsFrom(lane.context().horizonMs() - lane.lane().withinMs())
            .forEach(
                period ->
                    steps.add(() -> list(lane, new SentLog.Shelf(period, site.name()), fedBeat)));
      }
    }
  }

  /** Events that nobody has any longer keep it from that only while live windows reach them. */
  public boolean isDone() {
    return steps.isEmpty() && awaited.stream().allMatch(this::lacksOnlyOldEvents);
  }

  private boolean lacksOnlyOldEvents(SiteId site) {
    return lacksEvents(site)
        && lanes.stream()
            .noneMatch(
                lane ->
                    log.unfetched.reach(
                        site.name(), lane.context().nowMs() - lane.lane().withinMs()));
  }

  /**
   * Returns whether it did anything. It stays only so far ahead of the lookups as fits the heap.
   */
  public boolean advance(KeyCoverage coverage, MemoryBudget memory) {
    double fitting = SHARE_FOR_LOOKUPS * memory.bytes() / Shards.COUNT / HeapUse.OPEN_KEY_BYTES;
    for (SiteId site : List.copyOf(awaited)) {
      if (!lacksEvents(site)) {
        awaited.remove(site);
        fetched.add(site.name());
        addSteps(site);
      }
    }
    if (steps.isEmpty()) {
      fetched.clear();
    }
    if (steps.isEmpty() || coverage.lookupsUnderWay() >= Math.max(LEAST_LOOKUPS, fitting)) {
      return false;
    }
    steps.remove().run();
    return true;
  }

  private void list(LaneState lane, SentLog.Shelf shelf, long fedBeat) {
    // While the site's events were missing, keys that others spoke of were weighed without them.
    long earlierBeats =
        fetched.contains(shelf.site()) ? lane.lane().withinMs() / lane.context().beatMs() + 1 : 0;
    long sinceBeat =
        Math.min(followedBeats.getOrDefault(shelf.site(), beatOf(start, shelf.site())), fedBeat);
    SentIndex.Chunk chunk = log.index.chunkOf(shelf, lane.unheardEvents().keying);
    chunk.placesOf(shard, 0, chunk.readTags(shard, 0, tag -> {}), tag -> true).stream()
        .filter(place -> place.beat + earlierBeats >= sinceBeat)
        .forEach(place -> steps.addFirst(() -> reopen(lane, log.read(place.row))));
  }

  private void reopen(LaneState lane, Block row) {
    Keying keying = lane.unheardEvents().keying;
    for (SentEvent sent : row.events()) {
      Projection known = keying.asRow(sent).columns();
      if (lane.lane().members().stream().anyMatch(rule -> known.covers(rule.columns()))) {
        reopen(lane, keying.keyOf(sent), sent.event().time(), sent.event().time());
      }
    }
    row.marks().forEach(mark -> reopen(lane, keying.keyOf(mark), mark.firstMs(), mark.lastMs()));
  }

  private void reopen(LaneState lane, @Nullable String key, long firstMs, long lastMs) {
    if (key != null && Shards.of(key) == shard && lanes.contains(lane)) {
      lane.reopen(key, lane.endsHolding(firstMs).hull(lane.endsHolding(lastMs)), OpenKey.NO_BEAT);
    }
  }
}

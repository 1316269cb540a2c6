package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.shard.PieceLimits;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Scan;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Slots;
import dev.insitu.protocol.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Has the sites say again what the shards lack. An owner starts with nothing but the checkpoint in
 * the log, whether it follows a dead coordinator, a dead location or a restart of all.
 *
 * <ol>
 *   <li>Each site names the keys of its last few beats, whose alerts can still be on time.
 *   <li>A key is <em>looked up</em> at all sites when it is first to be evaluated.
 *   <li>Each site <em>replays</em> its mentions since the checkpoint.
 *   <li>Each site sends a <em>snapshot</em> of all its keys, which ends the need for lookups there.
 * </ol>
 *
 * <p>Verdicts wait only for the first two, which grow with the live traffic and not with the number
 * of keys. The other two are asked for a few kilobytes at a time, while the shards have time for
 * them.
 */
public final class RecoveryScheduler {
  /**
   * A key that was last mentioned longer ago is decided, or else its alert is late. Its owner had
   * four round trips for it before it fell silent.
   */
  private static final long RECENT_MS = Timeouts.SESSION_TIMEOUT_MS + 4 * Timeouts.ROUND_TRIP_MS;

  /** These take about 640 ms of a 1 Mbit/s line, for all shards together. */
  private static final int URGENT_SLOTS_PER_SHARD = 1024;

  private static final long URGENT_GATHER_MS = 50;

  /** These take about 80 ms. */
  private static final int SLOW_SLOTS_PER_SHARD = 96;

  /**
   * What all owners together ask of a site at once, by its own guess. On the line it is a fifth of
   * that, or 40 ms.
   */
  private static final int PART_BYTES = 24 << 10;

  /** Between two parts of a replay or a snapshot. They then take at most half of a site's line. */
  private static final long PAUSE_MS = 100;

  /** What all sites' answers for one slot count for in the {@link BulkWindow}. */
  private static final int BYTES_PER_SLOT = 128;

  /** Replays come before snapshots, and among either the site that has waited longest. */
  private static final Comparator<SiteStream> TURNS =
      Comparator.comparing((SiteStream site) -> site.replay.isDone())
          .thenComparingLong(site -> site.bulk().askedMs());

  private final Topology topology;
  private final ScanIds ids;
  private final AlertLogStateMachine alertLog;
  private final SiteStreams streams;
  private final ShardDispatcher dispatcher;
  private final LookupQueue urgentLookups = new LookupQueue(URGENT_GATHER_MS);
  private final LookupQueue slowLookups = new LookupQueue(PAUSE_MS);
  private final BulkWindow window = new BulkWindow();

  /** Lookups bring what it takes to evaluate the keys that were mentioned since this beat. */
  private long replayBeat;

  private PieceLimits limits = PieceLimits.USUAL;
  private long loading;
  private long nowMs;

  public RecoveryScheduler(
      String node,
      Topology topology,
      AlertLogStateMachine alertLog,
      SiteStreams streams,
      ShardDispatcher dispatcher) {
    this.topology = topology;
    this.ids = new ScanIds(node, topology);
    this.alertLog = alertLog;
    this.streams = streams;
    this.dispatcher = dispatcher;
  }

  public void setLimits(PieceLimits limits) {
    this.limits = limits;
  }

  /** The shards for which some heard site has yet to finish its snapshot. */
  public long loading() {
    return loading;
  }

  /** Drops the shards that are no longer owned, and starts the new ones from their checkpoints. */
  public void assign(long owned, long nowMs) {
    for (SiteStream stream : streams.all()) {
      stream.scans().forEach(cursor -> cursor.retain(owned));
    }
    urgentLookups.retain(owned);
    slowLookups.retain(owned);
    List<Command.Checkpoint> starts = new ArrayList<>();
    long acquired = owned & ~dispatcher.owned();
    Shards.forEach(acquired, shard -> starts.add(alertLog.checkpointOf(shard)));
    starts.forEach(start -> replay(start.shards(), replayBeatOf(start)));
    for (SiteStream stream : streams.all()) {
      stream.recent.add(acquired, Scan.Scope.MENTIONS, topology.beatOf(nowMs - RECENT_MS));
      stream.snapshot.add(acquired, Scan.Scope.SNAPSHOT, 0);
    }
    if (acquired != Shards.NONE) {
      window.restart();
    }
    dispatcher.acquire(starts, nowMs);
  }

  /**
   * A site that has been removed will not return, so what waited for it is replayed at once. One
   * that is new to a log which has gone back in time may have been running all along.
   */
  private long replayBeatOf(Command.Checkpoint start) {
    if (start.seats() < topology.roster().seats().size() && alertLog.lossFoundMs().isPresent()) {
      return Scan.EVERYTHING;
    }
    Map<String, Long> removed = new TreeMap<>(start.laggards());
    streams.all().forEach(stream -> removed.remove(stream.site.name()));
    return removed.values().stream().reduce(start.beat(), Math::min);
  }

  /** Reopens the keys that any site has mentioned since this beat. */
  public void replay(long shards, long sinceBeat) {
    replayBeat = loading == Shards.NONE ? sinceBeat : Math.min(replayBeat, sinceBeat);
    loading |= shards;

    streams.all().forEach(stream -> stream.replay.add(shards, Scan.Scope.MENTIONS, sinceBeat));
  }

  public void lookUp(int slot, boolean urgent) {
    if (Shards.contains(dispatcher.owned(), Slots.shardOf(slot))) {
      (urgent ? urgentLookups : slowLookups).add(slot);
    }
  }

  /** Tells the shards which keys have become complete. */
  public void passOnProgress() {
    urgentLookups.endRounds(slot -> dispatcher.onLookedUp(slot, true));
    slowLookups.endRounds(slot -> dispatcher.onLookedUp(slot, false));
    long stillLoading = dispatcher.owned() == Shards.NONE ? Shards.NONE : streams.loading();
    if (stillLoading != loading) {
      loading = stillLoading;
      dispatcher.onChanged();
    }
  }

  /** Sends the requests that are due, the most urgent first. */
  public void poll(BiConsumer<SiteId, Message> send, long clusterMs) {
    nowMs = clusterMs;
    if (dispatcher.owned() == Shards.NONE) {
      return;
    }
    List<SiteStream> unfinished =
        streams.all().stream().filter(SiteStream::hasUnfinishedScans).toList();

    unfinished.forEach(stream -> ask(stream, stream.recent, Scan.URGENT, send));
    urgentLookups.beginRounds(streams.all(), limits.items(URGENT_SLOTS_PER_SHARD), nowMs);
    urgentLookups.forEachCursor((stream, cursor) -> askIfHeard(stream, cursor, Scan.URGENT, send));
    if (!unfinished.isEmpty() || slowLookups.hasWaiting()) {
      askForBulk(unfinished, send);
    }
  }

  private void askForBulk(List<SiteStream> sites, BiConsumer<SiteId, Message> send) {
    window.poll(() -> dispatcher.delayMs(nowMs), nowMs);
    int shards = Long.bitCount(dispatcher.owned());
    int partBytes =
        Math.min(limits.bytes(window.bytes()), PART_BYTES * Math.max(8, shards) / Shards.COUNT);
    int slotsPerShard = window.bytes() / BYTES_PER_SLOT / shards;
    slowLookups.beginRounds(
        streams.all(), Math.min(limits.items(SLOW_SLOTS_PER_SHARD), 1 + slotsPerShard), nowMs);
    slowLookups.forEachCursor((stream, cursor) -> askIfHeard(stream, cursor, partBytes, send));
    if (slowLookups.hasWaiting() && slotsPerShard < SLOW_SLOTS_PER_SHARD) {
      window.onFull();
    }

    long room =
        window.bytes() - sites.stream().mapToLong(site -> site.bulk().bytesUnderWay()).sum();
    for (SiteStream stream :
        sites.stream().filter(site -> site.heard && site.isComplete()).sorted(TURNS).toList()) {
      ScanCursor cursor = stream.bulk();
      if (cursor.wantsMore(PAUSE_MS, nowMs)) {
        room -= partBytes;
        if (room < 0) {
          window.onFull();
          continue;
        }
      }
      ask(stream, cursor, partBytes, send);
    }
  }

  private void askIfHeard(
      SiteStream stream, ScanCursor cursor, int mostBytes, BiConsumer<SiteId, Message> send) {
    if (stream.heard) {
      ask(stream, cursor, mostBytes, send);
    }
  }

  private void ask(
      SiteStream stream, ScanCursor cursor, int mostBytes, BiConsumer<SiteId, Message> send) {
    long nowBeat = topology.beatOf(nowMs);
    if (!cursor.wantsMore(mostBytes == Scan.URGENT ? 0 : PAUSE_MS, nowMs)
        && !cursor.needsRepeat(stream.early.isEmpty() && stream.isCurrent(nowBeat), nowMs)) {
      return;
    }
    long recentBeat = topology.beatOf(nowMs - RECENT_MS);
    long sinceBeat =
        switch (cursor.scope()) {
          // A site that was away for long must not hold itself up with all that it has said since.
          case MENTIONS -> cursor == stream.recent ? recentBeat : cursor.sinceBeat();
          case MISSED -> cursor.sinceBeat();
          case LOOKUP -> replayBeat;
          case SNAPSHOT -> recentBeat;
        };
    Scan scan =
        cursor.request(
            () -> ids.next(nowMs),
            sinceBeat,
            alertLog.settledBeat(stream.site.name()),
            mostBytes,
            nowMs);
    // The other owners' lists share the line, and later requests wait behind them all.
    long lineMs =
        SiteSubscription.lineMs(
            scan.listBytes() * Shards.COUNT / Long.bitCount(dispatcher.owned()));
    if (lineMs > Timeouts.HEARTBEAT_INTERVAL_MS / 2) {
      stream.busyMs = Math.max(stream.busyMs, nowMs) + lineMs;
    }
    send.accept(stream.site, scan);
  }

  /** Notes that a site has begun to answer a request, so long after it was sent. */
  void onAnswer(SiteStream stream, long tookMs) {
    stream.leastRoundTripMs = Math.min(stream.leastRoundTripMs, tookMs);
    window.onAnswer(tookMs - stream.leastRoundTripMs);
  }

  void onLookupPage(SiteStream stream, ScanCursor scan) {
    urgentLookups.cursorsOf(stream).forEach(cursor -> cursor.onPageOf(scan, nowMs));
  }

  /** The scan that a page belongs to, unless that has ended. */
  Optional<ScanCursor> cursorOf(SiteStream stream, Scan.Page page) {
    return Stream.of(
            stream.scans().stream(), urgentLookups.cursorsOf(stream), slowLookups.cursorsOf(stream))
        .flatMap(cursors -> cursors)
        .filter(cursor -> cursor.isFor(page))
        .findAny();
  }
}

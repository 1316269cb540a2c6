package dev.insitu.coordinator.recovery;

import dev.insitu.coordinator.gateway.SiteSubscription;
import dev.insitu.coordinator.ingress.ShardDispatcher;
import dev.insitu.coordinator.ingress.SiteStream;
import dev.insitu.coordinator.ingress.SiteStreams;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.coordinator.shard.PieceLimits;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Has the sites say again what the shards lack. An owner starts with nothing but the checkpoint in
 * the log, whether it follows a dead coordinator, a dead location or a restart of all.
 *
 * <ol>
 *   <li>Each site names the keys of its last few beats, whose alerts can still be on time.
 *   <li>A key is <em>looked up</em> at all sites when it is first to be evaluated.
 *   <li>Each site names its <em>suspects</em>: the heavy ones among the keys that it has mentioned
 *       since the checkpoint. They are looked up first, the heaviest at all sites together first.
 *   <li>Each site <em>replays</em> all its mentions since the checkpoint.
 *   <li>Each site sends a <em>snapshot</em> of all its keys, which ends the need for lookups there.
 * </ol>
 *
 * <p>Verdicts wait only for the first two, which grow with the live traffic and not with the number
 * of keys. The others are asked for a few kilobytes at a time, while the shards have time for them.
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

  private static final int LEAST_PART_BYTES = 128;

  /** Only an answer's first page is timed, so a lone site's part grows no further than that. */
  private static final int PAGE_BYTES = 8 << 10;

  /** Between two parts of a replay or a snapshot. They then take at most half of a site's line. */
  private static final long PAUSE_MS = 100;

  /** What all sites' answers for one slot count for in the {@link BulkWindow}. */
  private static final int BYTES_PER_SLOT = 128;

  /** Fewer at once would take too many round trips for the matches of a minute. */
  private static final int LEAST_SUSPECT_SLOTS = 48;

  /** The matches that an outage has held back are due so long after it. */
  private static final long CATCH_UP_MS = 5_000;

  /** An ordinary takeover replays less than this. */
  private static final long LONG_REPLAY_MS = 30_000;

  /** A lighter suspect is seldom a match, and is looked up like any other key. */
  private static final double LEAST_SUSPECT_WEIGHT = 0.5;

  /**
   * A site that takes longer for a quarter of its suspects will not have named them all in time.
   */
  private static final long MANY_SUSPECTS_MS = 2_000;

  /** It is for a few keys. If there are many, the other suspects do not hide them. */
  private static final int HEAVY_SUSPECTS_PART_BYTES = 256;

  /** While the list of pending windows waits for the replays, so many sites may send at once. */
  private static final int HURRIED_SITES = 4;

  /** The bulk scan that a site is to go on with. */
  private record Turn(SiteStream site, ScanCursor scan, long rank, int shard) {}

  /** Among equals, the site that has waited longest is first. */
  private static final Comparator<Turn> TURNS =
      Comparator.comparingLong(Turn::rank)
          .thenComparingInt(Turn::shard)
          .thenComparingLong(turn -> turn.scan().askedMs());

  private final Topology topology;
  private final ScanIds ids;
  private final AlertLogStateMachine alertLog;
  private final SiteStreams streams;
  private final ShardDispatcher dispatcher;
  private final LookupQueue urgentLookups = new LookupQueue(URGENT_GATHER_MS);
  private final LookupQueue slowLookups = new LookupQueue(PAUSE_MS);
  private final LookupQueue suspectLookups = new LookupQueue(PAUSE_MS);
  private final List<LookupQueue> lookups = List.of(urgentLookups, suspectLookups, slowLookups);
  private final SuspectLookups suspects = new SuspectLookups();
  private final BulkWindow scanWindow = new BulkWindow();

  /** Lookups that prove cheap show nothing of what a scan costs, so each has its own. */
  private final BulkWindow lookupWindow = new BulkWindow();

  private final List<BulkWindow> windows = List.of(scanWindow, lookupWindow);

  /** By shard, the beats of the replays that the next poll begins. */
  private final Map<Integer, Long> dueReplays = new TreeMap<>();

  private long replayBegunMs = Time.MIN_TIME;
  private long pendingAskedMs = Time.MIN_TIME;

  /** Lookups bring what it takes to evaluate the keys that were mentioned since this beat. */
  private long replayBeat;

  /** The window grows only on a part that has come and was cut short by it. */
  private boolean scanWindowTried;

  /** Whether the replay that a site's return has begun, or its lookups, are unfinished. */
  private boolean afterReturn;

  private PieceLimits limits = PieceLimits.USUAL;
  private long loading;
  private long replaying;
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
    lookups.forEach(queue -> queue.retain(owned));
    suspects.retain(owned);
    dueReplays.keySet().removeIf(shard -> !Shards.contains(owned, shard));
    List<Command.Checkpoint> starts = new ArrayList<>();
    long acquired = owned & ~dispatcher.owned();
    Shards.forEach(acquired, shard -> starts.add(alertLog.checkpointOf(shard)));
    starts.forEach(start -> replay(start.shards(), replayBeatOf(start)));
    Map<Integer, Long> beats = new TreeMap<>(dueReplays);
    beats.keySet().removeIf(shard -> !Shards.contains(acquired, shard));
    beginReplays(nowMs);
    for (SiteStream stream : streams.all()) {
      stream.recent.add(acquired, Scan.Scope.MENTIONS, topology.beatOf(nowMs - RECENT_MS));
      // The beats only give it the same order of shards as the replay has.
      stream.snapshot.queue(beats);
    }
    if (acquired != Shards.NONE) {
      windows.forEach(BulkWindow::restart);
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

  /** Reopens the keys that may have waited for a site which has returned. */
  public void replayAfterReturn(long shards, long sinceBeat) {
    afterReturn = true;
    replay(shards, sinceBeat);
  }

  /** Reopens the keys that any site has mentioned since this beat. */
  private void replay(long shards, long sinceBeat) {
    replayBeat = loading == Shards.NONE ? sinceBeat : Math.min(replayBeat, sinceBeat);
    loading |= shards;

    Shards.forEach(shards, shard -> dueReplays.merge(shard, sinceBeat, Math::min));
  }

  private void beginReplays(long nowMs) {
    if (dueReplays.isEmpty()) {
      return;
    }
    for (SiteStream stream : streams.all()) {
      stream.suspects.queue(dueReplays);
      stream.heavySuspects.queue(dueReplays);
      stream.replay.queue(dueReplays);
    }
    suspects.forgetWeights(dueReplays.keySet().stream().mapToLong(Shards::only).sum());
    dueReplays.clear();
    replayBegunMs = nowMs;
  }

  /** A client has asked for the list of pending windows. */
  public void onPendingAsked(long nowMs) {
    pendingAskedMs = nowMs;
  }

  public void lookUp(int slot, boolean urgent) {
    if (!Shards.contains(dispatcher.owned(), Slots.shardOf(slot))) {
      return;
    }
    if (urgent) {
      suspects.remove(slot);
      slowLookups.remove(slot);
      urgentLookups.add(slot);
    } else if (suspects.isSuspect(slot)) {
      suspects.add(slot);
    } else {
      slowLookups.add(slot);
    }
  }

  public void lookUpIfRoom(int slot) {
    lookUp(slot, true);
  }

  /** Makes the heaviest of suspects of a slot that is known to hold a match. */
  public void putFirst(int slot) {
    if (Shards.contains(dispatcher.owned(), Slots.shardOf(slot))) {
      suspects.noteHit(slot);
      if (slowLookups.remove(slot)) {
        suspects.add(slot);
      }
    }
  }

  /** Notes the weights in a page of suspects, and returns their mere mentions. */
  public List<Statement> onSuspects(List<Statement> page) {
    List<Statement> mentions = new ArrayList<>(page.size());
    for (Statement statement : page) {
      if (statement instanceof Statement.Claim claim) {
        int slot = Slots.of(claim.key());
        suspects.weigh(slot, claim.level());
        if (slowLookups.remove(slot)) {
          suspects.add(slot);
        }
        mentions.add(
            new Statement.Claim(
                claim.lane(), claim.key(), Statement.ALL_RULES, claim.fromMs(), WeightLevel.NONE));
      }
    }
    return mentions;
  }

  /** Tells the shards which keys have become complete. */
  public void passOnProgress() {
    urgentLookups.endRounds(slot -> dispatcher.onLookedUp(slot, true));
    suspectLookups.endRounds(slot -> dispatcher.onLookedUp(slot, false));
    slowLookups.endRounds(slot -> dispatcher.onLookedUp(slot, false));
    long stillLoading = dispatcher.owned() == Shards.NONE ? Shards.NONE : streams.loading();
    if (stillLoading != loading) {
      loading = stillLoading;
      suspects.retain(loading);
      dispatcher.onChanged();
    }
    if (streams.replaying() != replaying) {
      replaying = streams.replaying();
      dispatcher.onChanged();
    }
  }

  /** Sends the requests that are due, the most urgent first. */
  public void poll(BiConsumer<SiteId, Message> send, long clusterMs) {
    nowMs = clusterMs;
    beginReplays(nowMs);
    afterReturn &=
        streams.replaying() != Shards.NONE || suspects.hasWaiting(0) || slowLookups.hasWaiting();
    if (dispatcher.owned() == Shards.NONE) {
      return;
    }
    List<SiteStream> unfinished =
        streams.all().stream().filter(SiteStream::hasUnfinishedScans).toList();

    askForRecent(unfinished, send);
    urgentLookups.beginRounds(streams.all(), limits.items(URGENT_SLOTS_PER_SHARD), nowMs);
    urgentLookups.forEachCursor((stream, cursor) -> askIfHeard(stream, cursor, Scan.URGENT, send));
    if (!unfinished.isEmpty() || slowLookups.hasWaiting()) {
      askForBulk(unfinished, send);
    }
  }

  /**
   * A site answers an urgent scan to its end, also after a page was refused and it has been asked
   * anew. Such answers would pile up and fill its line, so it is then asked only for what fits.
   */
  private void askForRecent(List<SiteStream> unfinished, BiConsumer<SiteId, Message> send) {
    List<SiteStream> sites = unfinished.stream().filter(site -> !site.recent.isDone()).toList();
    long refused = sites.stream().filter(site -> site.isRefused).count();
    for (SiteStream site : sites) {
      int bytes =
          site.isRefused ? dispatcher.quota().restatableBytes(site, refused, nowMs) : Scan.URGENT;
      if (bytes > 0) {
        ask(site, site.recent, bytes, send);
      }
    }
  }

  private void askForBulk(List<SiteStream> unfinished, BiConsumer<SiteId, Message> send) {
    List<SiteStream> sites =
        unfinished.stream().filter(site -> site.heard && site.isComplete()).toList();
    long delayMs = dispatcher.delayMs(nowMs);
    boolean longReplay =
        sites.stream()
            .anyMatch(
                site -> site.replay.sinceBeat() < topology.beatOf(replayBegunMs - LONG_REPLAY_MS));
    boolean catchingUp = Math.abs(nowMs - replayBegunMs) < CATCH_UP_MS;
    for (BulkWindow window : windows) {
      window.setOverdue(longReplay);
      window.setHurried(afterReturn || longReplay && catchingUp);
      window.poll(() -> delayMs, nowMs);
    }
    sites.forEach(site -> askForHeavySuspects(site, send));
    boolean open = scanWindow.isOpen(delayMs, nowMs);
    // Without room for further names, the lookups must not wait for them.
    boolean naming = sites.stream().anyMatch(site -> !site.suspects.isDone() && mayName(site));
    if (open) {
      // Until all sites have named their suspects, a light one may yet turn out to be heavy.
      lookUpSuspects(naming && catchingUp ? 1 : LEAST_SUSPECT_WEIGHT);
    }
    boolean onlySuspects = catchingUp && (naming || suspects.hasWaiting(1));
    if (open && !onlySuspects && !suspects.hasWaiting(LEAST_SUSPECT_WEIGHT)) {
      while (!naming && suspects.hasWaiting(0)) {
        slowLookups.add(suspects.takeHeaviest());
      }
      lookUpOthers();
    }
    suspectLookups.forEachCursor((stream, cursor) -> askIfHeard(stream, cursor, PART_BYTES, send));
    slowLookups.forEachCursor(
        (stream, cursor) -> askIfHeard(stream, cursor, partBytes(lookupWindow), send));
    if (Math.abs(nowMs - pendingAskedMs) < CATCH_UP_MS
        && delayMs < Timeouts.ALERT_DEADLINE_MS / 4
        && streams.all().stream().anyMatch(site -> !site.heard)) {
      hurryReplays(sites, send);
    }
    scan(sites, longReplay, site -> open && !(onlySuspects && site.suspects.isDone()), send);
  }

  /**
   * Suspects are named in the order of their hashes, so a match may come after very many others.
   */
  private void askForHeavySuspects(SiteStream site, BiConsumer<SiteId, Message> send) {
    site.heavySuspects.retain(site.suspects.shards());
    boolean areMany =
        site.suspects.owedSinceMs() < nowMs - MANY_SUSPECTS_MS
            && 4 * Long.bitCount(site.suspects.shards()) > 3 * Long.bitCount(dispatcher.owned());
    if (!site.heavySuspects.isDone()
        && (areMany || site.heavySuspects.owedSinceMs() < Time.MAX_TIME)
        && mayName(site)) {
      ask(site, site.heavySuspects, HEAVY_SUSPECTS_PART_BYTES, send);
    }
  }

  /**
   * While a site is unheard, the list of pending windows is not answered until the replays are in.
   * They only name keys, so they need not wait for the window, or for the lookups of those keys.
   */
  private void hurryReplays(List<SiteStream> sites, BiConsumer<SiteId, Message> send) {
    long asked = sites.stream().filter(site -> site.replay.isAsked()).count();
    sites.stream()
        .filter(site -> !site.bulk().isAsked() && site.replay.wantsMore(PAUSE_MS, nowMs))
        .filter(this::mayName)
        .sorted(Comparator.comparingLong(site -> site.replay.askedMs()))
        .limit(Math.max(0, HURRIED_SITES - asked))
        .forEach(site -> ask(site, site.replay, limits.bytes(largestPartBytes()), send));
  }

  private int partBytes(BulkWindow window) {
    return Math.min(limits.bytes(window.bytes()), largestPartBytes());
  }

  private int largestPartBytes() {
    return PART_BYTES * Math.max(8, Long.bitCount(dispatcher.owned())) / Shards.COUNT;
  }

  private void lookUpSuspects(double leastWeight) {
    if (!suspectLookups.mayBegin(nowMs)) {
      return;
    }
    int most = limits.items(SLOW_SLOTS_PER_SHARD) * Long.bitCount(dispatcher.owned());
    int slots = Math.min(most, LEAST_SUSPECT_SLOTS + lookupWindow.bytes() / BYTES_PER_SLOT);
    for (int room = slots - suspectLookups.slotsInFlight();
        room > 0 && suspects.hasWaiting(leastWeight);
        room--) {
      suspectLookups.add(suspects.takeHeaviest());
    }
    suspectLookups.beginRounds(streams.all(), slots, nowMs);
    if (suspects.hasWaiting(leastWeight) && slots < most) {
      lookupWindow.onFull();
    }
  }

  private void lookUpOthers() {
    int slotsPerShard = lookupWindow.bytes() / BYTES_PER_SLOT / Long.bitCount(dispatcher.owned());
    slowLookups.beginRounds(
        streams.all(), Math.min(limits.items(SLOW_SLOTS_PER_SHARD), 1 + slotsPerShard), nowMs);
    if (slowLookups.hasWaiting() && slotsPerShard < SLOW_SLOTS_PER_SHARD) {
      lookupWindow.onFull();
    }
  }

  /** Asks for the next parts that there is room for, and again for those that may be lost. */
  private void scan(
      List<SiteStream> sites,
      boolean longReplay,
      Predicate<SiteStream> mayGoOn,
      BiConsumer<SiteId, Message> send) {
    boolean lookupsWait = slowLookups.waitingSlots() > lookupWindow.bytes() / BYTES_PER_SLOT;
    List<Turn> turns =
        sites.stream().map(site -> turnOf(site, longReplay, lookupsWait)).sorted(TURNS).toList();
    int partBytes = partBytes(scanWindow);
    int firstPartBytes = Math.max(LEAST_PART_BYTES, partBytes / Math.max(1, sites.size()));
    long room =
        scanWindow.bytes() - turns.stream().mapToLong(it -> it.scan().bytesUnderWay(nowMs)).sum();
    for (Turn turn : turns) {
      ScanCursor scan = turn.scan();
      if (scan.isAsked()) {
        ask(turn.site(), scan, scan.askedBytes(), send);
      } else if (scan.wantsMore(PAUSE_MS, nowMs) && mayGoOn.test(turn.site()) && fits(turn)) {
        // Most scans of a calm cluster end within a small first part, so those wait for no room.
        int bytes = scan.hasAdvanced() ? partBytes : firstPartBytes;
        room -= bytes;
        if (room >= 0 || !scan.hasAdvanced()) {
          ask(turn.site(), scan, bytes, send);
        }
        // A lone site never waits for room, but the window holds it back if its part takes it all.
        boolean isHeldBack = scan.hasAdvanced() && (room < 0 || room == 0 && bytes < PAGE_BYTES);
        if (isHeldBack && (scanWindowTried || scan == turn.site().suspects)) {
          scanWindow.onFull();
          scanWindowTried = false;
        }
      }
    }
  }

  private boolean fits(Turn turn) {
    return turn.scan() == turn.site().snapshot || mayName(turn.site());
  }

  /** Suspects and replays only open keys, so they rest while the heap is full of those. */
  private boolean mayName(SiteStream site) {
    return dispatcher.quota().hasRoomForReplay(site.site);
  }

  /**
   * Suspects come first, and snapshots last. But a long replay whose lookups fall behind goes shard
   * by shard, each after its snapshots. That needs no lookups, and a finished shard's checkpoint
   * spares the next owner that work.
   */
  private Turn turnOf(SiteStream site, boolean longReplay, boolean lookupsWait) {
    boolean waits = lookupsWait && Shards.contains(loading, site.replay.firstShard());
    ScanCursor scan = site.bulk(waits && longReplay);
    if (scan == site.suspects) {
      return new Turn(site, scan, Long.MIN_VALUE, 0);
    }
    return longReplay
        ? new Turn(site, scan, scan.sinceBeat(), scan.firstShard())
        : new Turn(site, scan, scan == site.replay ? 0 : 1, 0);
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
          case MISSED, SUSPECTS, HEAVY_SUSPECTS -> cursor.sinceBeat();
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
  public void onAnswer(SiteStream stream, long tookMs) {
    stream.leastRoundTripMs = Math.min(stream.leastRoundTripMs, tookMs);
    windows.forEach(window -> window.onAnswer(tookMs - stream.leastRoundTripMs));
  }

  public void onBulkPage(ScanCursor scan, Scan.Page page) {
    scanWindowTried |= page.last() && !scan.isDone();
  }

  public void forEachLookup(BiConsumer<SiteStream, ScanCursor> action) {
    urgentLookups.forEachCursor(action);
    suspectLookups.forEachCursor(action);
    slowLookups.forEachCursor(action);
  }

  public void onLookupPage(SiteStream stream, ScanCursor scan) {
    urgentLookups.cursorsOf(stream).forEach(cursor -> cursor.onPageOf(scan, nowMs));
  }

  /** The scan that a page belongs to, unless that has ended. */
  public Optional<ScanCursor> cursorOf(SiteStream stream, Scan.Page page) {
    return Stream.concat(
            stream.scans().stream(), lookups.stream().flatMap(queue -> queue.cursorsOf(stream)))
        .filter(cursor -> cursor.isFor(page))
        .findAny();
  }
}

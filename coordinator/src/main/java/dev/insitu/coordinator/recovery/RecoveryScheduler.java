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
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.message.Statement;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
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
 *   <li>Each site names its <em>suspects</em>: the heavy ones among the keys that it has mentioned
 *       since the checkpoint. They are looked up first, the heaviest at all sites together first.
 *   <li>Each site <em>replays</em> all its mentions since the checkpoint.
 *   <li>Each site sends a <em>snapshot</em>. The terms of its near keys end the need to look first
 *       claims up, its other claims end the need for any lookup there, and its events come last.
 * </ol>
 *
 * <p>Verdicts wait only for the first two, which grow with the live traffic and not with the number
 * of keys. The others are bulk work, which the {@link BulkScans} pace.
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

  /** Deferred claims are looked up while fewer urgent slots than this wait or are under way. */
  private static final int DEFERRED_SLOTS_PER_SHARD = 48;

  /** With more sites than this, a lookup costs so much that fewer are. */
  private static final int FEW_SITES = 64;

  /** Of more than so many that wait for that, the oldest are left to the snapshots. */
  private static final int MOST_DEFERRED = 16_384;

  /** Between two parts of a scan that no verdict waits for. */
  private static final long PAUSE_MS = LinePace.PART_MS;

  /** What all sites' answers for one slot count for in the {@link BulkWindow}. */
  private static final int BYTES_PER_SLOT = 128;

  /**
   * After an outage, fewer at once would take too many round trips for the matches of a minute. An
   * ordinary takeover has few matches to find, and takes half as many.
   */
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
  private final IntArrayFIFOQueue deferred = new IntArrayFIFOQueue();
  private final BulkWindow scanWindow;
  private final BulkScans bulk;

  /** Lookups that prove cheap show nothing of what a scan costs, so they have their own. */
  private final BulkWindow lookupWindow = new BulkWindow(1);

  /** By shard, the beats of the replays that the next poll begins. */
  private final Map<Integer, Long> dueReplays = new TreeMap<>();

  private long replayBegunMs = Time.MIN_TIME;

  /** Lookups bring what it takes to evaluate the keys that were mentioned since this beat. */
  private long replayBeat;

  private PieceLimits limits = PieceLimits.USUAL;
  private long loading;
  private long replaying;

  // When the last answer to any scan ended, and when that was asked for.
  private long lastPageMs = Time.MIN_TIME;
  private long lastPageAskedMs;

  private long pendingAskedMs = Time.MIN_TIME;

  /** Whether the replay that a return has begun, or its lookups, are unfinished. */
  private boolean afterReturn;

  private long unrestated;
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
    this.scanWindow = new BulkWindow(streams.all().size());
    this.bulk = new BulkScans(dispatcher, scanWindow);
  }

  public void setLimits(PieceLimits limits) {
    this.limits = limits;
    bulk.setLimits(limits);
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
      queueSnapshot(stream, beats);
    }
    if (acquired != Shards.NONE) {

      lookupWindow.restart();
      scanWindow.restart();
    }
    dispatcher.acquire(starts, nowMs);
  }

  /** The beats only give it the same order of shards as the replay has. */
  private void queueSnapshot(SiteStream stream, Map<Integer, Long> beats) {
    boolean inPasses = alertLog.catalog().level().allows(FeatureLevel.V9);
    stream.nearKeysBeat = stream.loading() == Shards.NONE ? Long.MAX_VALUE : stream.nearKeysBeat;
    stream.snapshot.setScope(inPasses ? Scan.Scope.CLAIMS : Scan.Scope.SNAPSHOT);
    stream.snapshot.queue(beats);
    if (stream.snapshot.scope() == Scan.Scope.CLAIMS) {
      stream.nearKeys.queue(beats);
      stream.events.queue(beats);
    }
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
      stream.replaysFirstClaims = false;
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

  /** For a first claim that came before the sites had restated their near keys. */
  public void lookUpIfRoom(int slot) {
    deferred.enqueue(slot);
    if (deferred.size() > MOST_DEFERRED) {
      deferred.dequeueInt();
    }
  }

  private void lookUpDeferred() {
    long wanted = deferred.isEmpty() ? Shards.NONE : streams.lackingNearKeys();
    int room =
        DEFERRED_SLOTS_PER_SHARD
                * Long.bitCount(dispatcher.owned())
                * FEW_SITES
                / Math.max(FEW_SITES, streams.all().size())
            - urgentLookups.waitingSlots()
            - urgentLookups.slotsInFlight();
    while (!deferred.isEmpty() && (room > 0 || wanted == Shards.NONE)) {
      int slot = deferred.dequeueInt();
      if (Shards.contains(wanted, Slots.shardOf(slot))) {
        lookUp(slot, true);
        room--;
      }
    }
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
    if (streams.replaying() != replaying || streams.unrestated() != unrestated) {
      replaying = streams.replaying();
      unrestated = streams.unrestated();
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
    lookUpDeferred();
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
    boolean longReplay =
        sites.stream()
            .anyMatch(
                site -> site.replay.sinceBeat() < topology.beatOf(replayBegunMs - LONG_REPLAY_MS));
    boolean catchingUp = Math.abs(nowMs - replayBegunMs) < CATCH_UP_MS;

    for (BulkWindow window : List.of(scanWindow, lookupWindow)) {
      window.setOverdue(longReplay);
      window.setHurried(afterReturn || longReplay && catchingUp);
    }
    long delayMs = dispatcher.delayMs(nowMs);
    lookupWindow.poll(() -> delayMs, nowMs);
    boolean open = lookupWindow.isOpen(delayMs, nowMs);
    sites.forEach(site -> askForHeavySuspects(site, send));
    // Without room for further names, the lookups must not wait for them.
    boolean naming = sites.stream().anyMatch(site -> !site.suspects.isDone() && mayName(site));
    // Until all sites have named their suspects, a light one may yet turn out to be heavy.
    if (open) {
      lookUpSuspects(
          naming && catchingUp ? 1 : LEAST_SUSPECT_WEIGHT,
          afterReturn || longReplay ? LEAST_SUSPECT_SLOTS : LEAST_SUSPECT_SLOTS / 2);
    }
    boolean onlySuspects = catchingUp && (naming || suspects.hasWaiting(1));
    if (open && !onlySuspects && !suspects.hasWaiting(LEAST_SUSPECT_WEIGHT)) {
      while (!naming && suspects.hasWaiting(0)) {
        slowLookups.add(suspects.takeHeaviest());
      }
      lookUpOthers();
    }
    suspectLookups.forEachCursor(
        (stream, cursor) -> askIfHeard(stream, cursor, LinePace.LEAST_BYTES, send));
    int lookupBytes = Math.min(limits.bytes(lookupWindow.bytes()), LinePace.LEAST_BYTES);
    slowLookups.forEachCursor((stream, cursor) -> askIfHeard(stream, cursor, lookupBytes, send));
    if (Math.abs(nowMs - pendingAskedMs) < CATCH_UP_MS
        && delayMs < Timeouts.ALERT_DEADLINE_MS / 4
        && !streams.unheard().isEmpty()) {
      hurryReplays(sites, send);
    }
    // A long replay that leaves its keys undecided goes shard by shard, each after its snapshots.
    // That
    // needs no lookups, and a finished shard's checkpoint spares the next owner that work.
    boolean byShard =
        longReplay
            && (slowLookups.waitingSlots() > lookupWindow.bytes() / BYTES_PER_SLOT
                || sites.stream().anyMatch(site -> site.replaysFirstClaims));
    bulk.poll(
        sites,
        new BulkScans.Needs(onlySuspects, !deferred.isEmpty(), byShard),
        (site, scan, bytes) -> ask(site, scan, bytes, send),
        nowMs);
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
        .filter(
            site -> !site.bulk(false, false).isAsked() && site.replay.wantsMore(PAUSE_MS, nowMs))
        .filter(this::mayName)
        .sorted(Comparator.comparingLong(site -> site.replay.askedMs()))
        .limit(Math.max(0, HURRIED_SITES - asked))
        .forEach(site -> ask(site, site.replay, limits.bytes(bulk.lineBytes(site)), send));
  }

  private void lookUpSuspects(double leastWeight, int leastSlots) {
    if (!suspectLookups.mayBegin(nowMs)) {
      return;
    }
    int most = limits.items(SLOW_SLOTS_PER_SHARD) * Long.bitCount(dispatcher.owned());
    int slots = Math.min(most, leastSlots + lookupWindow.bytes() / BYTES_PER_SLOT);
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

  /** Suspects and replays only open keys, so they rest while the heap is full of those. */
  private boolean mayName(SiteStream site) {
    return dispatcher.quota().hasRoomForReplay(site.site);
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
        && !cursor.needsRepeat(
            stream.early.isEmpty() && stream.isCurrent(nowBeat) && !isQueued(cursor), nowMs)) {
      return;
    }
    long recentBeat = topology.beatOf(nowMs - RECENT_MS);
    long sinceBeat =
        switch (cursor.scope()) {
          // A site that was away for long must not hold itself up with all that it has said since.
          case MENTIONS -> cursor == stream.recent ? recentBeat : cursor.sinceBeat();
          case MISSED, SUSPECTS, HEAVY_SUSPECTS -> cursor.sinceBeat();
          case LOOKUP -> replayBeat;
          case SNAPSHOT, NEAR, EVENTS -> recentBeat;
          case CLAIMS -> Math.min(stream.nearKeysBeat, recentBeat);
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

  /**
   * Whether answers that were asked for no later are still coming, so that the queue may be here.
   */
  private boolean isQueued(ScanCursor cursor) {
    return lastPageAskedMs <= cursor.askedMs() && nowMs - lastPageMs < Timeouts.ROUND_TRIP_MS;
  }

  /** Notes a site's live statements. */
  public void onReports(int statements) {
    bulk.onLive(statements, nowMs);
  }

  /** Takes the time of a page. Call it before the cursor moves on. */
  public void timePage(SiteStream stream, ScanCursor scan, Scan.Page page, long atMs) {
    long tookMs = Math.max(0, atMs - scan.askedMs());
    if (page.last()) {
      lastPageMs = atMs;
      lastPageAskedMs = scan.askedMs();
    }
    if (scan.timesNextPage() && scan != stream.heavySuspects) {
      long delayMs = stream.pace.onAnswer(tookMs);
      lookupWindow.onAnswer(delayMs);
      scanWindow.onAnswer(delayMs);
    }
    if (scan.isTimed()
        && page.last()
        && page.nextSlot() < Slots.END
        && scan == stream.bulk(false, false)) {
      bulk.onPart(stream, scan.askedBytes(), tookMs);
    }
  }

  public void forEachLookup(BiConsumer<SiteStream, ScanCursor> action) {
    urgentLookups.forEachCursor(action);
    suspectLookups.forEachCursor(action);
    slowLookups.forEachCursor(action);
  }

  public void onLookupPage(SiteStream stream, ScanCursor scan, int statements) {
    // The matches that an outage has held back come first.
    if (scan.askedBytes() == Scan.URGENT && Math.abs(nowMs - replayBegunMs) >= CATCH_UP_MS) {
      bulk.onLookupAnswer(statements, streams.all().size(), nowMs);
    }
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

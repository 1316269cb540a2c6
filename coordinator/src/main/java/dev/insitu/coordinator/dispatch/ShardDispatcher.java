package dev.insitu.coordinator.dispatch;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.shard.Shard;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.RescanRequest;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneCompiler;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Hands statements to the shards that this coordinator owns. It gathers them until the reports of a
 * beat are in, and gives each shard its batch together with a context that accounts for exactly the
 * statements so far. A shard with no statements and nothing open is left alone.
 */
public final class ShardDispatcher {
  /** What waits for one shard's next batch. */
  private static final class Gathered {
    final List<ShardBatch.Statements> statements = new ArrayList<>(0);

    /** What the quota has charged for each of those. */
    final LongList charges = new LongArrayList(0);

    final IntList lookedUp = new IntArrayList(0);
    final Map<RescanRequest.Scope, RescanRequest> rescans = new LinkedHashMap<>(0);
  }

  private final Topology topology;

  private final ShardEnvironment environment;
  private final SiteStreams sites;
  private final List<Shard> shards;
  private final SiteQuota quota;
  private final UnreadEvents unread;
  private final Int2ObjectMap<LaneEntry> lanes = new Int2ObjectAVLTreeMap<>();
  private final LaneCompiler compiler = new LaneCompiler();
  private final List<Gathered> gathered = new ArrayList<>();
  private long statements;

  private long catalogVersion;

  /** The same, once compiling has ended. */
  private volatile long compiledVersion;

  private long owned;

  // Sets of shards: with statements, that must hear of a change, and that have missed a move.
  private long withStatements;
  private long changed;
  private long moved;
  private long withUnrevised;

  private long unrevisedVersion;
  private boolean newReports;

  /** Whether some of what has been gathered is for alerts that a takeover has already delayed. */
  private boolean behind;

  private long watermark;
  private long promptWatermark;
  private long slowMs = Time.MIN_TIME;
  private final Map<SiteId, Long> lastSlowMs = new HashMap<>();
  private List<SiteStream> slow = List.of();
  private long previewedWatermark;
  private long beat;
  private long polledMs;
  private long acquiredMs = Time.MIN_TIME;

  public ShardDispatcher(Topology topology, ShardEnvironment environment, SiteStreams sites) {
    this.topology = topology;

    this.environment = environment;
    this.sites = sites;
    this.shards =
        IntStream.range(0, Shards.COUNT)
            .mapToObj(id -> new Shard(id, environment))
            .collect(Collectors.toCollection(ArrayList::new));
    shards.forEach(shard -> gathered.add(new Gathered()));
    this.quota = new SiteQuota(environment.memory(), environment.sites());
    this.unread =
        new UnreadEvents(environment, topology.beatMs(), (long) (2 * quota.mostOverdraftBytes()));
  }

  public SiteQuota quota() {
    return quota;
  }

  public UnreadEvents unread() {
    return unread;
  }

  /** Logs the events among statements that no shard gets. */
  public void logUnread(SiteId site, List<Statement> dropped, boolean isReadable, long nowMs) {
    if (!dropped.isEmpty()) {
      List<Lane> all = lanes.values().stream().map(entry -> entry.lane).toList();
      unread.log(site, dropped, id -> isReadable ? lane(id) : null, all, nowMs);
    }
  }

  /** Brings all shards up to date, and has them do their slow chores. */
  public void tick(long nowMs, BiConsumer<SiteId, Message> send) {
    quota.startRound(send);
    dispatch(Shards.ALL, nowMs);
    Shards.forEach(owned, id -> shards.get(id).tick());
  }

  public Shard shard(int id) {
    return shards.get(id);
  }

  public long owned() {
    return owned;
  }

  /** The version of the catalog that the shards' next batches go by. */
  public long catalogVersion() {
    return catalogVersion;
  }

  /** How many statements it has ever been given. */
  public long statements() {
    return statements;
  }

  /** For how long a batch or an urgent key has been waiting for its shard. */
  public long delayMs(long nowMs) {
    return longestWaitMs(Shard::waitingSinceMs, nowMs);
  }

  /** Whether the shard has applied all statements and announcements that have been taken in. */
  public boolean isApplied(int shard) {
    return !Shards.contains(withStatements | changed, shard)
        && shards.get(shard).mailboxSinceMs() == Time.MAX_TIME;
  }

  /** For how long a batch has been waiting for its shard. */
  public long mailboxDelayMs(long nowMs) {
    return longestWaitMs(Shard::mailboxSinceMs, nowMs);
  }

  private long longestWaitMs(ToLongFunction<Shard> sinceMs, long nowMs) {
    long earliestMs = nowMs;
    for (int id = 0; id < Shards.COUNT; id++) {
      earliestMs = Math.min(earliestMs, sinceMs.applyAsLong(shards.get(id)));
    }
    return nowMs - earliestMs;
  }

  public List<ShardStats> stats() {
    List<ShardStats> stats = new ArrayList<>();
    Shards.forEach(owned, id -> stats.add(shards.get(id).stats(polledMs)));
    return stats;
  }

  /** Whether there is a catalog, and every shard has what it needs of every heard site. */
  public boolean isReady() {
    return catalogVersion > 0
        && (owned == Shards.NONE
            || sites.all().stream()
                .allMatch(
                    stream ->
                        !stream.heard
                            || stream.isComplete()
                                && lanes.values().stream()
                                    .allMatch(lane -> lane.isOpenAt(stream.site))));
  }

  /** Whether some shard has yet to finish a rescan that the statements so far call for. */
  public boolean isRescanning(int lane, int rule) {
    return IntStream.range(0, Shards.COUNT)
        .filter(id -> Shards.contains(owned, id))
        .anyMatch(
            id ->
                gathered.get(id).rescans.keySet().stream().anyMatch(it -> it.covers(lane, rule))
                    || shards.get(id).isRescanning(lane, rule));
  }

  /** Whether some heard site has yet to name the keys that the last owner may have left open. */
  public boolean isReplaying() {
    return sites.scanning().stream().anyMatch(stream -> stream.heard && !stream.replay.isDone());
  }

  /** When a site last became heard or unheard. */
  public long sitesChangedMs() {
    return sites.changedMs();
  }

  public List<SiteStream> slowSites() {
    return slow;
  }

  /** When some site was last slow, so that its own keys waited for it. */
  public long slowMs() {
    return slowMs;
  }

  /** Whether the site has been slow, or has come or gone, since this instant. */
  public boolean wasDisturbed(SiteId site, long sinceMs) {
    return environment.sites().atSeat(site.seat()) == null
        || Math.max(sites.of(site).changedMs, lastSlowMs.getOrDefault(site, Time.MIN_TIME))
            >= sinceMs;
  }

  /** When it last took a shard over. */
  public long acquiredMs() {
    return acquiredMs;
  }

  /** The lanes as they are now. */
  public List<EvaluationContext> contexts(long nowMs) {
    return contexts(sites.positions(), nowMs);
  }

  private List<EvaluationContext> contexts(List<SitePosition> positions, long nowMs) {
    return lanes.values().stream()
        .map(
            entry ->
                EvaluationContext.of(
                    nowMs, topology, entry.lane, entry.covered, entry.allowances, positions))
        .toList();
  }

  /** Starts to evaluate shards, each from its own checkpoint. */
  public void acquire(List<Command.Checkpoint> starts, long nowMs) {
    ShardBatch first = firstBatch(nowMs);
    for (Command.Checkpoint start : starts) {
      owned |= start.shards();
      acquiredMs = nowMs;
      Shards.forEach(start.shards(), id -> shards.get(id).acquire(start, first));
    }
  }

  /** Makes a shard that takes statements, but whose keys come from another owner. */
  public void beginCopy(int shard, Command.Checkpoint start, long nowMs) {
    ShardBatch first = firstBatch(nowMs);
    owned |= Shards.only(shard);
    shards.get(shard).beginCopy(start, first);
  }

  /** Takes the shards and the allowances of a dispatcher that knows other sites. */
  public void takeOver(ShardDispatcher earlier, long nowMs) {
    earlier.followCatalog();
    earlier.dispatch(Shards.ALL, nowMs);
    followCatalog();
    earlier.forEachAllowance(
        (site, allowance) -> {
          if (environment.sites().atSeat(site.seat()) != null) {
            take(site, allowance, true, Long.MAX_VALUE);
          }
        });
    ShardBatch first = firstBatch(nowMs);
    owned = earlier.owned;
    earlier.owned = Shards.NONE;
    // One that has just been dropped must free its heap before it can be acquired again.
    Collections.copy(shards, earlier.shards);
    shards.forEach(shard -> shard.relist(environment, first));
  }

  private ShardBatch firstBatch(long nowMs) {
    // A checkpoint or a copy may have keys of a lane that has only just been added.
    followCatalog();
    ShardBatch.Sites known = sites.forShards();
    return new ShardBatch(
        List.of(), IntList.of(), known, contexts(known.positions(), nowMs), false);
  }

  /** Shows each site's last announcement for each rule. */
  public void forEachAllowance(BiConsumer<SiteId, Statement.Allowance> action) {
    lanes.values().forEach(entry -> entry.forEachAnnouncement(action));
  }

  /**
   * Takes an announcement that was the site's last before a report which has come since. A shard
   * whose keys were weighed under it is rescanned if a later one is higher.
   */
  public void inherit(
      SiteId site, Statement.Allowance allowance, long report, long sinceBeat, int shard) {
    LaneEntry entry = lanes.get(allowance.lane());
    LaneRule rule = entry == null ? null : entry.lane.member(allowance.rule());
    if (entry == null || rule == null) {
      return;
    }
    Steps own = entry.allowances.of(rule, site);
    if (own != null && entry.announcedBefore(rule, site) > report) {
      rescan(
          Shards.only(shard),
          new RescanRequest(
              new RescanRequest.Scope(allowance.lane(), rule.id()),
              riseOf(entry, allowance.level(), own),
              sinceBeat));
    } else {
      entry.onAnnounced(rule.id(), site, report);
      take(site, allowance, own == null, sinceBeat);
    }
  }

  /** Drops all other shards, and the allowances too if no more reports will come. */
  public void retain(long kept, boolean active) {
    // A shard still logs the events that were gathered for it.
    dispatch(withStatements & ~kept, Math.max(polledMs, acquiredMs));
    Shards.forEach(
        owned & ~kept,
        id -> {
          shards.get(id).release();
          release(gathered.set(id, new Gathered()));
        });
    owned &= kept;
    if (!active) {
      lanes.values().forEach(entry -> entry.allowances = entry.allowances.withoutAnnouncements());
    }
  }

  /** Compiles the lanes that the alert log has gained or changed. */
  public void followCatalog() {
    Message.Catalog catalog = environment.alertLog().catalog();
    if (catalog.version() == catalogVersion) {
      return;
    }
    if (environment.alertLog().ruleSet().readableSince(catalogVersion) != catalogVersion) {
      // The log has gone back in time, and may have given the ids of these lanes to others.
      lanes.clear();
    }
    catalogVersion = catalog.version();
    lanes.keySet().retainAll(catalog.lanes().stream().map(LaneSpec::id).toList());
    for (Lane lane : compiler.compile(catalog).values()) {
      lanes.computeIfAbsent(
                  lane.id(), id -> new LaneEntry(lane, environment.sites(), topology.roster()))
              .lane =
          lane;
    }
    compiledVersion = catalogVersion;
    onChanged();
  }

  /** Any thread may ask. */
  public boolean hasCompiledCatalog() {
    return compiledVersion == environment.alertLog().catalog().version();
  }

  /** Any thread may ask. */
  public Collection<Lane> compiledLanes() {
    return compiler.latest();
  }

  /**
   * Gives the shards what is due, unless more of this beat's reports are about to come. Alerts that
   * a takeover has delayed do not wait for those.
   */
  public void poll(long nowMs) {
    polledMs = nowMs;
    long nowBeat = topology.beatOf(nowMs) - 1;
    if (owned == Shards.NONE) {
      return;
    }
    if (newReports || nowBeat != beat) {
      long closed = sites.watermark(nowBeat);
      long prompt = sites.promptWatermark(nowBeat);
      if (prompt < nowBeat
          && prompt >= nowBeat - 1
          && nowMs - topology.timeOf(nowBeat) < Timeouts.HEARTBEAT_INTERVAL_MS
          && changed == Shards.NONE
          && !behind) {
        return;
      }
      long previewed = sites.previewedWatermark(nowBeat);
      List<SiteStream> slowNow = sites.slow();
      if (closed != watermark
          || prompt != promptWatermark
          || !slowNow.equals(slow)
          || previewed != previewedWatermark
          || nowBeat != beat) {
        onMoved();
        noteUnrevised();
      }
      watermark = closed;
      promptWatermark = prompt;
      slow = slowNow;
      slowMs = slow.isEmpty() ? slowMs : nowMs;
      slow.forEach(stream -> lastSlowMs.put(stream.site, nowMs));
      previewedWatermark = previewed;
      beat = nowBeat;
      newReports = false;
    }
    behind = false;
    long due = withStatements | changed | moved & withUnrevised;
    for (long left = owned & ~due; left != 0; left &= left - 1) {
      Shard.Interest interest = shards.get(Long.numberOfTrailingZeros(left)).interest();
      long bit = Long.lowestOneBit(left);
      due |=
          interest == Shard.Interest.POLLS
              ? bit
              : interest == Shard.Interest.BEATS ? bit & moved : 0;
    }
    dispatch(due, nowMs);
  }

  /** Brings these shards up to date at once. */
  public void dispatch(long wanted, long nowMs) {
    long due = wanted & owned;
    if (due != Shards.NONE) {
      ShardBatch.Sites known = sites.forShards();
      List<EvaluationContext> contexts = contexts(known.positions(), nowMs);
      Shards.forEach(
          due,
          id -> {
            Gathered own = gathered.set(id, new Gathered());
            shards
                .get(id)
                .deliver(
                    new ShardBatch(
                        own.statements, own.lookedUp, known, contexts, Shards.contains(moved, id)),
                    nowMs,
                    () -> release(own));
            if (!own.rescans.isEmpty()) {
              shards.get(id).rescan(List.copyOf(own.rescans.values()));
            }
          });
    }
    withStatements &= owned & ~due;
    changed &= owned & ~due;
    withUnrevised &= ~(due & moved);
    moved &= ~due;
  }

  private void release(Gathered taken) {
    for (int i = 0; i < taken.statements.size(); i++) {
      quota.release(taken.statements.get(i).site(), taken.charges.getLong(i));
    }
  }

  /** Null if the lane has ended. */
  public @Nullable Lane lane(int id) {
    LaneEntry entry = lanes.get(id);
    return entry == null ? null : entry.lane;
  }

  public boolean canRead(long siteCatalog) {
    followCatalog();
    return environment.alertLog().ruleSet().readableSince(siteCatalog) <= catalogVersion;
  }

  /**
   * The rules that were put or went live while the site was away are part of its backlog. So it is
   * left out for each of them until it has caught up with that one.
   *
   * @param lastBeat the last that it is known to have reported before it left, if any is
   * @param isOwner false for a standby too, which has the allowances only once a copy has ended
   */
  public void onReturned(SiteId site, long lastBeat, boolean isOwner, long nowMs) {
    long leftBeat =
        Math.min(lastBeat, topology.beatOf(sites.of(site).changedMs))
            - topology.beatOf(Timeouts.ALERT_DEADLINE_MS);
    lanes
        .values()
        .forEach(
            entry ->
                entry.onReturned(
                    site,
                    topology.beatOf(nowMs),
                    fromMs -> topology.beatOf(fromMs) > leftBeat,
                    isOwner));
  }

  /** While a rule is held, the shards neither evaluate its backlog nor pull for it. */
  public void setHeld(Predicate<LaneRule> isHeld) {
    for (LaneEntry entry : lanes.values()) {
      for (LaneRule rule : entry.lane.members()) {
        boolean held = isHeld.test(rule);
        if (held != entry.allowances.isHeld(rule.id())) {
          entry.allowances = entry.allowances.withHeld(entry.lane, rule, held);
          onChanged();
        }
      }
    }
  }

  /** It lasts until the site has caught up with the rule. */
  public void leaveOut(int lane, LaneRule rule, SiteId site) {
    LaneEntry entry = Objects.requireNonNull(lanes.get(lane));
    if (!entry.allowances.leftOut(rule).contains(site)) {
      entry.allowances = entry.allowances.withLeftOut(entry.lane, rule, site, true);
      onChanged();
    }
  }

  /** Returns the statements whose shard or lane is not here. */
  public List<Statement> add(SiteId site, List<Statement> more, Sieve.Source source) {
    for (Statement statement : more) {
      if (statement instanceof Statement.Allowance allowance
          && lanes.containsKey(allowance.lane())) {
        lanes.get(allowance.lane()).onAnnounced(allowance.rule(), site, source.next());
      }
    }
    return add(site, more, source.sinceBeat(), source.kind());
  }

  /**
   * A replay from the given beat would reopen all that the statements open. Returns those whose
   * shard or lane is not here.
   */
  public List<Statement> add(
      SiteId site, List<Statement> more, long sinceBeat, ShardBatch.Kind kind) {
    List<Statement> strays = new ArrayList<>(0);
    statements += more.size();

    long begun = Shards.NONE;
    boolean inBulk =
        more.size() * Shards.COUNT >= Message.Reports.BULK * Long.bitCount(owned)
            || isCatchUp(site, more);
    long withNews = kind == ShardBatch.Kind.ANSWERS ? shardsWithNews(site, more) : Shards.NONE;
    for (Statement statement : more) {
      Statement.OfKey ofKey = statement.ofKey();
      if (statement instanceof Statement.Allowance allowance) {
        take(
            site,
            allowance,
            kind != ShardBatch.Kind.NEWS && kind != ShardBatch.Kind.ANSWERS,
            sinceBeat);
      } else if (ofKey != null) {
        int id = Shards.of(ofKey.key());
        if (!Shards.contains(owned, id) || !lanes.containsKey(ofKey.lane())) {
          strays.add(statement);
        } else {
          List<ShardBatch.Statements> list = gathered.get(id).statements;
          if (!Shards.contains(begun, id)) {
            begun |= Shards.only(id);
            ShardBatch.Kind own = Shards.contains(withNews, id) ? ShardBatch.Kind.NEWS : kind;
            list.add(new ShardBatch.Statements(site, own, inBulk, sinceBeat, new ArrayList<>()));
          }
          list.get(list.size() - 1).list().add(ofKey);
        }
      }
    }
    long allBytes = 0;
    for (long left = begun; left != Shards.NONE; left &= left - 1) {
      Gathered own = gathered.get(Long.numberOfTrailingZeros(left));
      long bytes = SiteQuota.bytesOf(own.statements.get(own.statements.size() - 1).list());
      own.charges.add(bytes);
      allBytes += bytes;
    }
    quota.charge(site, allBytes);
    withStatements |= begun;
    sites.of(site).worked |=
        begun != Shards.NONE && (kind == ShardBatch.Kind.NEWS || kind == ShardBatch.Kind.ANSWERS);
    behind |= kind == ShardBatch.Kind.RECENT;
    return strays;
  }

  /**
   * The shards for which some answers hold an event whose windows may not have been ruled out. Its
   * beat is not closed yet, or a rule has yet to come to it: at the site, or in a rescan.
   */
  private long shardsWithNews(SiteId site, List<Statement> answers) {
    long found = Shards.NONE;
    Map<Integer, Long> checkedBeats = new HashMap<>();
    for (Statement statement : answers) {
      if (statement instanceof Statement.Push push) {
        int id = Shards.of(push.key());
        if (push.savedBeat()
                > checkedBeats.computeIfAbsent(push.lane(), it -> checkedBeat(it, site))
            || !gathered.get(id).rescans.isEmpty()
            || shards.get(id).isRescanning()) {
          found |= Shards.only(id);
        }
      }
    }
    return found;
  }

  private long checkedBeat(int lane, SiteId site) {
    LaneEntry entry = lanes.get(lane);
    return entry == null ? Long.MAX_VALUE : entry.checkedBeat(sites.of(site));
  }

  /** A report for lagging rules ends with their watermarks. */
  public boolean isCatchUp(SiteId site, List<Statement> report) {
    if (report.isEmpty() || !(report.get(report.size() - 1) instanceof Statement.Allowance last)) {
      return false;
    }
    LaneEntry entry = lanes.get(last.lane());
    LaneRule rule = entry == null ? null : entry.lane.member(last.rule());
    return entry != null && rule != null && entry.allowances.watermarkOf(rule, site).lags();
  }

  public void rescan(long some, RescanRequest request) {
    if (request.fromMs() < Time.MAX_TIME) {
      Shards.forEach(
          some & owned,
          id -> gathered.get(id).rescans.merge(request.scope(), request, RescanRequest::merge));
      changed |= some & owned;
    }
  }

  public void onLookedUp(int slot, boolean urgent) {
    behind |= urgent;
    gathered.get(Slots.shardOf(slot)).lookedUp.add(slot);
    withStatements |= Shards.only(Slots.shardOf(slot));
  }

  public void onReports() {
    newReports = true;
  }

  /** Something has happened that keys may be waiting for. */
  public void onMoved() {
    moved = Shards.ALL;
  }

  /** The lanes or the unheard sites have changed, which every shard must know. */
  public void onChanged() {
    onMoved();
    changed = owned;
    newReports = true;
  }

  /**
   * A first allowance is no rise: until it is known, no key near a match is ruled out. But a rule
   * that joins a running lane has yet to be tried on the claims that stood before it. A scan that
   * restates an allowance says itself whether that is news.
   */
  private void take(SiteId site, Statement.Allowance allowance, boolean restated, long sinceBeat) {
    LaneEntry entry = lanes.get(allowance.lane());
    LaneRule rule = entry == null ? null : entry.lane.member(allowance.rule());
    if (entry == null || rule == null || !entry.lane.covers(site.name())) {
      return;
    }
    if (entry.takeProgress(
        rule, sites.of(site), allowance, topology.beatOf(sites.of(site).changedMs))) {
      onMoved();
    }
    Steps before = entry.allowances.of(rule, site);
    if (!Objects.equals(allowance.level(), before)) {
      entry.allowances = entry.allowances.with(entry.lane, rule, site, allowance.level());
      long openedFromMs = rule.joinsRunningLane() ? rule.fromMs() : Time.MAX_TIME;

      if (!restated) {
        rescan(
            Shards.ALL,
            new RescanRequest(
                new RescanRequest.Scope(allowance.lane(), rule.id()),
                before == null ? openedFromMs : riseOf(entry, before, allowance.level()),
                sinceBeat));
      }
      onMoved();
    }
  }

  /** The first instant at which an allowance has risen, or {@link Time#MAX_TIME}. */
  private long riseOf(LaneEntry entry, Steps before, Steps after) {
    // A site forgets the steps that no window holds any more, which is no rise.
    long floorMs = entry.lane.neededFromMs(polledMs);
    return after.forgetBefore(floorMs).firstAbove(before.forgetBefore(floorMs));
  }

  /** Each shard looks for its own new records, so that this thread need not read any. */
  private void noteUnrevised() {
    long version = environment.alertLog().unrevised().version();
    if (version != unrevisedVersion) {
      unrevisedVersion = version;
      withUnrevised = Shards.ALL;
    }
  }
}

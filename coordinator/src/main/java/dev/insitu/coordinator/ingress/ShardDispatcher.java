package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.evaluation.Allowances;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.shard.Shard;
import dev.insitu.coordinator.shard.ShardBatch;
import dev.insitu.coordinator.shard.ShardEnvironment;
import dev.insitu.coordinator.shard.ShardStats;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.LaneSpec;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Roster;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Hands statements to the shards that this coordinator owns. It gathers them until the reports of a
 * beat are in, and gives each shard its batch together with a context that accounts for exactly the
 * statements so far. A shard with no statements and nothing open is left alone.
 */
public final class ShardDispatcher {
  /** A compiled lane, the sites that it covers, and their allowances. */
  private static final class LaneEntry {
    Lane lane;
    final List<SiteId> covered;
    Allowances allowances;

    LaneEntry(Lane lane, SiteIds sites, Roster roster) {
      this.lane = lane;
      this.covered = sites.all().stream().filter(site -> lane.covers(site.name())).toList();
      this.allowances = new Allowances(sites, roster);
    }
  }

  private final Topology topology;

  private final ShardEnvironment environment;
  private final SiteStreams sites;
  private final List<Shard> shards;
  private final Map<Integer, LaneEntry> lanes = new TreeMap<>();
  private final List<List<ShardBatch.Statements>> gathered = new ArrayList<>();
  private final long[] rescanFromMs = new long[Shards.COUNT];

  private long catalogVersion;
  private long owned;

  // Sets of shards: with statements, that must hear of a change, and that have missed a move.
  private long withStatements;
  private long changed;
  private long moved;
  private long withUnrevised;

  private long unrevisedVersion;
  private boolean newReports;
  private long watermark;
  private long beat;

  public ShardDispatcher(Topology topology, ShardEnvironment environment, SiteStreams sites) {
    this.topology = topology;

    this.environment = environment;
    this.sites = sites;
    this.shards =
        IntStream.range(0, Shards.COUNT).mapToObj(id -> new Shard(id, environment)).toList();
    shards.forEach(shard -> gathered.add(new ArrayList<>()));
    Arrays.fill(rescanFromMs, Time.MAX_TIME);
  }

  public Shard shard(int id) {
    return shards.get(id);
  }

  public long owned() {
    return owned;
  }

  public List<ShardStats> stats() {
    List<ShardStats> stats = new ArrayList<>();
    Shards.forEach(owned, id -> stats.add(shards.get(id).stats()));
    return stats;
  }

  /** Whether there is a catalog, and every shard has what it needs of every heard site. */
  public boolean isReady() {
    return catalogVersion > 0
        && (owned == Shards.NONE
            || sites.all().stream()
                .allMatch(
                    stream ->
                        !stream.heard || stream.isComplete() && hasOpenedAllLanes(stream.site)));
  }

  /** The lanes as they are now. */
  public List<EvaluationContext> contexts(long nowMs) {
    List<SitePosition> positions = sites.positions();
    return lanes.values().stream()
        .map(
            entry ->
                EvaluationContext.of(
                    nowMs, topology, entry.lane, entry.covered, entry.allowances, positions))
        .toList();
  }

  /**
   * Starts to evaluate these shards. The {@link ReportReceiver} must already know what they lack.
   */
  public void acquire(long more, long nowMs) {
    owned |= more;
    ShardBatch first = new ShardBatch(List.of(), contexts(nowMs), false);
    Shards.forEach(more, id -> shards.get(id).acquire(first));
  }

  /** Drops all other shards, and the allowances too if no more reports will come. */
  public void retain(long kept, boolean active) {
    Shards.forEach(
        owned & ~kept,
        id -> {
          shards.get(id).release();
          gathered.get(id).clear();
          rescanFromMs[id] = Time.MAX_TIME;
        });
    owned &= kept;
    if (!active) {
      lanes
          .values()
          .forEach(
              entry -> entry.allowances = new Allowances(environment.sites(), topology.roster()));
    }
  }

  /** Compiles the lanes that the alert log has gained or changed. */
  public void followCatalog() {
    Message.Catalog catalog = environment.alertLog().catalog();
    if (catalog.version() == catalogVersion) {
      return;
    }
    catalogVersion = catalog.version();
    lanes.keySet().retainAll(catalog.lanes().stream().map(LaneSpec::id).toList());
    for (LaneSpec spec : catalog.lanes()) {
      LaneEntry known = lanes.get(spec.id());
      if (known == null) {
        lanes.put(
            spec.id(),
            new LaneEntry(
                new Lane(spec, catalog.streams()), environment.sites(), topology.roster()));
      } else if (!known.lane.spec().equals(spec)
          || !catalog.streams().contains(known.lane.stream())) {
        known.lane = new Lane(spec, catalog.streams(), known.lane);
      }
    }
    onChanged();
  }

  /** Gives the shards what is due, unless more of this beat's reports are about to come. */
  public void poll(long nowMs) {
    long nowBeat = topology.beatOf(nowMs) - 1;
    if (owned == Shards.NONE) {
      return;
    }
    if (newReports || nowBeat != beat) {
      long closed = sites.watermark(nowBeat);
      if (closed < nowBeat
          && closed >= nowBeat - 1
          && nowMs - topology.timeOf(nowBeat) < Timeouts.HEARTBEAT_INTERVAL_MS
          && changed == Shards.NONE) {
        return;
      }
      if (closed != watermark || nowBeat != beat) {
        onMoved();
        noteUnrevised();
      }
      watermark = closed;
      beat = nowBeat;
      newReports = false;
    }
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
    List<EvaluationContext> contexts = due == Shards.NONE ? List.of() : contexts(nowMs);
    Shards.forEach(
        due,
        id -> {
          List<ShardBatch.Statements> statements =
              gathered.get(id).isEmpty() ? List.of() : gathered.set(id, new ArrayList<>());
          shards.get(id).deliver(new ShardBatch(statements, contexts, Shards.contains(moved, id)));
          if (rescanFromMs[id] < Time.MAX_TIME) {
            shards.get(id).rescan(rescanFromMs[id]);
            rescanFromMs[id] = Time.MAX_TIME;
          }
        });
    withStatements &= owned & ~due;
    changed &= owned & ~due;
    withUnrevised &= ~(due & moved);
    moved &= ~due;
  }

  boolean canRead(long siteCatalog) {
    followCatalog();
    return environment.alertLog().ruleSet().readableSince(siteCatalog) <= catalogVersion;
  }

  boolean hasOpenedAllLanes(SiteId site) {
    return lanes.values().stream()
        .allMatch(
            entry ->
                !entry.lane.covers(site.name())
                    || entry.lane.members().stream()
                        .allMatch(rule -> entry.allowances.of(rule, site) != null));
  }

  void add(SiteId site, List<Statement> statements, long wanted, ShardBatch.Kind kind) {
    long begun = Shards.NONE;
    boolean inBulk =
        statements.size() * Shards.COUNT >= Message.Reports.BULK * Long.bitCount(owned);
    for (Statement statement : statements) {
      if (statement instanceof Statement.Allowance allowance) {
        take(site, allowance, kind == ShardBatch.Kind.RESTATED);
      } else if (statement instanceof Statement.OfKey ofKey
          && Shards.contains(owned & wanted, Shards.of(ofKey.key()))) {
        int id = Shards.of(ofKey.key());
        List<ShardBatch.Statements> list = gathered.get(id);
        if (!Shards.contains(begun, id)) {
          begun |= Shards.only(id);
          list.add(new ShardBatch.Statements(site, kind, inBulk, new ArrayList<>()));
        }
        list.get(list.size() - 1).list().add(ofKey);
      }
    }
    withStatements |= begun;
  }

  void rescan(long some, long fromMs) {
    if (fromMs < Time.MAX_TIME) {
      Shards.forEach(some & owned, id -> rescanFromMs[id] = Math.min(rescanFromMs[id], fromMs));
      changed |= some & owned;
    }
  }

  void onAllKeysOf(SiteId site, long some) {
    Shards.forEach(
        some & owned,
        id ->
            gathered
                .get(id)
                .add(
                    new ShardBatch.Statements(
                        site, ShardBatch.Kind.ALL_RESTATED, false, List.of())));
    withStatements |= some;
  }

  void onReports() {
    newReports = true;
  }

  /** Something has happened that keys may be waiting for. */
  void onMoved() {
    moved = Shards.ALL;
  }

  /** The lanes or the unheard sites have changed, which every shard must know. */
  void onChanged() {
    onMoved();
    changed = owned;
    newReports = true;
  }

  /**
   * A first allowance is no rise: until it is known, no key near a match is ruled out. But a rule
   * that joins a running lane has yet to be tried on the claims that stood before it.
   */
  private void take(SiteId site, Statement.Allowance allowance, boolean restated) {
    LaneEntry entry = lanes.get(allowance.lane());
    LaneRule rule = entry == null ? null : entry.lane.member(allowance.rule());
    if (entry == null || rule == null || !entry.lane.covers(site.name())) {
      return;
    }
    Steps before = entry.allowances.of(rule, site);
    if (!Objects.equals(allowance.level(), before)) {
      entry.allowances = entry.allowances.with(entry.lane, rule, site, allowance.level());
      boolean joins = !restated && rule.id() > 0 && rule.fromMs() > Time.MIN_TIME;
      long openedFromMs = joins ? rule.fromMs() : Time.MAX_TIME;
      rescan(Shards.ALL, before == null ? openedFromMs : allowance.level().firstAbove(before));
      onMoved();
    }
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

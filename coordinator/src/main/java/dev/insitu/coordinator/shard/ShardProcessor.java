package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.marks.EarlierEventMarker;
import dev.insitu.coordinator.marks.KnownEventScan;
import dev.insitu.coordinator.marks.RecoveredEvents;
import dev.insitu.coordinator.memory.HeapUse;
import dev.insitu.coordinator.memory.KeySpiller;
import dev.insitu.coordinator.pending.ListedKeyScan;
import dev.insitu.coordinator.pending.ListedWindows;
import dev.insitu.coordinator.query.QueryExecutor;
import dev.insitu.coordinator.revision.Revisions;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard that this coordinator owns. Each turn does a bounded amount of work: first the due keys,
 * with the lanes taking turns, and only then revisions, clients' questions and scans.
 */
final class ShardProcessor {
  /** An urgent key waits for a turn of every other busy shard, so turns are a few keys long. */
  private static final long TURN_UNITS = BackgroundWork.INLINE_UNITS / 16;

  /** A turn takes so many steps of revisions and of questions, and scans so many keys. */
  private static final int STEPS_PER_TURN = 8;

  private static final int SCANNED_PER_TURN = 256;

  /**
   * A lost site's events are written to the log while fewer than so many are on their way. A large
   * one counts as several.
   */
  private static final int MOST_UNLOGGED = 256;

  /** Every key sheds what has expired once in so many ticks. */
  private static final int EXPIRY_ROUNDS = 600;

  /**
   * A batch or a tick looks at every open key, and earns the turn this much work for each.
   * Otherwise those chores would grow with a backlog until no time was left to work it off. A turn
   * does each chore only once, however long it has waited, or late turns would make each other
   * longer.
   */
  private static final long UNITS_PER_OPEN_KEY = 500;

  /** A backlog that has had no idle worker for so many ticks takes a turn at each further one. */
  private static final int MOST_BUSY_TICKS = 5;

  private final int id;
  private final ShardEnvironment environment;
  private final Executor mailbox;
  private final KeyCoverage coverage;
  private final ShardProgress progress;
  private final Map<Integer, LaneState> lanes = new TreeMap<>();
  private final Map<Integer, LaneEvaluator> evaluators = new TreeMap<>();
  private final Map<String, Long> workByRule = new HashMap<>();

  private final Rescans rescans = new Rescans(lanes);
  private final OwedReplay owedReplay = new OwedReplay(lanes.values());
  private final RecoveredEvents recovered;
  private final KnownEventScan knownScan;
  private final EarlierEventMarker earlier;
  private final ListedWindows listed;
  private final ListedKeyScan listedScan;
  private final Revisions revisions;
  private final QueryExecutor queries;
  private final KeySpiller spiller;

  private Set<String> unheard = Set.of();
  private long nowMs;
  private long earnedUnits;

  /** How many ticks in a row have found postponed keys, with no idle worker in between. */
  private long busyTicks;

  /** Whether the watermark or the beat has moved since the last turn. */
  private boolean moved;

  /** Whether the heard sites have named the keys that a takeover or their absence has left open. */
  private boolean replayed;

  private boolean lacksEvents = true;

  private @Nullable KeyScan lostSiteScan;
  private KeyScan expiry = new KeyScan(KeyStateStore.Selection.EXPIRABLE);
  private long expiryKeys;
  private double expiryCredit;

  ShardProcessor(
      int id,
      ShardEnvironment environment,
      Command.Checkpoint start,
      ShardBatch first,
      Executor mailbox) {
    this.id = id;
    this.environment = environment;
    this.mailbox = mailbox;
    this.coverage = new KeyCoverage(environment.output());
    this.progress = new ShardProgress(id, environment, lanes.values(), start);
    this.recovered = new RecoveredEvents(environment, lanes.values());
    this.revisions = new Revisions(id, lanes.values(), environment, mailbox);
    this.knownScan = new KnownEventScan(id, lanes.values(), environment.alertLog().marks(), start);
    this.earlier = new EarlierEventMarker(id, lanes, environment);
    this.listed = new ListedWindows(id, environment);
    this.listedScan = new ListedKeyScan(lanes.values(), listed, coverage);
    this.queries =
        new QueryExecutor(
            lanes.values(),
            evaluators.values(),
            listed,
            this::hasAllKeys,
            () -> owedReplay.isOverdue(nowMs),
            environment,
            mailbox);
    this.spiller = new KeySpiller(id, environment, lanes);
    first.contexts().forEach(this::addLane);
    for (Command.Checkpoint.OpenKey open : start.openKeys()) {
      LaneState lane = lanes.get(open.lane());
      if (lane != null) {
        lane.reopen(open.key(), Span.from(open.fromMs()), open.sinceBeat());
      }
    }
    apply(first);
    owedReplay.onAsked(nowMs);
  }

  QueryExecutor queries() {
    return queries;
  }

  void apply(ShardBatch batch) {
    Set<String> unheardBefore = unheard;
    updateLanes(batch.contexts());
    boolean returned = progress.update(batch.sites());
    if (returned || progress.hasAskedForReplay()) {
      owedReplay.onAsked(nowMs);
    }
    if (!unheardBefore.containsAll(unheard)) {
      knownScan.restart(progress.absent());
    }
    if (returned) {
      coverage.forgetPartialLookups();
      coverage.setLoading(true);
    }
    coverage.deferred().setHasNearKeys(!Shards.contains(batch.sites().lackingNearKeys(), id));
    batch.statements().forEach(this::apply);
    mark(BackgroundWork.INLINE_UNITS);
    // Lookups that ended just before a site returned have left it out. Their keys ask again.
    if (returned || progress.hasAbsentSite()) {
      batch.lookedUp().forEach((int slot) -> coverage.onLookedUpInPart(slot));
    } else {
      batch.lookedUp().forEach((int slot) -> coverage.onLookedUp(slot));
    }
    if (returned) {
      coverage.forgetPartialLookups();
    }
    coverage.setLoading(Shards.contains(batch.sites().loading(), id));

    boolean lackedEvents = lacksEvents || returned;
    lacksEvents = Shards.contains(batch.sites().lackingEvents(), id);
    if (lackedEvents && !lacksEvents) {
      earlier.onLoaded();
    }
    replayed = !Shards.contains(batch.sites().replaying(), id);
    progress.onOpened(rescans.sinceBeat());
    if (batch.moved()) {
      moved = true;
      revisions.wake();
      recovered.retry(unheard);
      listed.retry();
    }
    queries.wakeAll();
  }

  private void apply(ShardBatch.Statements statements) {
    progress.onOpened(statements.sinceBeat());
    List<Statement.OfKey> list = statements.list();
    long unneededBytes = 0;
    for (int first = 0, end; first < list.size(); first = end) {
      Statement.OfKey head = list.get(first);
      end = first + 1;
      while (end < list.size()
          && list.get(end).lane() == head.lane()
          && list.get(end).key().equals(head.key())) {
        end++;
      }
      LaneState lane = lanes.get(head.lane());
      if (lane != null && lane.lane().covers(statements.site().name())) {
        boolean isCharged = first == 0 || !list.get(first - 1).key().equals(head.key());
        unneededBytes +=
            isCharged && lane.openKey(head.key()) != null ? HeapUse.bytesToOpen(head.key()) : 0;
        lane.apply(statements, list.subList(first, end));
      }
    }
    environment.memory().use().noteUnneeded(statements.site(), unneededBytes);
  }

  /** The scan is not over until all keys are loaded. */
  void rescan(RescanRequest request) {
    progress.onOpened(request.sinceBeat());
    rescans.add(request);
  }

  List<RescanRequest.Scope> unfinishedRescans() {
    return earlier.isDone()
        ? rescans.scopes()
        : Stream.concat(rescans.scopes().stream(), earlier.unfinished()).toList();
  }

  void close() {
    evaluators.values().forEach(LaneEvaluator::cancelBackground);
    revisions.restart();
    queries.cancelAll();
    spiller.close();
  }

  /** Takes one turn, and returns whether there is more to do at once. */
  boolean work() {
    if (moved) {
      moved = false;
      evaluators.values().forEach(LaneEvaluator::wakeWaiting);
      earnWork();
    }
    long units = -earnedUnits;
    earnedUnits = 0;
    boolean marking = mark(turnUnits());
    for (boolean due = true; due; ) {
      due = false;
      for (LaneEvaluator lane : evaluators.values()) {
        units += lane.state.open().due().size() > 0 ? lane.evaluateNext() : 0;
        due |= lane.state.open().due().size() > 0;
      }
      if (due && units >= turnUnits()) {
        answerLatePage();
        return true;
      }
    }
    for (int step = 0; step < items(STEPS_PER_TURN) && revisions.hasDue(); step++) {
      revisions.advanceNext();
    }
    boolean sharing = hasPostponed() && queries.hasDue();
    if (revisions.hasDue() || sharing) {
      // Revisions that wait for a rule that lags, or a client that asks without a pause, would else
      // leave no worker idle for a backlog.
      workOnPostponed();
    }
    boolean listing = list();
    answerLatePage();
    for (int step = 0; step < items(STEPS_PER_TURN) && queries.hasDue(); step++) {
      queries.advanceNext();
    }
    return marking
        | listing
        | sharing
        | scan()
        | earlier.advance(turnUnits())
        | knownScan.advance(environment.limits(), coverage, environment.memory())
        | (spiller.hasRoomToOpen() && listedScan.advance(environment.limits()))
        | revisions.hasDue()
        | queries.hasDue();
  }

  /** Under lasting load some key is always due, and a page must not wait for that to end. */
  private void answerLatePage() {
    if (queries.hasLatePage()) {
      knownScan.advance(environment.limits(), coverage, environment.memory());
      queries.finishLatePage();
    }
  }

  /** Brings some pending windows up to date, and returns whether there are more. */
  private boolean list() {
    boolean more = false;
    for (LaneEvaluator lane : evaluators.values()) {
      for (int step = 0; step < items(STEPS_PER_TURN) && lane.lister.hasDue(); step++) {
        lane.lister.advanceNext();
      }
      more |= lane.lister.hasDue();
    }
    return more;
  }

  private boolean hasAllKeys() {
    return replayed && knownScan.isDone();
  }

  /** Gives each lane so much work for its marks, and returns whether one has more. */
  private boolean mark(long units) {
    boolean more = false;
    for (LaneState lane : lanes.values()) {
      more |= lane.marker().advance(units);
    }
    return more;
  }

  boolean hasPostponed() {
    return evaluators.values().stream().anyMatch(LaneEvaluator::hasPostponed);
  }

  void workWhileIdle() {
    busyTicks = 0;
    workOnPostponed();
  }

  /** Takes a turn for the rules that lag or are preparing. */
  private void workOnPostponed() {
    for (long units = 0; units < turnUnits() && hasPostponed(); ) {
      for (LaneEvaluator lane : evaluators.values()) {
        units += lane.evaluatePostponed();
      }
    }
  }

  Shard.Interest interest() {
    boolean waits =
        !queries.isIdle()
            || !revisions.isIdle()
            || recovered.unlogged() > 0
            || !listed.isLogged()
            || lostSiteScan != null;
    for (LaneEvaluator lane : evaluators.values()) {
      if (lane.hasProposals() || !earlier.isDone()) {
        return Shard.Interest.POLLS;
      }
      waits |= !lane.state.open().all().isEmpty();
    }
    return waits ? Shard.Interest.BEATS : Shard.Interest.STATEMENTS;
  }

  void tick() {
    expireSome();
    lanes.values().forEach(lane -> lane.leftovers().evictSome());
    evaluators.values().forEach(LaneEvaluator::tick);
    busyTicks = hasPostponed() ? busyTicks + 1 : 0;
    if (busyTicks > MOST_BUSY_TICKS) {
      // On slow processors, the chores for a backlog's own keys can keep all workers busy.
      workOnPostponed();
    }
    spiller.tick();
    owedReplay.tick(hasAllKeys(), nowMs);
    listedScan.tick(
        unheard.isEmpty()
            && !hasPostponed()
            && lanes.values().stream().noneMatch(lane -> !lane.parked().isEmpty()));
    earnWork();
  }

  Command.Checkpoint checkpoint(Command.Checkpoint received) {
    // If this owner fails, the next must be told again of the events whose marks are lost with it.
    long unmarkedSinceBeat =
        lanes.values().stream()
            .mapToLong(lane -> lane.marker().sinceBeat())
            .reduce(environment.proposer().marks().sinceBeat(), Math::min);
    return progress.checkpoint(
        received, Math.min(rescans.sinceBeat(), unmarkedSinceBeat), unlistedKeys());
  }

  /** The keys that may have a pending window which the log lacks. */
  private Set<String> unlistedKeys() {
    return Stream.concat(
            listed.unloggedKeys(),
            evaluators.values().stream().flatMap(lane -> lane.lister.dueKeys()))
        .collect(Collectors.toSet());
  }

  long urgentSinceMs() {
    long sinceMs = Time.MAX_TIME;
    for (LaneState lane : lanes.values()) {
      sinceMs = Math.min(sinceMs, lane.open().due().urgentSinceMs());
    }
    return sinceMs;
  }

  ShardStats stats() {
    long keys = 0;
    long openKeys = 0;
    long delayMs = 0;
    Map<String, PostponedWork> postponed = new HashMap<>();
    long[] heldBytes = new long[environment.sites().seats()];
    Map<Integer, Map<Integer, Long>> pulls = new HashMap<>();
    List<ShardStats.CostlyKey> costlyKeys = new ArrayList<>();
    Map<String, Wait> waits = new HashMap<>();
    for (LaneEvaluator lane : evaluators.values()) {
      keys += lane.state.size();
      openKeys += lane.state.open().size() + lane.state.parked().size();
      delayMs = Math.max(delayMs, lane.state.open().due().delayMs(lane.state.context().nowMs()));
      PostponedWork.collect(lane.state, postponed);
      lane.collectWaits(waits);
      lane.state.addHeldBytes(heldBytes);
      pulls.put(lane.state.id(), lane.pulls());
      for (OpenKey key : lane.state.open().all()) {
        key.backlog.addCostly(key.background.keySet(), nowMs, costlyKeys);
        for (OpenKey.Background costly : key.background.values()) {
          String rule = costly.ruleName();
          workByRule.merge(rule, costly.work.takeSpent(), Long::sum);
          costlyKeys.add(
              new ShardStats.CostlyKey(
                  rule, key.state.key, key.state.events().size(), costly.sinceMs));
        }
      }
    }
    addUnloggedMarks(heldBytes);
    if (workByRule.size()
        > lanes.values().stream().mapToInt(lane -> lane.lane().members().size()).sum()) {
      workByRule.keySet().retainAll(environment.alertLog().ruleSet().held().names());
    }
    return new ShardStats(
        keys,
        openKeys,
        lanes.values().stream().mapToLong(lane -> lane.parked().size()).sum(),
        heldBytes,
        pulls,
        Map.copyOf(workByRule),
        costlyKeys,
        delayMs,
        postponed,
        waits);
  }

  Map<String, OverdueKeys> overdueKeys() {
    Map<String, OverdueKeys> byRule = new HashMap<>();
    lanes.values().forEach(lane -> OverdueKeys.collect(lane, byRule));
    return byRule;
  }

  /** Marks that wait for the log count as their events do, so that they can't fill the heap. */
  private void addUnloggedMarks(long[] bytesBySeat) {
    environment
        .proposer()
        .marks()
        .countBySite(
            id,
            (name, count) -> {
              SiteId site = environment.sites().named(name);
              if (site != null) {
                bytesBySeat[site.seat()] += (long) KeyStateStore.OBJECT_BYTES * count;
              }
            });
  }

  private long turnUnits() {
    return Math.min(TURN_UNITS, environment.limits().mostTurnUnits());
  }

  private int items(int usual) {
    return environment.limits().items(usual);
  }

  private void earnWork() {
    lanes.values().forEach(lane -> earnedUnits += UNITS_PER_OPEN_KEY * lane.open().size());
  }

  private void updateLanes(List<EvaluationContext> contexts) {
    Set<String> nowUnheard = new HashSet<>();
    for (EvaluationContext context : contexts) {
      LaneEvaluator known = evaluators.get(context.lane().id());
      (known != null ? known : addLane(context)).update(context.forShard(id));
      context.unheard().forEach(site -> nowUnheard.add(site.name()));
      nowMs = context.nowMs();
    }
    if (evaluators.size() > contexts.size()) {
      List<Integer> ids = contexts.stream().map(context -> context.lane().id()).toList();
      evaluators.values().stream()
          .filter(lane -> !ids.contains(lane.state.id()))
          .forEach(LaneEvaluator::cancelBackground);
      lanes.values().stream().filter(lane -> !ids.contains(lane.id())).forEach(LaneState::discard);
      evaluators.keySet().retainAll(ids);
      lanes.keySet().retainAll(ids);
      // A restored log renumbers the lanes, and uses offsets again.
      revisions.restart();
      listedScan.restart();
    }
    earlier.update(contexts);
    if (!nowUnheard.equals(unheard)) {
      onUnheardChanged(nowUnheard);
    }
  }

  private LaneEvaluator addLane(EvaluationContext context) {
    LaneState state =
        new LaneState(
            context.forShard(id),
            new KeyStateStore(environment.sites(), environment.memory().spillArea()),
            recovered,
            coverage);

    LaneEvaluator evaluator =
        new LaneEvaluator(state, environment, mailbox, workByRule, evaluators.values(), listed);
    lanes.put(state.id(), state);
    evaluators.put(state.id(), evaluator);
    return evaluator;
  }

  private void onUnheardChanged(Set<String> nowUnheard) {
    boolean lost = !unheard.containsAll(nowUnheard);
    revisions.onUnheardChanged(unheard, nowUnheard);
    unheard = nowUnheard;
    recovered.forgetEvidence();
    listedScan.restart();
    if (lost) {
      earlier.onSiteLost();
    }
    lostSiteScan =
        lost
            ? new KeyScan(KeyStateStore.Selection.WITH_EVENTS)
            : unheard.isEmpty() ? null : lostSiteScan;
  }

  /** Goes on with the scans, and returns whether one could go further at once. */
  private boolean scan() {
    boolean rescanned = rescans.advance(environment.limits(), coverage.isLoading(), nowMs);
    for (int keys = 0; keys < items(SCANNED_PER_TURN) && lostSiteScan != null; keys++) {
      if (recovered.unloggedUnits() >= items(MOST_UNLOGGED)) {
        return rescanned;
      } else if (lostSiteScan.advance(
          lanes, 1, (lane, key) -> lane.recordPending(lane.peek(key), Span.from(nowMs)))) {
        lostSiteScan = null;
      }
    }
    return rescanned || lostSiteScan != null;
  }

  private void expireSome() {
    // A scan pays for each key twice, to pass over it and to visit it, and keeps its pace as keys
    // go.
    expiryKeys = Math.max(expiryKeys, lanes.values().stream().mapToLong(LaneState::size).sum());
    expiryCredit += 2.0 * expiryKeys / EXPIRY_ROUNDS;
    long visits = (long) expiryCredit;
    expiryCredit -= visits;
    if (visits > 0 && expiry.advance(lanes, visits, LaneState::expire)) {
      expiry = new KeyScan(KeyStateStore.Selection.EXPIRABLE);
      expiryKeys = 0;
    }
  }
}

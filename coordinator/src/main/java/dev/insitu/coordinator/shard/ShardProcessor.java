package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.lane.AbsentKeyScan;
import dev.insitu.coordinator.lane.KeyCoverage;
import dev.insitu.coordinator.lane.KeyEvictor;
import dev.insitu.coordinator.lane.KeyScan;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.ListedWindows;
import dev.insitu.coordinator.lane.OwedWorkCounter;
import dev.insitu.coordinator.lane.SentRecorder;
import dev.insitu.coordinator.sent.UnheardEvents;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.verdict.LaneEvaluator;
import dev.insitu.coordinator.verdict.Revisions;
import dev.insitu.coordinator.work.BackgroundWork;
import dev.insitu.coordinator.work.HeapUse;
import dev.insitu.coordinator.work.OwedWork;
import dev.insitu.coordinator.work.RescanRequest;
import dev.insitu.coordinator.work.Scheduler;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.coordinator.work.Triage;
import dev.insitu.coordinator.work.WorkClass;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.CopyMark;
import dev.insitu.protocol.proto.CopyPiece;
import java.util.ArrayList;
import java.util.Collection;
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
 * A shard that this coordinator owns. It applies the sites' statements, and its {@link Scheduler}
 * shares each turn's bounded work among the jobs that {@link #addJobs} lists.
 */
final class ShardProcessor {
  /** An urgent key waits for a turn of every other busy shard, so turns are a few keys long. */
  private static final long TURN_UNITS = BackgroundWork.INLINE_UNITS / 16;

  /** About what one step of a revision, a question, a listing or a scan costs. */
  private static final long STEP_UNITS = TURN_UNITS / 4;

  /** A step of a scan visits so many keys. */
  private static final int SCANNED_PER_STEP = 16;

  /** The keys that got no lookup stay parked while so many overdue ones wait for their turn. */
  private static final int MOST_RESUMED_DUE = 64;

  /** Every key sheds what has expired once in so many ticks. */
  private static final int EXPIRY_ROUNDS = 600;

  /** About what it costs to apply a statement. */
  private static final long UNITS_PER_STATEMENT = 2_000;

  private final int id;
  private final ShardEnvironment environment;
  private final Executor mailbox;
  private final InheritedWindows inherited;
  private final KeyCoverage coverage;
  private final ShardProgress progress;
  private final Map<Integer, LaneState> lanes = new TreeMap<>();
  private final Map<Integer, LaneEvaluator> evaluators = new TreeMap<>();
  private final Map<String, Long> workByRule = new HashMap<>();

  private final Rescans rescans;
  private final OwedReplay owedReplay;
  private final SentRecorder recorder;
  private final AbsentKeyScan absentScan;
  private final ListedWindows listed;
  private final ListedKeyScan listedScan;
  private final List<Revisions> revisions;
  private final QueryExecutor queries;
  private final KeyEvictor evictor;
  private final ShardCopies copies;
  private final OwnersCheckpoints ownersCheckpoints = new OwnersCheckpoints(lanes.values());
  private final Scheduler scheduler = new Scheduler();

  /** While it is being copied from another owner, it takes statements and evaluates nothing. */
  private boolean isUnfinishedCopy;

  private Set<String> unheard = Set.of();

  /** It is not known until there is a lane. */
  private long nowMs = Time.MAX_TIME;

  private long mailboxUnits;

  /** The last instant at which some site had a new leader or path. */
  private long reconnectedMs = Time.MIN_TIME;

  private List<SitePosition> positions = List.of();

  /** Whether the watermark or the beat has moved since the last turn. */
  private boolean moved;

  private KeyScan expiry = new KeyScan(KeyStateStore.Selection.EXPIRABLE);
  private long expiryKeys;
  private double expiryCredit;

  ShardProcessor(
      int id,
      ShardEnvironment environment,
      Command.Checkpoint start,
      ShardBatch first,
      boolean isCopy,
      Executor mailbox) {
    this(id, environment, start, first, isCopy, mailbox, Map.of());
  }

  private ShardProcessor(
      int id,
      ShardEnvironment environment,
      Command.Checkpoint start,
      ShardBatch first,
      boolean isCopy,
      Executor mailbox,
      Map<Integer, LaneState> earlier) {
    this.id = id;
    this.isUnfinishedCopy = isCopy;
    this.environment = environment;
    this.mailbox = mailbox;
    this.inherited = new InheritedWindows(lanes.values(), environment, start);
    this.coverage = new KeyCoverage(environment.output());
    this.rescans = new Rescans(lanes, new LookupHints(id, environment, coverage));
    this.progress = new ShardProgress(id, environment, lanes.values(), start);
    this.recorder = new SentRecorder(id, environment, start);
    this.revisions = Revisions.ofShard(id, lanes.values(), environment, mailbox);
    this.absentScan = new AbsentKeyScan(id, lanes.values(), environment.alertLog().sent(), start);
    this.owedReplay = new OwedReplay(lanes.values(), progress, absentScan);
    this.listed = new ListedWindows(id, environment);
    this.listedScan = new ListedKeyScan(lanes.values(), listed, coverage);
    this.queries =
        new QueryExecutor(
            lanes.values(), evaluators.values(), listed, owedReplay, environment, mailbox);
    this.evictor = new KeyEvictor(id, environment, lanes, this::bytesBesideLanes);
    this.copies = new ShardCopies(id, environment, lanes, progress, rescans);
    if (isCopy) {
      start.laggards().forEach(progress::inherit);
    }
    addJobs();
    first.contexts().forEach(context -> addLane(context, earlier.get(context.lane().id())));
    for (Command.Checkpoint.OpenKey open : start.openKeys()) {
      LaneState lane = lanes.get(open.lane());
      if (lane != null) {
        lane.reopen(open.key(), Span.from(open.fromMs()), open.sinceBeat()).isInherited = true;
        lane.due().inherit(open, start.beat());
      }
    }
    apply(first);
  }

  private long bytesBesideLanes() {
    long bytes = coverage.heapBytes() + listed.heapBytes();
    for (LaneEvaluator lane : evaluators.values()) {
      bytes += lane.lister.heapBytes();
    }
    return bytes;
  }

  QueryExecutor queries() {
    return queries;
  }

  /** A replay that is owed or under way names keys that a copy would never hear of. */
  CopyPiece give(CopyPiece.Builder piece, int mostBytes, CopyMark.Builder now) {
    return owedReplay.sinceMs() == Time.MAX_TIME && !progress.owesReplay()
        ? copies.give(piece, mostBytes, now)
        : piece.build();
  }

  void take(CopyPiece piece) {
    copies.take(piece);
    evictor.onApplied();
  }

  void followOwner(Command.Checkpoint logged) {
    // A standby writes no checkpoint, but must notice as well that its search has ended.
    inherited.oweGapIfExpired(progress.absent(), !rescans.scopes().isEmpty());
    ownersCheckpoints.follow(logged);
    for (SiteId site : environment.sites().all()) {
      absentScan.follow(logged, site, positions.get(site.seat()));
    }
  }

  Collection<LaneState> lanes() {
    return lanes.values();
  }

  void finishCopy() {
    isUnfinishedCopy = false;
  }

  void apply(ShardBatch batch) {
    Set<String> unheardBefore = unheard;
    positions = batch.sites().positions();
    boolean begins = nowMs == Time.MAX_TIME;
    Set<SiteId> lackedBefore = progress.lacked();
    boolean returned = progress.update(batch.sites());
    if (returned) {
      coverage.forgetPartialLookups();
      coverage.setLoading(true);
      coverage.deferred().onSiteReturned();
    }
    updateLanes(batch.contexts());
    if (begins || returned || progress.hasAskedForReplay()) {
      onReplayAsked(begins);
    }
    if (!unheardBefore.containsAll(unheard)
        || !lackedBefore.containsAll(progress.lacked())
        || progress.lacked().isEmpty()) {
      absentScan.restart(progress.lacked());
    }
    coverage.setRationed(batch.sites().rationsLookups());
    coverage.deferred().setHasNearKeys(!Shards.contains(batch.sites().lackingNearKeys(), id));
    StatementPrefetcher.forEach(batch.statements(), lanes.values(), this::apply);
    if (!batch.statements().isEmpty()) {
      evictor.onApplied();
    }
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
    if (!coverage.isLoading() && !progress.hasAbsentSite()) {
      coverage.deferred().clear();
    }
    rescans.onAbsences(returned, progress.hasAbsentSite());

    recorder.update(batch.sites());
    boolean replays = Shards.contains(batch.sites().replaying(), id);
    owedReplay.setRunning(replays);
    if (!replays) {
      coverage.forgetNames();
    }
    progress.onOpened(rescans.sinceBeat());
    if (batch.moved()) {
      moved = true;
      if (!coverage.isRationed()) {
        revisions.forEach(Revisions::wake);
      }
      listed.retry();
    }
    queries.wakeAll();
  }

  private void apply(ShardBatch.Statements statements) {
    progress.onOpened(statements.sinceBeat());
    List<Statement.OfKey> list = statements.list();
    mailboxUnits += UNITS_PER_STATEMENT * list.size();

    Set<SiteId> causes =
        statements.kind() == ShardBatch.Kind.REPLAYED
                || statements.kind() == ShardBatch.Kind.SUSPECTED
            ? progress.causesOfReplayBy(statements.site())
            : Set.of();
    for (int first = 0, end; first < list.size(); first = end) {
      Statement.OfKey head = list.get(first);
      end = first + 1;
      while (end < list.size()
          && list.get(end).lane() == head.lane()
          && list.get(end).key().equals(head.key())) {
        end++;
      }
      LaneState lane = lanes.get(head.lane());
      if (lane != null
          && lane.lane().covers(statements.site().name())
          && (causes.isEmpty() || lane.mayInvolve(causes, head))) {
        lane.apply(statements, list.subList(first, end));
      }
    }
  }

  /** The scan is not over until all keys are loaded. */
  void rescan(RescanRequest request) {
    progress.onOpened(request.sinceBeat());
    rescans.add(request);
  }

  List<RescanRequest.Scope> unfinishedRescans() {
    return rescans.scopes();
  }

  void close() {
    stop();
    evictor.close();
  }

  private void stop() {
    evaluators.values().forEach(LaneEvaluator::cancelBackground);
    revisions.forEach(Revisions::restart);
    queries.cancelAll();
  }

  /** The shard with other sites. It has what a copy of this one would, which ends. */
  ShardProcessor relisted(ShardEnvironment later, ShardBatch first) {
    Command.Checkpoint start =
        new Command.Checkpoint(
            Shards.only(id), later.alertLog().checkpointOf(id).beat(), progress.debts(), List.of());
    ShardProcessor next = new ShardProcessor(id, later, start, first, true, mailbox, lanes);
    rescans.unfinished().forEach(next::rescan);
    next.finishCopy();
    if (!later.sites().removed().equals(environment.sites().removed())) {
      next.onSitesRemoved(start.laggards());
    }
    stop();
    lanes.values().stream()
        .filter(lane -> !next.lanes.containsKey(lane.id()))
        .forEach(LaneState::discard);
    return next;
  }

  /** They will not return, so the keys that an earlier owner had left to that are replayed now. */
  private void onSitesRemoved(Map<String, Long> debts) {
    expiry = new KeyScan(KeyStateStore.Selection.ALL);
    environment.sites().removed().stream()
        .filter(debts::containsKey)
        .mapToLong(debts::get)
        .min()
        .ifPresent(
            sinceBeat -> {
              progress.askForReplay(sinceBeat, null);
              onReplayAsked(false);
            });
  }

  private void onReplayAsked(boolean isTakeover) {
    List<RescanRequest> passes = inherited.rescans(isTakeover);
    // A copy brings the windows that have yet to fall due.
    if (!(isTakeover && isUnfinishedCopy)) {
      passes.forEach(this::rescan);
    }
    owedReplay.onAsked(nowMs);
    coverage.forgetNames();
  }

  private void addJobs() {
    for (WorkClass workClass : WorkClass.values()) {
      for (Triage stage : Triage.values()) {
        // Weighing finds the matches that an outage has held back, and those have a deadline.
        boolean isTriage = workClass == WorkClass.OVERDUE && stage == Triage.UNWEIGHED;
        scheduler.add(
            isTriage ? WorkClass.LIVE : workClass,
            isTriage ? 1 : stage.weight,
            () -> hasDue(workClass, stage),
            () -> evaluateNext(workClass, stage));
      }
    }
    scheduler.add(WorkClass.LIVE, queries::hasDue, () -> STEP_UNITS * queries.advanceNext());

    revisions.forEach(
        it -> scheduler.add(WorkClass.OVERDUE, it::hasDue, () -> step(it::advanceNext)));
    scheduler.add(WorkClass.OVERDUE, this::hasUnlisted, this::listNext);
    scheduler.addScan(
        WorkClass.OVERDUE, STEP_UNITS, () -> absentScan.advance(coverage, environment.memory()));
    scheduler.addScan(
        WorkClass.OVERDUE,
        STEP_UNITS,
        () ->
            isOverdueQueueShort()
                && evictor.hasRoomToOpen()
                && listedScan.advance(environment.limits()));
    scheduler.addScan(
        WorkClass.OVERDUE,
        STEP_UNITS,
        () -> rescans.advance(environment.limits(), coverage.isLoading(), nowMs));

    scheduler.addScan(
        WorkClass.OVERDUE, STEP_UNITS, () -> hasRoomForUnloaded() && evictor.resumeUnloaded());
    scheduler.add(WorkClass.UPKEEP, () -> expiryCredit >= 1, () -> step(this::expireSome));
  }

  /** Takes one turn. Returns the first class that has more to do at once, or null if none has. */
  @Nullable WorkClass work() {
    if (isUnfinishedCopy) {
      return null;
    } else if (moved) {
      moved = false;
      long before = reconnectedMs;
      for (SiteId site : environment.sites().all()) {
        reconnectedMs = Math.max(reconnectedMs, positions.get(site.seat()).reconnectedMs());
      }
      evaluators.values().forEach(lane -> lane.onMoved(reconnectedMs > before));
    }
    evaluators.values().forEach(LaneEvaluator::askSites);
    long applied = Math.min(mailboxUnits, environment.limits().mostTurnUnits());
    mailboxUnits = 0;
    return scheduler.run(turnUnits(), applied);
  }

  private static long step(Runnable step) {
    step.run();
    return STEP_UNITS;
  }

  private boolean hasDue(WorkClass workClass, Triage stage) {
    for (LaneEvaluator lane : evaluators.values()) {
      if (lane.hasDue(workClass, stage)) {
        return true;
      }
    }
    return false;
  }

  /** Each lane evaluates one key. */
  private long evaluateNext(WorkClass workClass, Triage stage) {
    long units = 0;
    for (LaneEvaluator lane : evaluators.values()) {
      units += lane.evaluateNext(workClass, stage);
    }
    return units;
  }

  /** A scan that opens keys stays only a little ahead of their first turns. */
  private boolean isOverdueQueueShort() {
    return lanes.values().stream()
        .noneMatch(lane -> lane.open().table.hasUnweighed(WorkClass.OVERDUE));
  }

  private boolean hasRoomForUnloaded() {
    return coverage.hasRoomFor(0)
        && isOverdueQueueShort()
        && evictor.hasRoomToOpen()
        && lanes.values().stream()
            .allMatch(lane -> lane.open().table.due(WorkClass.OVERDUE) < MOST_RESUMED_DUE);
  }

  private boolean hasUnlisted() {
    for (LaneEvaluator lane : evaluators.values()) {
      if (lane.lister.hasDue()) {
        return true;
      }
    }
    return false;
  }

  private long listNext() {
    long units = 0;
    for (LaneEvaluator lane : evaluators.values()) {
      units += lane.lister.hasDue() ? STEP_UNITS + lane.lister.advanceNext() : 0;
    }
    return units;
  }

  Shard.Interest interest() {
    boolean waits =
        !queries.isIdle()
            || !revisions.stream().allMatch(Revisions::isIdle)
            || !listed.isLogged()
            || rescans.awaitsBeat();

    for (LaneEvaluator lane : evaluators.values()) {
      if (lane.hasProposals() || queries.hasPages()) {
        return Shard.Interest.POLLS;
      }
      waits |= lane.state.open().size() > 0 || !lane.state.due().isEmpty();
    }
    return waits ? Shard.Interest.BEATS : Shard.Interest.STATEMENTS;
  }

  void tick() {
    if (coverage.isRationed()) {
      // Nearly all of them wait for lookups, so once a second is enough.
      revisions.forEach(Revisions::wake);
    }
    earnExpiry();
    lanes.values().forEach(lane -> lane.store().tick());
    lanes.values().forEach(lane -> lane.leftovers().evictSome());
    lanes.values().forEach(lane -> lane.unheardEvents().tick(lane.context()));
    evaluators.values().forEach(LaneEvaluator::tick);
    evictor.tick();
    copies.tick();
    owedReplay.tick(nowMs);
    for (LaneEvaluator lane : evaluators.values()) {
      if (lane.lister.takeCatchUp()) {
        listedScan.restart();
      }
    }
    listedScan.tick(
        unheard.isEmpty()
            && evaluators.values().stream().noneMatch(lane -> lane.hasDue(WorkClass.OVERDUE))
            && lanes.values().stream().noneMatch(lane -> !lane.parked().isEmpty()));
  }

  Command.Checkpoint checkpoint(Command.Checkpoint received) {
    inherited.oweGapIfExpired(progress.absent(), !rescans.scopes().isEmpty());
    // If this owner fails, the next must be told again of the events that are lost with it.
    long unloggedSinceBeat = environment.proposer().outbox().sinceBeat(id);
    return progress.checkpoint(
        received, Math.min(rescans.sinceBeat(), unloggedSinceBeat), unlistedKeys());
  }

  /** The keys that may have a pending window which the log lacks. */
  private Set<String> unlistedKeys() {
    return Stream.concat(
            listed.unloggedKeys(),
            evaluators.values().stream().flatMap(lane -> lane.lister.dueKeys()))
        .collect(Collectors.toSet());
  }

  /** Since when the first live key has waited for its turn, or {@link Time#MAX_TIME}. */
  long liveSinceMs(boolean countsBulk) {
    long sinceMs = Time.MAX_TIME;
    for (LaneState lane : lanes.values()) {
      sinceMs = Math.min(sinceMs, lane.open().table.liveSinceMs(countsBulk));
    }
    return sinceMs;
  }

  ShardStats stats() {
    long keys = 0;
    long openKeys = 0;
    long[] heldBytes = new long[environment.sites().seats()];
    Map<Integer, Map<Integer, Long>> pulls = new HashMap<>();
    List<ShardStats.CostlyKey> costlyKeys = new ArrayList<>();
    Map<String, OwedWork> owed = new HashMap<>();
    for (LaneEvaluator lane : evaluators.values()) {
      keys += lane.state.size();
      openKeys += lane.state.open().size() + lane.state.parked().size();
      OwedWorkCounter.collect(lane.state, owedReplay.sinceMs(), owed);
      lane.state.addHeldBytes(heldBytes);
      pulls.put(lane.state.id(), lane.pulls());
      lane.collectCostly(costlyKeys);
    }
    environment.proposer().outbox().addHeldBytes(id, heldBytes);
    HeapUse.layOnHeaviest(
        heldBytes, lanes.values().stream().mapToLong(lane -> lane.due().heapBytes()).sum());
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
        Math.max(0, nowMs - liveSinceMs(true)),
        owed);
  }

  private long turnUnits() {
    return Math.min(TURN_UNITS, environment.limits().mostTurnUnits());
  }

  private void updateLanes(List<EvaluationContext> contexts) {
    evaluators.values().forEach(lane -> lane.deletedRules.oweForDroppedVersions());
    Set<String> nowUnheard = new HashSet<>();
    for (EvaluationContext context : contexts) {
      LaneEvaluator known = evaluators.get(context.lane().id());
      if (known == null) {
        known = addLane(context, null);
      }
      known.update(context.forShard(id));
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
      revisions.forEach(Revisions::restart);
      listedScan.restart();
    }
    if (!nowUnheard.equals(unheard)) {
      onUnheardChanged(nowUnheard);
    }
  }

  private LaneEvaluator addLane(EvaluationContext context, @Nullable LaneState earlier) {
    LaneState state =
        new LaneState(
            context.forShard(id),
            environment,
            recorder,
            new UnheardEvents(id, context.lane(), environment),
            coverage,
            earlier);

    LaneEvaluator evaluator =
        new LaneEvaluator(state, environment, mailbox, workByRule, evaluators.values(), listed);
    lanes.put(state.id(), state);
    evaluators.put(state.id(), evaluator);
    return evaluator;
  }

  private void onUnheardChanged(Set<String> nowUnheard) {
    revisions.forEach(it -> it.onUnheardChanged(unheard, nowUnheard));
    unheard = nowUnheard;
    listedScan.restart();
  }

  private void earnExpiry() {
    // A scan pays for each key twice, to pass over it and to visit it, and keeps its pace as keys
    // go.
    expiryKeys = Math.max(expiryKeys, expiry.length(lanes));
    expiryCredit += 2.0 * expiryKeys / EXPIRY_ROUNDS;
  }

  private void expireSome() {
    long visits = (long) Math.min(expiryCredit, SCANNED_PER_STEP);
    expiryCredit -= visits;
    if (expiry.advance(lanes, visits, LaneState::expire)) {
      expiry = new KeyScan(KeyStateStore.Selection.EXPIRABLE);
      expiryKeys = 0;
      expiryCredit %= 1;
    }
  }
}

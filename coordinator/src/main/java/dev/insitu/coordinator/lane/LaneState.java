package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.evaluation.BusyKeys;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.pull.ClaimRebalancer;
import dev.insitu.coordinator.sent.UnheardEvents;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.KeyWeigher;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One lane in one shard: what is known of each key, and how statements change that. */
public final class LaneState {

  /** A key of more sites and events is weighed once in its turn, and not for each statement. */
  private static final int MOST_WEIGHED_AT_ONCE = 128;

  /** So is one whose weighing takes longer than this, as nothing can pass it in the mailbox. */
  private static final long UNITS_AT_ONCE = WorkBudget.UNITS_PER_MILLISECOND / 25;

  /** What a risen ceiling that leaves its key in doubt is taken to add toward a hit. */
  private static final double GAIN_OF_A_CEILING = 0.5;

  private final KeyStateStore store;
  private final MemoryBudget memory;
  private final Roster roster;
  private final ClaimRebalancer rebalancer;

  private final SentRecorder recorder;
  private final UnheardEvents unheardEvents;
  private final KeyCoverage coverage;
  private final OpenKeys open;
  private final ParkedKeys parked = new ParkedKeys(this);
  private final DueWindows due;
  private final BusyKeys busyKeys = new BusyKeys();
  private final LeftoverEvictor leftovers;
  private final DecidedFloods floods;
  private final SlowSites slowSites;
  private final Doubts doubts;
  private final PullPacer pacer = new PullPacer(this);

  private EvaluationContext context;

  /** By rule id, when this shard saw its last lag begin. */
  private final Map<Integer, Long> lagBeganMs = new HashMap<>(0);

  /** How late pushed events have lately been. It fades as fast as time passes. */
  private long latenessMs;

  private long latenessAtMs;

  public LaneState(
      EvaluationContext context,
      ShardEnvironment environment,
      SentRecorder recorder,
      UnheardEvents unheardEvents,
      KeyCoverage coverage) {
    this(context, environment, recorder, unheardEvents, coverage, null);
  }

  /** It takes the keys of the same lane as it was before the sites changed, if that is given. */
  public LaneState(
      EvaluationContext context,
      ShardEnvironment environment,
      SentRecorder recorder,
      UnheardEvents unheardEvents,
      KeyCoverage coverage,
      @Nullable LaneState earlier) {
    this.context = context;
    this.roster = environment.sites().roster();
    this.memory = environment.memory();
    this.store =
        earlier != null
            ? earlier.store
            : new KeyStateStore(environment.sites(), memory.spillArea());
    this.due = new DueWindows(this, memory.spillArea());
    this.rebalancer = new ClaimRebalancer(environment.output());
    this.recorder = recorder;
    this.slowSites = new SlowSites(this, recorder.shard());
    this.unheardEvents = unheardEvents;
    this.coverage = coverage;
    this.open = new OpenKeys(this, store);
    this.doubts = new Doubts(this, environment, recorder.shard());
    this.leftovers = new LeftoverEvictor(this, store);
    this.floods = earlier != null ? earlier.floods : new DecidedFloods();
    if (earlier != null) {
      store.relist(environment.sites());
      parked.takeOver(earlier.parked);
      due.takeOver(earlier.due);
      open.takeOver(earlier.open);
    }
  }

  public int id() {
    return lane().id();
  }

  public Lane lane() {
    return context.lane();
  }

  /** Whether none of its rules can raise an alert yet. */
  boolean isPreparing() {
    for (LaneRule rule : lane().members()) {
      if (!rule.isPreparing()) {
        return false;
      }
    }
    return true;
  }

  public EvaluationContext context() {
    return context;
  }

  /** The same, without the sites that the obligation goes on without. */
  public EvaluationContext contextOf(Obligation owed, LaneRule rule) {
    return Objects.requireNonNullElse(
        owed.goesOn ? slowSites.without(rule, owed.goesOnWithout) : null, context);
  }

  public void update(EvaluationContext later) {
    Lane before = lane();
    if (!context.unheard().equals(later.unheard())) {
      parked.onUnheardChanged(!context.unheard().containsAll(later.unheard()));
    }
    if (context.allowances() != later.allowances()) {
      for (LaneRule rule : later.lane().members()) {
        if (later.lagsAnywhere(rule) && !context.lagsAnywhere(rule)) {
          lagBeganMs.put(rule.id(), later.nowMs());
        }
      }
      lagBeganMs.keySet().removeIf(id -> later.lane().member(id) == null);
    }
    context = later;
    doubts.update(later);
    if (before != later.lane()) {
      leftovers.onChanged(before);
      unheardEvents.onChanged(later.lane());
    }
  }

  /**
   * Brings {@link OpenKey#safeFromExpiryMs} up to date. A key that waits only for unheard sites
   * gets no turns, so its pending ends have waited for a lagging rule only since that lag began.
   */
  public void noteIfSafeFromExpiry(OpenKey key) {
    long oldMs = context.horizonMs() + Time.EARLIEST_MS;
    // Ends that are in the background may come back undecided, so their wait goes on.
    Span waiting =
        key.hull(
            owed -> owed.background == null ? owed.ends : owed.background.ends.hull(owed.ends));
    // A wait for young ends loses nothing, and must not count against old ones that join it.
    if (waiting != null && waiting.firstMs() < oldMs) {
      return;
    }
    long safeMs = context.nowMs();
    Span pending = key.hull(owed -> owed.pending);
    if (pending != null && pending.firstMs() < oldMs) {
      for (LaneRule rule : lane().members()) {
        if (context.lagsAnywhere(rule)
            && !rule.isPreparing()
            && !pending.within(rule.fromMs(), Math.min(rule.untilMs(), oldMs) - 1).isEmpty()) {
          long beganMs = lagBeganMs.getOrDefault(rule.id(), Time.MIN_TIME);
          safeMs = Math.min(safeMs, Math.max(key.safeFromExpiryMs, beganMs));
        }
      }
    }
    key.safeFromExpiryMs = safeMs;
  }

  public ClaimRebalancer rebalancer() {
    return rebalancer;
  }

  public Doubts doubts() {
    return doubts;
  }

  public SlowSites slowSites() {
    return slowSites;
  }

  public PullPacer pacer() {
    return pacer;
  }

  public BusyKeys busyKeys() {
    return busyKeys;
  }

  public DecidedFloods floods() {
    return floods;
  }

  public LeftoverEvictor leftovers() {
    return leftovers;
  }

  public UnheardEvents unheardEvents() {
    return unheardEvents;
  }

  public KeyCoverage coverage() {
    return coverage;
  }

  public int size() {
    return store.size();
  }

  public OpenKeys open() {
    return open;
  }

  public DueWindows due() {
    return due;
  }

  public ParkedKeys parked() {
    return parked;
  }

  public @Nullable OpenKey openKey(String key) {
    return open.get(key);
  }

  public KeyState peek(String key) {
    return store.peek(key);
  }

  public Iterable<String> keysOf(int part, KeyStateStore.Selection selection) {
    return store.keysOf(part, selection);
  }

  /** About the heap that its keys take, with the work that is open on them. */
  public long heapBytes() {
    return store.heldBytes()
        + open.heapBytes()
        + due.heapBytes()
        + busyKeys.heapBytes()
        + unheardEvents.heapBytes();
  }

  public void addHeldBytes(long[] bySeat) {
    store.addHeldBytes(bySeat);
  }

  /** Moves idle keys to the disk, and returns how much heap that has freed. Large ones stay. */
  public long spill(KeyStateStore.Spill wanted) {
    return store.spill(wanted, memory::isLarge);
  }

  public KeyStateStore store() {
    return store;
  }

  public void discard() {
    store.discard();
    due.discard();
  }

  /** Prepares for those of these statements that are on its keys, in this order. */
  public void prefetch(List<Statement.OfKey> statements) {
    int id = id();
    List<String> keys = new ArrayList<>();
    for (Statement.OfKey statement : statements) {
      if (statement.lane() == id) {
        keys.add(statement.key());
      }
    }
    store.prefetch(keys);
  }

  /** Takes those of a site's statements that are on one key. */
  public void apply(ShardBatch.Statements from, List<Statement.OfKey> own) {
    if (from.kind() == ShardBatch.Kind.SUSPECTED) {
      own.forEach(statement -> suspect(from, statement));
      return;
    }
    boolean isLoaded = from.kind() == ShardBatch.Kind.LOADED;
    boolean isKnown = isLoaded && coverage.wasLookedUp(own.get(0).key());
    if (!isKnown && !parked.isEmpty()) {
      // The recorder would else unpack it once more.
      store.open(own.get(0).key());
    }
    recorder.take(this, from, own);
    own.forEach(statement -> busyKeys.onStatement(lane(), statement));
    if (!isLoaded) {
      take(from, own);
    } else if (!isKnown) {
      load(from.site(), own);
    }
  }

  private void suspect(ShardBatch.Statements from, Statement.OfKey statement) {
    if (statement instanceof Statement.Claim guess) {
      List<Statement.OfKey> mention =
          List.of(
              new Statement.Claim(
                  id(), guess.key(), Statement.ALL_RULES, guess.fromMs(), WeightLevel.NONE));
      apply(
          new ShardBatch.Statements(
              from.site(), ShardBatch.Kind.REPLAYED, from.inBulk(), from.sinceBeat(), mention),
          mention);
      OpenKey key = open.get(guess.key());
      if (key != null && !coverage.isComplete(guess.key()) && !isPreparing()) {
        key.guesses.put(from.site(), WeightLevel.weight(guess.level()));
        noteGain(key.state, GAIN_OF_A_CEILING * Math.min(1, WeightLevel.weight(guess.level())));
        open.wake(key);
      }
    }
  }

  /** Most of what lookups and snapshots bring was decided by the last owner, and is only stored. */
  private void load(SiteId site, List<Statement.OfKey> own) {
    Statement.Resend head =
        own.get(0) instanceof Statement.Resend given
            ? given
            : Statement.Resend.ofAll(id(), own.get(0).key());
    KeyState state = store.open(head.key());
    OpenKey key = open.get(head.key());
    boolean again = !coverage.isLoading() || key != null && key.loaded.contains(site);
    // A snapshot reaches back less far than a lookup, and must not undo one or a fetch.
    boolean isNew = !again || state.isMissing(site, head.fromMs());
    if (isNew) {
      state.apply(lane(), site, head);
      own.forEach(statement -> state.apply(lane(), site, statement));
      KeyWeigher.noteNearness(state, lane(), roster, context.horizonMs() - lane().withinMs());
    }
    DeferredClaims deferred = coverage.deferred();
    if (coverage.isRationed()
        && (state.parked != null || key != null && key.awaitsLookup())
        && own.stream().anyMatch(Statement.Push.class::isInstance)) {
      key = reopenIfHit(state);
    }
    if (coverage.isLoading()
        && deferred.mayContain(head.key())
        && !doubts.rulesOf(state, deferred.ends()).isEmpty()) {
      key = open.reopen(head.key(), deferred.ends(), deferred.sinceBeat());
      noteGain(state, GAIN_OF_A_CEILING);
      if (deferred.isLive()) {
        open.hurry(key);
      }
    }
    if (key == null && head.changedFromMs() < Time.MAX_TIME && isOnlyALightClaim(state, own)) {
      deferred.addKey(head.key(), endsOf(own.get(1)));
      store.close(state, evictBeforeMs());
    } else if (key != null && isNew || head.changedFromMs() < Time.MAX_TIME) {
      open.onLoaded(site, head);
      if (head.changedFromMs() < Time.MAX_TIME) {
        // A lookup does for its keys what the replay would.
        coverage.isNamedAgain(id(), head.key(), head.changedFromMs());
      }
    } else if (key == null) {
      store.close(state, evictBeforeMs());
    }
  }

  /**
   * A site has restated a key that waits while lookups are rationed. If its known events now make a
   * hit, it need not wait for the other sites' snapshots. Returns the key, if it is open.
   */
  private @Nullable OpenKey reopenIfHit(KeyState state) {
    Span ends = Span.from(Math.max(context.horizonMs(), undecidedFromMs(state.key)));
    for (LaneRule rule : lane().members()) {
      if (Double.isInfinite(KeyWeigher.nearness(state, rule, ends, endMs -> false))) {
        return open.reopen(state.key, ends, OpenKey.NO_BEAT);
      }
    }
    return open.get(state.key);
  }

  /** Such a lookup's news can be deferred, as it would be in the replay that brings it too. */
  private boolean isOnlyALightClaim(KeyState state, List<Statement.OfKey> restated) {
    return restated.size() == 2
        && restated.get(1) instanceof Statement.Claim claim
        && DeferredClaims.isLight(claim, state.parties().size(), context)
        && doubts.rulesOf(state, endsOf(claim).hull(endsOf(restated.get(0)))).isEmpty();
  }

  private void take(ShardBatch.Statements from, List<Statement.OfKey> own) {
    OpenKey key = open.get(own.get(0).key());
    KeyState state = key != null ? key.state : store.open(own.get(0).key());
    for (Statement.OfKey statement : own) {
      state.apply(lane(), from.site(), statement);
      if (statement instanceof Statement.Push push) {
        if (from.kind() == ShardBatch.Kind.RESTATED) {
          // An old event that was just fetched must not be evicted before it is used.
          noteLateness((context.nowMs() - push.timeMs()) / 2 - lane().withinMs());
        } else if (from.kind() != ShardBatch.Kind.ANSWERS || key == null || !key.isWaiting()) {
          noteLateness(push.savedBeat() * context.beatMs() - push.timeMs());
        }
      }
    }
    for (Statement.OfKey statement : own) {
      if (statement instanceof Statement.Limit answer) {
        pacer.onAnswer(from.site(), answer.rule(), state);
      } else if (statement instanceof Statement.Claim claim
          && from.kind() == ShardBatch.Kind.NEWS) {
        rebalancer.shrinkClaims(from.site(), claim, state, context);
      }
    }
    List<LaneRule> borneOn = doubts.rulesBorneOn(from, own);
    if (isReopenedAlready(from, own)) {
      if (key == null) {
        store.close(state, evictBeforeMs());
      }
    } else if (key == null && areHarmless(state, own, from, borneOn)) {
      store.close(state, evictBeforeMs());
    } else {
      open.onStatements(from, own, borneOn);
      if (!coverage.isComplete(state.key)) {
        own.forEach(statement -> noteGain(state, gainOf(state, statement)));
      }
    }
  }

  /** The more a statement adds toward a hit, the likelier it is to complete one. */
  private double gainOf(KeyState state, Statement.OfKey statement) {
    if (statement instanceof Statement.Push push) {
      return state.heldEvents() > MOST_WEIGHED_AT_ONCE
          ? GAIN_OF_A_CEILING
          : KeyWeigher.partAt(state, lane(), push.timeMs());
    }
    boolean isMention =
        statement instanceof Statement.Claim claim && claim.level() == WeightLevel.NONE;
    return statement instanceof Statement.Raise && !isMention ? GAIN_OF_A_CEILING : 0;
  }

  private void noteGain(KeyState state, double gain) {
    OpenKey key = Objects.requireNonNull(open.get(state.key));
    key.gain = Math.max(key.gain, gain);
  }

  private boolean isReopenedAlready(ShardBatch.Statements from, List<Statement.OfKey> own) {
    if (from.kind() == ShardBatch.Kind.REPLAYED
        && own.size() == 1
        && own.get(0) instanceof Statement.Claim mention
        && mention.level() == WeightLevel.NONE
        && coverage.isNamedAgain(id(), mention.key(), mention.fromMs())) {
      return undecidedSinceBeat(mention.key()) <= from.sinceBeat()
          || undecidedFromMs(mention.key()) == Time.MAX_TIME;
    }
    return false;
  }

  /**
   * Whether statements leave nothing to evaluate. Most do, so they are spared the queue of due
   * keys. While the shard loads, that is only known for now, and only of a claim, which is noted
   * among the {@link DeferredClaims}.
   */
  private boolean areHarmless(
      KeyState state,
      List<Statement.OfKey> own,
      ShardBatch.Statements from,
      List<LaneRule> borneOn) {
    Statement.Claim claim =
        own.size() == 1 && own.get(0) instanceof Statement.Claim lone ? lone : null;
    boolean isNews = from.kind() == ShardBatch.Kind.NEWS || from.kind() == ShardBatch.Kind.ANSWERS;
    boolean isComplete = coverage.isComplete(state.key);
    int sites = state.parties().size();
    boolean mayBe =
        claim != null
            ? isComplete || DeferredClaims.isLight(claim, sites, context)
            : isComplete && isNews && state.parked == null;
    if (!mayBe || sites + state.heldEvents() > MOST_WEIGHED_AT_ONCE || memory.isLarge(state)) {
      return false;
    }
    Span ends = null;
    for (Statement.OfKey statement : own) {
      Span its = endsOf(statement);
      ends = its.firstMs() < Time.MAX_TIME ? its.hull(ends) : ends;
    }
    if (ends != null) {
      ends = ends.within(context.horizonMs(), Time.MAX_TIME - 1);
      WorkBudget work = WorkBudget.of(UNITS_AT_ONCE);
      if (ends.isEmpty() || !doubts.rulesOf(state, ends, borneOn, () -> work).isEmpty()) {
        return false;
      }
    }
    if (claim != null && !isComplete) {
      coverage.deferred().add(claim, from);
    }
    return true;
  }

  /** The window ends that a statement bears on. They begin at {@link Time#MAX_TIME} if none. */
  Span endsOf(Statement.OfKey statement) {
    if (statement instanceof Statement.Push push) {
      return endsHolding(push.timeMs());
    } else if (statement instanceof Statement.Lift lift) {
      return new Span(lift.fromMs(), lift.untilMs() + lane().withinMs());
    }
    return Span.from(
        statement instanceof Statement.Resend resend
            ? resend.changedFromMs()
            : statement.raisesFromMs());
  }

  /** Has the key's windows with these ends evaluated. A replay from the beat would do the same. */
  public OpenKey reopen(String name, Span ends, long sinceBeat) {
    return open.reopen(name, ends, sinceBeat);
  }

  /**
   * Ends that begin at the horizon were opened from the beginning of time, and not by an event
   * there.
   */
  public long owedFromMs(OpenKey key, Span pending) {
    return pending.firstMs() > context.horizonMs() ? pending.firstMs() : firstEventMs(key, pending);
  }

  /**
   * The first end from these on that an event is known to make, or the present if there is none.
   */
  public long firstEventMs(OpenKey key, Span ends) {
    List<PushedEvent> events = key.state.events();
    int first = PushedEvent.indexOf(events, ends.firstMs());
    long heldMs = first < events.size() ? events.get(first).timeMs() : context.nowMs();
    Span due = key.dueEnds == null ? null : key.dueEnds.within(ends.firstMs(), heldMs);
    return due == null || due.isEmpty() ? heldMs : due.firstMs();
  }

  public long longestSettleMs() {
    return lane().members().stream().mapToLong(it -> it.rule().settleMs()).reduce(0, Math::max);
  }

  /** The member in force for the windows of a rule that end at this instant, if it is here. */
  public @Nullable LaneRule answeringFor(String rule, long endMs) {
    for (LaneRule member : lane().members()) {
      if (member.rule().name().equals(rule)
          && !member.isPreparing()
          && endMs >= member.fromMs()
          && endMs < member.untilMs()) {
        return member;
      }
    }
    return null;
  }

  public Span endsHolding(long timeMs) {
    return new Span(timeMs, timeMs + lane().withinMs() - 1);
  }

  /** What is known of the key's windows with these ends. */
  public KeySnapshot snapshot(KeyState state, LaneRule rule, Span ends) {
    return snapshot(state, rule, ends, context);
  }

  /** The same under a context that may leave out further sites. */
  public KeySnapshot snapshot(KeyState state, LaneRule rule, Span ends, EvaluationContext under) {
    return unheardEvents.snapshot(state, rule, ends.events(rule.withinMs()), under);
  }

  /** Whether some of the key's windows with these ends may be held for an unheard site. */
  public boolean mayWaitForASite(String key, LaneRule rule, Span ends) {
    return !ends.isEmpty()
        && !context.unheard().isEmpty()
        && isHeld(key, rule, ends.events(rule.withinMs()));
  }

  /** Whether the key's events in this span get no alert that leaves out the unheard sites. */
  public boolean isHeld(String key, LaneRule rule, Span span) {
    return unheardEvents.waitsForAllSites(rule, span, context) || isMarked(key, rule, span);
  }

  /**
   * Whether the windows that a mention bears on may have gone undecided while these sites were
   * unheard.
   */
  public boolean mayInvolve(Set<SiteId> sites, Statement.OfKey mention) {
    KeyState state = peek(mention.key());
    if (!coverage.isComplete(state.key)
        || state.parties().stream().anyMatch(party -> sites.contains(party.site))) {
      return true;
    }
    EvaluationContext then = context.without(sites);
    for (LaneRule rule : lane().members()) {
      Span span = endsOf(mention).events(rule.withinMs());
      if (!context.keepsUp(rule)
          || unheardEvents.waitsForAllSites(rule, span, then)
          || unheardEvents.isMarked(state.key, rule, span, then)
          || sites.stream()
              .map(site -> context.allowances().of(rule, site))
              .anyMatch(
                  it ->
                      it != null && it.highest(span.firstMs(), span.lastMs()) > WeightLevel.NONE)) {
        return true;
      }
    }
    return false;
  }

  /** Whether an unheard site has sent an event of the key in this span that the rule reads. */
  boolean isMarked(String key, LaneRule rule, Span span) {
    return unheardEvents.isMarked(key, rule, span, context);
  }

  /** The key's first undecided end, or {@link Time#MAX_TIME}. */
  public long undecidedFromMs(String name) {
    OpenKey key = open.get(name);
    KeyState.Parked away = parkedOf(name);
    return key != null ? key.openFromMs() : away != null ? away.ends().firstMs() : Time.MAX_TIME;
  }

  /** A replay from this beat would reopen the key's undecided ends. */
  public long undecidedSinceBeat(String name) {
    OpenKey key = open.get(name);
    KeyState.Parked away = parkedOf(name);
    return key != null ? key.sinceBeat : away != null ? away.sinceBeat() : OpenKey.NO_BEAT;
  }

  private KeyState.@Nullable Parked parkedOf(String key) {
    return parked.isEmpty() ? null : peek(key).parked;
  }

  /** Call it before a client can learn of the key's events in a span. */
  public void beforeShowing(String key, Span span) {
    recorder.beforeShowing(this, key, span);
  }

  /** Keeps the events that hold these windows pending for whoever evaluates the key next. */
  public void recordPending(KeyState state, Span ends) {
    beforeShowing(state.key, ends.events(lane().withinMs()));
    if (state.parties().isEmpty()) {
      // Only marks hold them. A key of no site would be neither counted nor parked.
      context.unheard().stream()
          .min(Comparator.comparingInt(SiteId::seat))
          .ifPresent(state::addParty);
    }
  }

  /** Drops what no window that is still evaluated can hold. */
  public void expire(String key) {
    if (!open.contains(key)) {
      store.expire(lane(), key, lane().neededFromMs(context.nowMs()), evictBeforeMs());
    }
  }

  /**
   * A pull reaches back a window, its answer may hold events of the window before, and their own
   * windows go back a third. Older events are kept as far as late ones have lately needed them. If
   * their site can't be asked again, its marks hold their windows back.
   */
  public long evictBeforeMs() {
    return context.nowMs() - 3 * lane().withinMs() - 2 * (latenessMs() + Time.EARLIEST_MS);
  }

  private void noteLateness(long lateMs) {
    latenessMs = Math.max(latenessMs(), lateMs);
    latenessAtMs = context.nowMs();
  }

  private long latenessMs() {
    return Math.max(0, latenessMs - Math.abs(context.nowMs() - latenessAtMs));
  }
}

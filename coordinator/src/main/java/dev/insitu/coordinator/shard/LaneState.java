package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.marks.EventMarker;
import dev.insitu.coordinator.marks.RecoveredEvents;
import dev.insitu.coordinator.memory.LeftoverEvictor;
import dev.insitu.coordinator.memory.MemoryBudget;
import dev.insitu.coordinator.pull.ClaimRebalancer;
import dev.insitu.coordinator.pull.PullRound;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One lane in one shard: what is known of each key, which keys are open, and which are due. */
public final class LaneState {

  private final KeyStateStore store;
  private final RecoveredEvents recovered;
  private final KeyCoverage coverage;
  private final Map<String, OpenKey> open = new LinkedHashMap<>();

  /** How many keys are {@linkplain #park parked}, by their {@link OpenKey#sinceBeat}. */
  private final NavigableMap<Long, Integer> parked = new TreeMap<>();

  /** By the id of the rule, the least {@link OpenRules#behindSinceMs} of the parked keys. */
  private final Map<Integer, Long> parkedBehindMs = new HashMap<>();

  private final ParkedCounts parkedCounts = new ParkedCounts();
  private final DueKeys due = new DueKeys();
  private final LeftoverEvictor leftovers;
  private final EventMarker marker;

  private EvaluationContext context;

  /** How late pushed events have lately been. It fades as fast as time passes. */
  private long latenessMs;

  private long latenessAtMs;

  LaneState(
      EvaluationContext context,
      KeyStateStore store,
      RecoveredEvents recovered,
      KeyCoverage coverage) {
    this.context = context;
    this.store = store;
    this.recovered = recovered;
    this.coverage = coverage;
    this.leftovers = new LeftoverEvictor(this, store);
    this.marker = recovered.newMarker(this);
    recovered.onLaneChanged();
  }

  public int id() {
    return lane().id();
  }

  public Lane lane() {
    return context.lane();
  }

  public EvaluationContext context() {
    return context;
  }

  void update(EvaluationContext later) {
    Lane before = lane();
    if (!context.unheard().equals(later.unheard())) {
      parkedCounts.onUnheardChanged(!context.unheard().containsAll(later.unheard()));
    }
    context = later;
    if (before != later.lane()) {
      leftovers.onChanged(before);
      marker.onLaneChanged();
      recovered.onLaneChanged();
    }
  }

  LeftoverEvictor leftovers() {
    return leftovers;
  }

  public EventMarker marker() {
    return marker;
  }

  public KeyCoverage coverage() {
    return coverage;
  }

  int size() {
    return store.size();
  }

  public Collection<OpenKey> openKeys() {
    return open.values();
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

  public void addHeldBytes(long[] bySeat) {
    store.addHeldBytes(bySeat);
    marker.addHeldBytes(bySeat);
  }

  /** Moves idle keys to the disk, and returns how much heap that has freed. Large ones stay. */
  public long spill(KeyStateStore.Spill wanted, MemoryBudget memory) {
    return store.spill(wanted, state -> open.containsKey(state.key) || memory.isLarge(state));
  }

  /** Whether an open key only waits for the sites, and only its ends need be kept meanwhile. */
  public boolean mayPark(OpenKey key, MemoryBudget memory) {
    return key.onlyWaitsForSites() && mayParkAsLastResort(key, memory);
  }

  /** The same, but it may wait for its lookup, before which its pending windows are not known. */
  public boolean mayParkAsLastResort(OpenKey key, MemoryBudget memory) {
    return key.onlyWaitsForSitesOrLookup() && !due.contains(key) && isParkable(key, memory);
  }

  /**
   * Whether a key only waits for an idle worker, in a backlog that is the coordinator's own. No
   * site holds such keys back, and a busy coordinator may have no idle worker for a long time.
   */
  public boolean mayParkPostponed(OpenKey key, MemoryBudget memory) {
    return due.isPostponed(key)
        && !due.isDue(key)
        && key.waiting != null
        && key.onlyWaitsForSites()
        && key.rules.areAllPostponed(context)
        && lane().members().stream()
            .filter(rule -> key.rules.ids().contains(rule.id()))
            .allMatch(rule -> !rule.isPreparing() && context.keepsUp(rule))
        && isParkable(key, memory);
  }

  private static boolean isParkable(OpenKey key, MemoryBudget memory) {
    return !key.state.parties().isEmpty() && !memory.isLarge(key.state);
  }

  /** Closes a key that {@link #mayPark}. Whatever opens it next has its ends evaluated again. */
  public void park(OpenKey key) {
    if (key.awaitsLookup) {
      coverage.onParked(key.state.key);
    }
    KeyState.Parked.Awaited awaited = awaitedBy(key);
    int rule = due.isPostponed(key) ? KeyState.Parked.ANY_RULE : key.soleAwaitedRule();
    long awaitedBeat = key.awaitedBeats.getOrDefault(rule, 0L);
    Span ends = Objects.requireNonNull(key.takeUndecided());
    key.state.parked =
        new KeyState.Parked(
            ends,
            key.sinceBeat,
            owedFromMs(key.state, ends),
            rule,
            awaitedBeat,
            List.copyOf(key.listedRules),
            awaited,
            parkedCounts.epoch());
    parkedCounts.add(key.state.parked, 1);
    parked.merge(key.sinceBeat, 1, Integer::sum);
    key.rules.ids().forEach(id -> parkedBehindMs.merge(id, key.rules.behindSinceMs(id), Math::min));
    close(key);
  }

  private KeyState.Parked.Awaited awaitedBy(OpenKey key) {
    if (key.isOnlyPending() || key.isOnlyListed) {
      return KeyState.Parked.Awaited.SITES;
    }
    Span ends = Objects.requireNonNull(Span.hull(key.waiting, key.pending));
    return key.awaitsLookup
            && !key.urgent
            && lane().members().stream()
                .noneMatch(rule -> mayWaitForASite(key.state.key, rule, ends))
        ? KeyState.Parked.Awaited.REPLAY
        : KeyState.Parked.Awaited.VERDICT;
  }

  /** Opens a key, if it is still parked. */
  public void resume(String key) {
    if (store.peek(key).parked != null) {
      open(key);
    }
  }

  /** The same, unless it would only go on waiting for its lookup or a rule's watermark. */
  public void resumeIfDue(String key) {
    KeyState.Parked was = store.peek(key).parked;
    LaneRule rule = was == null ? null : lane().member(was.rule());
    if (was != null
        && (!coverage.isUnderWay(key) || was.owedFromMs() < context.horizonMs())
        && (rule == null
            || context.forRule(rule).asOfBeat() >= was.awaitedBeat()
            || context.keepsUp(rule)
            || context.withoutLeftOut(rule) != null
            || was.owedFromMs() < context.horizonMs())) {
      open(key);
    }
  }

  int parkedKeys() {
    return parked.values().stream().mapToInt(Integer::intValue).sum();
  }

  public ParkedCounts parkedCounts() {
    return parkedCounts;
  }

  public boolean hasParkedKeys() {
    return !parked.isEmpty();
  }

  /** Whether a key may be parked that was weighed, and that this rule was then in doubt about. */
  boolean hasParkedKeysOf(LaneRule rule) {
    return parkedBehindMs.containsKey(rule.id());
  }

  /** No parked key has been part of the rule's backlog for longer. */
  long parkedBehindSinceMs(LaneRule rule) {
    return parkedBehindMs.getOrDefault(rule.id(), Time.MAX_TIME);
  }

  /** A replay from this beat would reopen all parked keys. */
  long parkedSinceBeat() {
    return parked.isEmpty() ? OpenKey.NO_BEAT : parked.firstKey();
  }

  public void discard() {
    store.discard();
  }

  /** Takes those of a site's statements that are on one key. */
  void apply(ShardBatch.Statements from, List<Statement.OfKey> own) {
    OpenKey key = open.get(own.get(0).key());
    marker.take(
        from.site(),
        own,
        key == null ? from.sinceBeat() : Math.min(from.sinceBeat(), key.sinceBeat));
    recovered.onStatements(context, from, own.get(0).key(), () -> peek(own.get(0).key()));
    if (from.kind() == ShardBatch.Kind.OUT_OF_TURN) {
      return;
    } else if (from.kind() != ShardBatch.Kind.LOADED) {
      own.forEach(statement -> apply(from, statement));
    } else if (!coverage.wasLookedUp(own.get(0).key())) {
      load(from.site(), own);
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
    if (!again || state.isMissing(site, head.fromMs())) {
      state.apply(lane(), site, head);
      own.forEach(statement -> state.apply(lane(), site, statement));
      state.noteNearness(lane(), context.horizonMs() - lane().withinMs());
    }
    DeferredClaims deferred = coverage.deferred();
    if (deferred.mayContain(head.key()) && !rulesInDoubt(state, deferred.ends()).isEmpty()) {
      key = reopen(head.key(), deferred.ends(), deferred.sinceBeat());
      key.urgent = true;
    }
    if (key != null || head.changedFromMs() < Time.MAX_TIME) {
      key = open(head.key());
      if (!again) {
        key.loaded.add(site);
      }
      reopen(key, Span.from(head.changedFromMs()));
    } else {
      store.close(state, evictBeforeMs());
    }
  }

  private void apply(ShardBatch.Statements from, Statement.OfKey statement) {
    SiteId site = from.site();
    ShardBatch.Kind kind = from.kind();
    OpenKey key = open.get(statement.key());
    KeyState state = key != null ? key.state : store.open(statement.key());
    state.apply(lane(), site, statement);
    if (key == null
        && statement instanceof Statement.Claim claim
        && isHarmless(state, claim, from)) {
      store.close(state, evictBeforeMs());
      return;
    }
    key = key != null ? key : open(statement.key());
    // A short report that closes a beat also carries the answers to a flood's pulls.
    boolean isShortNews =
        kind == ShardBatch.Kind.NEWS && !from.inBulk() && !(statement instanceof Statement.Limit);
    key.onlyInBulk &= kind != ShardBatch.Kind.RECENT && !isShortNews;
    key.urgent |= kind != ShardBatch.Kind.REPLAYED;
    key.sinceBeat = Math.min(key.sinceBeat, from.sinceBeat());
    if (statement instanceof Statement.Resend resend) {
      reopen(key, Span.from(resend.changedFromMs()));
      if (key.fetch != null) {
        key.fetch.answeredBy(site);
      }
    } else if (kind == ShardBatch.Kind.RESTATED) {
      if (statement instanceof Statement.Push push) {
        // An old event that was just fetched must not be evicted before it is used.
        noteLateness((context.nowMs() - push.timeMs()) / 2 - lane().withinMs());
      }
    } else if (kind == ShardBatch.Kind.ANSWERS
        && key.waiting != null
        && statement instanceof Statement.Push push) {
      key.recheckSinceMs = key.recheck == null ? context.nowMs() : key.recheckSinceMs;
      key.recheck = endsHolding(push.timeMs()).hull(key.recheck);
      wake(key);
    } else if (statement instanceof Statement.Push push) {
      reopen(key, endsHolding(push.timeMs()));
      noteLateness(push.savedBeat() * context.beatMs() - push.timeMs());
    } else if (statement instanceof Statement.Lift lift) {
      reopen(key, new Span(lift.fromMs(), lift.untilMs() + lane().withinMs()));
    } else {
      reopen(key, Span.from(statement.raisesFromMs()));
      PullRound pull =
          statement instanceof Statement.Limit limit ? key.pulls.get(limit.rule()) : null;
      if (pull != null) {
        pull.requests.answeredBy(site);
      }
    }
  }

  /**
   * Whether a claim leaves nothing to evaluate. Most do, and a cold start brings one for every key
   * at once, so they are spared the queue of due keys. While the shard loads, that is only known
   * for now, and the claim is noted among the {@link DeferredClaims}.
   */
  private boolean isHarmless(KeyState state, Statement.Claim claim, ShardBatch.Statements from) {
    Span ends = Span.from(claim.raisesFromMs()).within(context.horizonMs(), Time.MAX_TIME - 1);
    boolean isComplete = coverage.isComplete(state.key);
    boolean harmless =
        state.parties().size() < ClaimRebalancer.CROWD
            && !ends.isEmpty()
            && (isComplete || DeferredClaims.isLight(claim, state.parties().size(), context))
            && rulesInDoubt(state, ends).isEmpty();
    if (harmless && !isComplete) {
      coverage.deferred().add(claim, from);
    }
    return harmless;
  }

  /** Has the key's windows with these ends evaluated. A replay from the beat would do the same. */
  public OpenKey reopen(String name, Span ends, long sinceBeat) {
    OpenKey key = open(name);
    key.sinceBeat = Math.min(key.sinceBeat, sinceBeat);
    reopen(key, ends);
    return key;
  }

  /**
   * Ends that begin at the horizon were opened from the beginning of time, and not by an event
   * there.
   */
  public long owedFromMs(KeyState key, Span pending) {
    return pending.firstMs() > context.horizonMs() ? pending.firstMs() : firstEventMs(key, pending);
  }

  /** The time of the first known event from these ends on, or the present if there is none. */
  long firstEventMs(KeyState key, Span ends) {
    int first = PushedEvent.indexOf(key.events(), ends.firstMs());
    return first < key.events().size() ? key.events().get(first).timeMs() : context.nowMs();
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
  KeySnapshot snapshot(KeyState state, LaneRule rule, Span ends, EvaluationContext under) {
    Span span = ends.events(rule.withinMs());
    return KeySnapshot.of(state, rule, span, recovered.of(context, state, span), under)
        .withMarks(recovered.marksOf(under, rule, state.key, span, () -> state));
  }

  /** Whether some of the key's windows with these ends may be held for an unheard site. */
  public boolean mayWaitForASite(String key, LaneRule rule, Span ends) {
    return !ends.isEmpty()
        && !context.unheard().isEmpty()
        && (rule.rule().waitsForAllSites() || isMarked(key, rule, ends.events(rule.withinMs())));
  }

  /** Whether an unheard site has sent an event of the key in this span that the rule reads. */
  public boolean isMarked(String key, LaneRule rule, Span span) {
    return !recovered.marksOf(context, rule, key, span, () -> peek(key)).isEmpty();
  }

  /**
   * The rules that answer for some of these ends, and that the key's weight alone does not clear.
   */
  List<LaneRule> rulesInDoubt(KeyState state, Span ends) {
    return rulesInDoubt(state, ends, lane().members());
  }

  /** Whether that holds for any of these rules. Weighing also tells whether the key is notable. */
  boolean isInDoubt(String key, Span ends, List<LaneRule> rules) {
    KeyState state = store.open(key);
    Span evaluated = ends.within(context.horizonMs(), Time.MAX_TIME - 1);
    boolean doubted = !evaluated.isEmpty() && !rulesInDoubt(state, evaluated, rules).isEmpty();
    if (!open.containsKey(key)) {
      store.close(state, evictBeforeMs());
    }
    return doubted;
  }

  private List<LaneRule> rulesInDoubt(KeyState state, Span ends, List<LaneRule> rules) {
    Span span = ends.events(lane().withinMs());
    boolean told = !recovered.of(context, state, span).isEmpty();
    state.noteSharedClaims(lane(), span.firstMs());
    List<LaneRule> doubted = new ArrayList<>(0);
    for (LaneRule rule : rules) {
      Span own = ends.within(rule.fromMs(), rule.untilMs() - 1);
      if (!own.isEmpty()
          && (!state.isPlainlyClear(lane(), rule, own, context.allowedPartOfHit(rule))
              || told
              || isAnyAbsent(state.key)
                  && isMarked(state.key, rule, own.events(rule.withinMs())))) {
        doubted.add(rule);
      }
    }
    return doubted;
  }

  /** Whether some unheard site may have said things of the key that never came here. */
  private boolean isAnyAbsent(String key) {
    return context.unheard().stream().anyMatch(site -> context.lacksReports(site, key));
  }

  /** Keeps the events that hold these windows pending for whoever evaluates the key next. */
  void recordPending(KeyState state, Span ends) {
    recovered.record(context, state, ends.events(lane().withinMs()));
    if (state.parties().isEmpty()) {
      // Only marks hold them. A key of no site would be neither counted nor parked.
      context.unheard().stream()
          .min(Comparator.comparingInt(SiteId::seat))
          .ifPresent(state::addParty);
    }
  }

  public int dueKeys() {
    return due.size();
  }

  long urgentSinceMs() {
    return due.urgentSinceMs();
  }

  long delayMs() {
    return due.delayMs(context.nowMs());
  }

  public void wake(OpenKey key) {
    if (open.get(key.state.key) == key) {
      due.add(key, context);
    }
  }

  public DueKeys due() {
    return due;
  }

  void close(OpenKey decided) {
    open.remove(decided.state.key);
    due.forget(decided);
    store.close(decided.state, evictBeforeMs());
  }

  /** Drops what no window that is still evaluated can hold. */
  void expire(String key) {
    if (!open.containsKey(key)) {
      store.expire(
          lane(), key, context.nowMs() - Time.KEPT_MS - lane().withinMs(), evictBeforeMs());
    }
  }

  /**
   * A pull reaches back a window, its answer may hold events of the window before, and their own
   * windows go back a third. Older events are kept as far as late ones have lately needed them. If
   * their site can't be asked again, its marks hold their windows back.
   */
  long evictBeforeMs() {
    return context.nowMs() - 3 * lane().withinMs() - 2 * (latenessMs() + Time.EARLIEST_MS);
  }

  private void noteLateness(long lateMs) {
    latenessMs = Math.max(latenessMs(), lateMs);
    latenessAtMs = context.nowMs();
  }

  private long latenessMs() {
    return Math.max(0, latenessMs - Math.abs(context.nowMs() - latenessAtMs));
  }

  private OpenKey open(String key) {
    OpenKey opened = open.computeIfAbsent(key, unused -> new OpenKey(store.open(key)));
    if (opened.state.parked != null) {
      unpark(opened, opened.state.parked);
    }
    return opened;
  }

  private void unpark(OpenKey key, KeyState.Parked was) {
    key.state.parked = null;
    parked.merge(was.sinceBeat(), -1, (count, less) -> count == 1 ? null : count + less);
    if (parked.isEmpty()) {
      parkedBehindMs.clear();
    }
    key.wasPutOff = parkedCounts.isOverdue(was);
    parkedCounts.add(was, -1);
    key.sinceBeat = was.sinceBeat();
    key.listedRules.addAll(was.listedRules());
    if (was.owedFromMs() < context.horizonMs()) {
      // The evaluation finds that these have expired while they waited, and has their gap written.
      key.waiting = new Span(was.owedFromMs(), was.ends().lastMs());
    }
    reopen(key, was.ends());
  }

  private void reopen(OpenKey key, Span ends) {
    key.isOnlyListed &= ends.firstMs() == Time.MAX_TIME;
    key.fresh = ends.firstMs() == Time.MAX_TIME ? key.fresh : ends.hull(key.fresh);
    wake(key);
  }
}

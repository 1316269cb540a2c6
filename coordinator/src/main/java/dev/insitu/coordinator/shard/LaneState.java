package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.memory.LeftoverEvictor;
import dev.insitu.coordinator.memory.MemoryBudget;
import dev.insitu.coordinator.pull.ClaimRebalancer;
import dev.insitu.coordinator.sent.SentRecorder;
import dev.insitu.coordinator.sent.UnheardEvents;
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
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One lane in one shard: what is known of each key, and how statements change that. */
public final class LaneState {

  private final KeyStateStore store;
  private final SentRecorder recorder;
  private final UnheardEvents unheardEvents;
  private final KeyCoverage coverage;
  private final OpenKeys open;
  private final ParkedKeys parked = new ParkedKeys(this);
  private final LeftoverEvictor leftovers;

  private EvaluationContext context;

  /** Whether some unheard site may have said things that never came here. */
  private boolean lacksAnUnheardSite;

  /** How late pushed events have lately been. It fades as fast as time passes. */
  private long latenessMs;

  private long latenessAtMs;

  LaneState(
      EvaluationContext context,
      KeyStateStore store,
      SentRecorder recorder,
      UnheardEvents unheardEvents,
      KeyCoverage coverage) {
    this.context = context;
    this.store = store;
    this.recorder = recorder;
    this.unheardEvents = unheardEvents;
    this.coverage = coverage;
    this.open = new OpenKeys(this, store);
    this.lacksAnUnheardSite = lacksAnUnheardSite();
    this.leftovers = new LeftoverEvictor(this, store);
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
      parked.onUnheardChanged(!context.unheard().containsAll(later.unheard()));
    }
    context = later;
    lacksAnUnheardSite = lacksAnUnheardSite();
    if (before != later.lane()) {
      leftovers.onChanged(before);
      unheardEvents.forgetTraces();
    }
  }

  LeftoverEvictor leftovers() {
    return leftovers;
  }

  public UnheardEvents unheardEvents() {
    return unheardEvents;
  }

  public KeyCoverage coverage() {
    return coverage;
  }

  int size() {
    return store.size();
  }

  public OpenKeys open() {
    return open;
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

  public void addHeldBytes(long[] bySeat) {
    store.addHeldBytes(bySeat);
  }

  /** Moves idle keys to the disk, and returns how much heap that has freed. Large ones stay. */
  public long spill(KeyStateStore.Spill wanted, MemoryBudget memory) {
    return store.spill(wanted, state -> open.contains(state.key) || memory.isLarge(state));
  }

  public void discard() {
    store.discard();
  }

  /** Prepares for those of these statements that are on its keys, in this order. */
  void prefetch(List<Statement.OfKey> statements) {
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
  void apply(ShardBatch.Statements from, List<Statement.OfKey> own) {
    recorder.take(this, from, own);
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
      key = open.reopen(head.key(), deferred.ends(), deferred.sinceBeat());
      open.hurry(key);
    }
    if (key != null || head.changedFromMs() < Time.MAX_TIME) {
      open.onLoaded(site, head);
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
    open.onStatement(from, statement);
    if (statement instanceof Statement.Push push) {
      if (kind == ShardBatch.Kind.RESTATED) {
        // An old event that was just fetched must not be evicted before it is used.
        noteLateness((context.nowMs() - push.timeMs()) / 2 - lane().withinMs());
      } else if (kind != ShardBatch.Kind.ANSWERS || key == null || !key.isWaiting()) {
        noteLateness(push.savedBeat() * context.beatMs() - push.timeMs());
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
    return open.reopen(name, ends, sinceBeat);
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
    return unheardEvents.snapshot(state, rule, ends.events(rule.withinMs()), under);
  }

  /** Whether some of the key's windows with these ends may be held for an unheard site. */
  public boolean mayWaitForASite(String key, LaneRule rule, Span ends) {
    return !ends.isEmpty()
        && !context.unheard().isEmpty()
        && (rule.rule().waitsForAllSites() || isMarked(key, rule, ends.events(rule.withinMs())));
  }

  /** Whether an unheard site has sent an event of the key in this span that the rule reads. */
  public boolean isMarked(String key, LaneRule rule, Span span) {
    return unheardEvents.isMarked(key, rule, span, context);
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
    if (!open.contains(key)) {
      store.close(state, evictBeforeMs());
    }
    return doubted;
  }

  List<LaneRule> rulesInDoubt(KeyState state, Span ends, List<LaneRule> rules) {
    Span span = ends.events(lane().withinMs());

    state.noteSharedClaims(lane(), span.firstMs());
    List<LaneRule> doubted = new ArrayList<>(0);
    for (LaneRule rule : rules) {
      Span own = ends.within(rule.fromMs(), rule.untilMs() - 1);
      if (!own.isEmpty()
          && (!state.isPlainlyClear(lane(), rule, own, context.allowedPartOfHit(rule))
              || lacksAnUnheardSite && isMarked(state.key, rule, own.events(rule.withinMs())))) {
        doubted.add(rule);
      }
    }
    return doubted;
  }

  private boolean lacksAnUnheardSite() {
    return context.unheard().stream()
        .anyMatch(site -> context.lacksReports(site, recorder.shard()));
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
  void recordPending(KeyState state, Span ends) {
    beforeShowing(state.key, ends.events(lane().withinMs()));
    if (state.parties().isEmpty()) {
      // Only marks hold them. A key of no site would be neither counted nor parked.
      context.unheard().stream()
          .min(Comparator.comparingInt(SiteId::seat))
          .ifPresent(state::addParty);
    }
  }

  /** Drops what no window that is still evaluated can hold. */
  void expire(String key) {
    if (!open.contains(key)) {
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
}

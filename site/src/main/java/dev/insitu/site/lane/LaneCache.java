package dev.insitu.site.lane;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.archive.Archive;
import dev.insitu.site.archive.ArchiveIndex;
import dev.insitu.site.archive.ArchivedEvents;
import dev.insitu.site.archive.Archives;
import dev.insitu.site.archive.TieredIndex;
import dev.insitu.site.filter.EventWeigher;
import dev.insitu.site.filter.KeyLoad;
import dev.insitu.site.index.EventIndex;
import dev.insitu.site.index.KeyEvents;
import dev.insitu.site.index.KeyIndex;
import dev.insitu.site.index.KeyWeights;
import dev.insitu.site.index.LaneIndex;
import dev.insitu.site.index.SplitIndex;
import dev.insitu.site.log.Note;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.LaneEvents;
import dev.insitu.site.store.PagedLog;
import dev.insitu.site.store.RecentEvents;
import dev.insitu.site.store.SavedBlock;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One lane at this site: the index of its events by key, and all that the site has promised.
 *
 * <p>While a rule is in force, every event of the stream is in the {@link KeyIndex}, so a rule that
 * joins needs no index of its own. Most keys need no more, since the index shows that they are
 * under the allowances. A key gets a {@link KeyHistory} once anything is said of it, or once it is
 * dear to read. A long lane has its events and histories in the {@link Archives} instead, and a
 * late lane its old events.
 */
public final class LaneCache {

  /** How many events a follower reads for each report, to keep the loads of busy keys fresh. */
  private static final int READ_PER_REPORT = 16_384;

  /** Events with more columns are held without those that no rule of the lane reads. */
  private static final int FEW_COLUMNS = 32;

  /** The kept weights of the new events take about a megabyte at most. */
  private static final int MOST_KEPT_WEIGHTS = 1 << 17;

  private final SiteState site;
  private final LaneEvents store;
  private final EventIndex index;
  private final Map<Integer, RuleState> rules = new TreeMap<>();
  private final Histories histories;
  private final FloodingKeys floods;
  private final Map<String, LongList> unchecked = new LinkedHashMap<>();

  /** By their numbers, what the screen has worked out for some of those events. */
  private final Long2ObjectMap<EventWeigher.Weights> screened = new Long2ObjectOpenHashMap<>(0);

  private List<RuleState> ruleList = List.of();

  /** It has all that have yet to be opened. */
  private List<RuleState> unopened = new ArrayList<>();

  private EventWeigher weigher = new EventWeigher(List.of(), 0, null);
  private final BlockScreen screen = new BlockScreen(this);

  // Only a long lane uses these.
  private final KeyWeights weights = new KeyWeights();
  private final @Nullable Reweigher reweigher;

  private final @Nullable LastingPushes lasting;
  private Lane lane;
  private Projection readColumns = new Projection(new BitSet());
  private boolean filtered;
  private long indexed;
  private int slots;

  /** What was said of earlier events may have been forgotten. */
  private long sweptBeforeMs = Time.MIN_TIME;

  private long reservedFromMs = Time.MAX_TIME;

  public LaneCache(Lane lane, SiteState site, PagedLog tape, Archives archives) {
    this.site = site;
    this.lane = lane;
    this.lasting = lane.isLate() ? new LastingPushes(archives, lane.id()) : null;
    if (lane.selection() == null) {
      this.store = new RecentEvents(site.store(), lane);
      this.index = new LaneIndex(site.store(), tape, lane, site.closedSeq());
      this.histories = new KeyHistories(store, tape);
      this.reweigher = null;
    } else if (lane.isLate()) {
      ArchivedEvents events = new ArchivedEvents(archives, lane, site.catalog(), site.closedMs());
      this.store = events;
      this.index =
          new TieredIndex(
              events, new SplitIndex(site.store(), tape, lane, site.closedSeq()), site.store());
      this.histories = new KeyHistories(store, tape);
      this.reweigher = null;
    } else {
      ArchivedEvents events = new ArchivedEvents(archives, lane, site.catalog(), site.closedMs());
      LaneIndex recent = new LaneIndex(site.store(), tape, lane, site.closedSeq());
      this.store = events;
      this.index = new ArchiveIndex(events, recent, weights, site::reportedSeq, site::closedSeq);
      this.reweigher = new Reweigher(this, weights, screen, site.site());
      this.histories = new StoredHistories(archives, lane.id(), store, index, site.closedMs());
    }
    this.floods = new FloodingKeys(site.floodLimits(), lane.plan());
    update(lane);
    // After a replay, this is the only way for the rules to have any bound from the index.
    ruleList.forEach(state -> state.weighedFromSeq = index.resumeSeq());
    if (lasting != null) {
      lasting.forEachIn(store.firstSeq(), site.store().firstSeq(), this::recallPush);
    }
  }

  private void recallPush(String key, long seq, long timeMs, KeyHistory.Sent how) {
    SavedEvent stub = new SavedEvent(seq, site.closedMs(), new Event(timeMs, "", List.of()));
    histories.markPushed(key, stub, pushOf(seq, how), site.closedMs());
  }

  private Note.Pushed pushOf(long seq, KeyHistory.Sent how) {
    return new Note.Pushed(lane.id(), seq, how.exhibit(), how.columns(), null, Statement.ALL_RULES);
  }

  public Lane lane() {
    return lane;
  }

  /** Takes a later form of the same lane, which rules have joined or left. */
  public void update(Lane later) {
    lane = later;
    store.update(later);
    if (store instanceof ArchivedEvents events) {
      events.adopt(later, site.catalog());
    }
    rules.keySet().removeIf(id -> later.member(id) == null);

    for (LaneRule rule : later.members()) {
      RuleState state = rules.get(rule.id());
      if (state == null) {

        state = new RuleState(rule);
        if (reweigher != null) {
          inheritWeights(state);
        }
        assignSlots(state);
        rules.put(rule.id(), state);
      }
      state.rule = rule;
    }
    ruleList = List.copyOf(rules.values());
    unopened = new ArrayList<>(ruleList);
    BitSet read = later.selection() == null ? new BitSet() : later.selection().rule().columns();
    for (LaneRule rule : later.members()) {
      read.or(rule.columns().columns());
      read.or(rule.rule().key().columns());
    }
    readColumns = new Projection(read);
    if (slots > 16 + 2 * later.members().stream().mapToInt(rule -> rule.filters().size()).sum()) {
      slots = 0;
      ruleList.forEach(this::assignSlots);
      histories.forgetLoads();
    }
    weigher = new EventWeigher(ruleList, slots, weigher);
    screened.clear();
    index.update(later);
    ruleList.forEach(
        state -> state.weighedFromSeq = Math.max(state.weighedFromSeq, index.firstSeq()));
  }

  /**
   * What bounds the weights for one rule does so for any to which no event weighs more. A short
   * lane gains nothing by that, as its rescans also renew the loads.
   */
  private void inheritWeights(RuleState joined) {
    for (RuleState other : rules.values()) {
      if (other.weighedFromSeq < joined.weighedFromSeq
          && other.rule.untilMs() == Time.MAX_TIME
          && joined.rule.fitsCeilingsOf(other.rule)) {
        joined.takeWeightsOf(other);
      }
    }
  }

  private void assignSlots(RuleState state) {
    state.firstSlot = slots;
    slots += state.rule.filters().size();
  }

  /** How many bounds a {@link KeyLoad} may have. */
  public int slots() {
    return slots;
  }

  public EventWeigher weigher() {
    return weigher;
  }

  /** The columns that the rules and their key read. */
  public Projection readColumns() {
    return readColumns;
  }

  /** These columns of an event that is pushed, and its {@link RejectingColumns}. */
  public Projection withRejecting(Projection columns, SavedEvent saved) {
    return RejectingColumns.addTo(
        columns, saved.event(), () -> store().publicSeq(saved.seq()), lane, site);
  }

  public List<RuleState> rules() {
    return ruleList;
  }

  public @Nullable RuleState rule(int id) {
    return rules.get(id);
  }

  public LaneEvents store() {
    return store;
  }

  /** Where its events lie, if it is a long lane. */
  public @Nullable Archive archive() {
    return store instanceof ArchivedEvents events ? events.archive() : null;
  }

  public FloodingKeys floods() {
    return floods;
  }

  public EventIndex index() {
    return index;
  }

  /** Whether some rule has yet to be opened, and its events are all indexed. */
  public boolean canOpen() {
    unopened.removeIf(RuleState::isOpen);
    for (RuleState state : unopened) {
      if (index.serves(state.rule)) {
        return true;
      }
    }
    return false;
  }

  /** Whether verdicts wait for this site to open some rule. */
  public boolean hasUnopenedRuleInForce() {
    return ruleList.stream().anyMatch(state -> !state.isOpen() && !state.rule.isPreparing());
  }

  /** Whether some rule is open whose events are not all indexed, as happens after a replay. */
  public boolean owesIndex() {
    return ruleList.stream().anyMatch(state -> state.isOpen() && !index.serves(state.rule));
  }

  /** How many events that are relevant to some rule have ever been indexed. */
  public long indexed() {
    return indexed;
  }

  public long heldBytes() {
    return index.heldBytes()
        + histories.heldBytes()
        + weights.heldBytes()
        + (store instanceof ArchivedEvents events ? events.heldBytes() : 0);
  }

  public Histories histories() {
    return histories;
  }

  /** By key, the numbers of the new events that the filter has yet to see. */
  public Map<String, LongList> unchecked() {
    return unchecked;
  }

  /** The histories whose slots lie in the same bucket as this one. */
  public List<KeyHistory> bucketOf(int slot, long mentionedSinceMs) {
    return histories.bucketOf(slot, mentionedSinceMs);
  }

  public @Nullable KeyHistory find(String key) {
    return histories.get(key);
  }

  /** Does some of the work that makes a long lane's new events cheap, if there is any. */
  public void reweigh(WorkSlice slice, long nowMs) {
    if (reweigher != null) {
      reweigher.advance(slice, nowMs);
    }
  }

  public boolean isReweighing() {
    return reweigher != null && reweigher.isUnderWay();
  }

  /** Takes the next events. The filter has seen those before {@code reportedSeq}. */
  public void index(SavedBlock block, long rows, long reportedSeq) {
    indexed += Long.bitCount(screen.take(block, index.wanted(block, rows), reportedSeq));
  }

  /**
   * Whether it is plain, without reading any event, that every window which holds this instant
   * fits.
   */
  public boolean isSurelyUnder(RuleState state, Steps allowance, String key, long timeMs) {
    KeyHistory history = histories.get(key);
    return history != null && history.load != null
        ? isUnderClaim(state, allowance, history, timeMs)
        : isUnder(
            state,
            allowance,
            history,
            state.weighedFromSeq == Long.MAX_VALUE
                ? KeyIndex.Weight.unknown(timeMs)
                : index.weightAround(key, timeMs));
  }

  public static boolean isUnderClaim(
      RuleState state, Steps allowance, @Nullable KeyHistory history, long timeMs) {
    if (history == null || history.load == null) {
      return false;
    }
    int ceiling = lowestCeiling(state, allowance, history, timeMs);
    return ceiling > WeightLevel.NONE
        && history.load.bound(state, timeMs) <= WeightLevel.weight(ceiling);
  }

  public static boolean isUnder(
      RuleState state, Steps allowance, @Nullable KeyHistory history, KeyIndex.Weight around) {
    int ceiling = lowestCeiling(state, allowance, history, around.timeMs());
    return state.fits(ceiling, around.timeMs(), around.total(), around.firstSeq());
  }

  public static int lowestCeiling(
      RuleState state, Steps allowance, @Nullable KeyHistory history, long timeMs) {
    return lowestCeiling(state, allowance, history == null ? Terms.SILENT : history.terms, timeMs);
  }

  public static int lowestCeiling(RuleState state, Steps allowance, Terms terms, long timeMs) {
    return terms.own().isEmpty()
        ? Math.max(terms.shared().lowestFrom(timeMs), allowance.lowestFrom(timeMs))
        : terms.of(state.id()).lowestCeiling(allowance, timeMs);
  }

  /** No event from this instant on has a lower number. */
  public long firstSeqFrom(long fromMs) {
    return Math.max(index.firstSeqFrom(fromMs), store.firstDatedFrom(fromMs));
  }

  /** The key's events in a range of numbers, in that order, in a list of the caller's own. */
  public List<SavedEvent> read(String key, long fromSeq, long untilSeq) {
    return readOf(key, index.numbered(key, fromSeq, untilSeq));
  }

  /** The same for those from an instant on, and perhaps earlier ones. */
  public List<SavedEvent> readFrom(String key, long fromMs) {
    return readOf(key, index.newest(key, fromMs, Integer.MAX_VALUE));
  }

  private List<SavedEvent> readOf(String key, LongList candidates) {
    List<SavedEvent> events = new ArrayList<>();
    for (int i = candidates.size() - 1; i >= 0; i--) {
      if ((candidates.size() - i) % SavedBlock.MOST_ROWS == 1) {
        store.prefetch(candidates.subList(Math.max(0, i + 1 - SavedBlock.MOST_ROWS), i + 1));
      }
      SavedEvent saved = read(candidates.getLong(i));
      if (saved != null && key.equals(lane.keyOf(saved.event()))) {
        events.add(saved);
      }
    }
    return events;
  }

  /** The event as the lane's rules need it. Columns that none of them reads may be missing. */
  public @Nullable SavedEvent read(long seq) {
    SavedEvent saved = store.get(seq);
    if (saved == null || saved.event().values().size() <= FEW_COLUMNS) {
      return saved;
    }
    Event whole = saved.event();
    return new SavedEvent(
        seq,
        saved.savedAtMs(),
        new Event(whole.time(), whole.site(), readColumns.apply(whole.values())));
  }

  /** Those of these events that have not expired. */
  public List<SavedEvent> read(LongList seqs) {
    List<SavedEvent> events = new ArrayList<>(seqs.size());
    for (int i = 0; i < seqs.size(); i++) {
      SavedEvent saved = read(seqs.getLong(i));
      if (saved != null) {
        events.add(saved);
      }
    }
    return events;
  }

  public void keepLoad(String key, KeyLoad load, long nowMs) {
    KeyHistory history = histories.open(key, nowMs);
    history.load = load;
    histories.recount(history);
  }

  /** Notes that this member has itself read the keys that are in doubt, as their leader. */
  public void markFiltered() {
    filtered = !unchecked.isEmpty();
  }

  public void markUnchecked(String key, long seq) {
    unchecked.computeIfAbsent(key, unused -> new LongArrayList(2)).add(seq);
  }

  /** Spares the filter the work that has been done for a row of the weigher's block. */
  void keepWeights(long seq, int row) {
    if (screened.size() * slots < MOST_KEPT_WEIGHTS) {
      screened.put(seq, weigher.weightsOf(row));
    }
  }

  /** The weights of the event with this number, as far as they are known. */
  public EventWeigher.Weights weightsOf(long seq) {
    EventWeigher.Weights known = screened.get(seq);
    return known != null ? known : weigher.weightsOfOne();
  }

  /**
   * Notes that a report has accounted for all events. A follower then measures the keys that were
   * in doubt, as its leader did, so that it has few to read if it takes over.
   */
  public void markChecked(long nowMs) {
    if (unchecked.isEmpty()) {
      return;
    }
    long budget = filtered || owesIndex() ? 0 : READ_PER_REPORT;
    for (Iterator<String> keys = unchecked.keySet().iterator(); budget > 0 && keys.hasNext(); ) {
      String key = keys.next();
      KeyHistory history = histories.get(key);
      if (history == null || history.load == null || !history.load.wasJustRead()) {
        KeyEvents events = new KeyEvents(this, key, nowMs);
        boolean isWorthIt =
            lane.isLong() || events.mayDeserveLoad(nowMs - Time.EARLIEST_MS - lane.withinMs());
        for (RuleState state : isWorthIt ? ruleList : List.<RuleState>of()) {
          int ceiling = lowestCeiling(state, state.allowance(), history, nowMs);
          if (state.keepsUp()
              && ceiling > WeightLevel.NONE
              && !isSurelyUnder(state, state.allowance(), key, nowMs)
              && !events.isGiant(state, nowMs)) {
            events.bound(state, nowMs, WeightLevel.weight(ceiling));
          }
        }
        budget -= (1 + events.size()) * (1L + slots / 256);
        budget -= events.seekUnits() / WorkSlice.READ_UNITS;
      }
    }
    unchecked.clear();
    screened.clear();
    filtered = false;
  }

  public void apply(Statement statement, long nowMs) {
    if (statement instanceof Statement.OfKey ofKey) {
      KeyHistory history = histories.open(ofKey.key(), nowMs);
      histories.setTerms(history, history.terms.after(ofKey));
      if (ofKey instanceof Statement.Resend takenBack) {
        long[] before = lasting == null ? new long[0] : history.sentSeqs();
        histories.markUnsent(history, takenBack.fromMs(), takenBack.untilMs());
        if (lasting != null) {
          lasting.drop(history, before);
        }
      }
      histories.mention(history, nowMs, ofKey.raisesFromMs());
    } else if (statement instanceof Statement.Allowance given) {
      RuleState state = Objects.requireNonNull(rules.get(given.rule()));
      if (store instanceof ArchivedEvents events) {
        events.archive().finishReselection(site.lists());
      }
      state.apply(given, nowMs);
      if (state.keepsUp()) {
        state.weighedFromSeq = Math.min(state.weighedFromSeq, index.resumeSeq());
      }
    }
  }

  /**
   * Takes terms that were written again so that the log can be trimmed. They are no news, but a
   * member that has not seen the log before {@code startMs} must take them to have been said then.
   */
  public void carry(Statement.Restate carried, long startMs, long nowMs) {
    KeyHistory history = histories.open(carried.key(), nowMs);
    // Each new reference in an old history gives the collector work.
    if (!history.terms.equals(carried.terms())) {
      histories.setTerms(history, carried.terms());
    }
    histories.mention(history, startMs, Time.MAX_TIME);
  }

  /**
   * As {@link KeyHistory#changedFromMs}. How late the events were that were reported before the
   * replay began is not known, and in a late lane their windows may still be evaluated.
   */
  public long changedFromMs(KeyHistory history, long sinceMs) {
    long fromMs = history.changedFromMs(sinceMs);
    return fromMs < Time.MAX_TIME && sinceMs <= site.startMs() && lane.extraLateMs(sinceMs) > 0
        ? Math.min(fromMs, Time.floor(Math.max(Time.MIN_TIME, lane.neededFromMs(sinceMs))))
        : fromMs;
  }

  /** The event is new if no earlier report has accounted for it. */
  public void markPushed(SavedEvent saved, Note.Pushed pushed, boolean isNew, long nowMs) {
    KeyHistory history = histories.markPushed(lane.keyOf(saved.event()), saved, pushed, nowMs);
    if (lasting != null) {
      lasting.add(
          history.key,
          saved.seq(),
          saved.event().time(),
          Objects.requireNonNull(history.sent(saved.seq())));
    }
    if (isNew) {
      floods.onPushed(history);
    }
  }

  /** All that the site has said of a key: its pushed events from an instant on, then its terms. */
  public List<Note> restate(String key, long[] seqs) {
    KeyHistory history = histories.get(key);
    List<Note> notes = new ArrayList<>();
    if (history == null) {
      return notes;
    }
    for (long seq : seqs) {
      notes.add(pushOf(seq, Objects.requireNonNull(history.sent(seq))));
    }
    if (!history.terms.equals(Terms.SILENT)) {
      Statement claim = history.terms.asClaim(lane.id(), key);
      notes.add(
          new Note.Said(
              claim != null ? claim : new Statement.Restate(lane.id(), key, history.terms)));
    }
    return notes;
  }

  /** Does one beat's share of forgetting what has expired. */
  public void sweep(long nowMs) {
    index.sweep(nowMs);
    floods.advanceTo(nowMs);
    if (lasting != null) {
      lasting.expireBefore(store.firstSeq(), nowMs);
    }
    histories.sweep(lane, floorMs(nowMs), nowMs);
    sweptBeforeMs = Math.max(sweptBeforeMs, floorMs(nowMs));
  }

  /**
   * As in {@link Statement.Allowance}. Only a window longer than the lane's last can reach so far.
   */
  public long keptFromMs(LaneRule rule, long nowMs) {
    long neededMs =
        Math.max(rule.fromMs(), nowMs - Time.KEPT_MS - lane.graceMs(nowMs)) - rule.withinMs();
    boolean swept =
        neededMs < sweptBeforeMs
            && store.oldestSavedAfter(neededMs - 2 * Time.EARLIEST_MS) < sweptBeforeMs;
    long fromMs = Math.max(store.keptFromMs(rule.rule()), swept ? sweptBeforeMs : Time.MIN_TIME);
    return neededMs < fromMs ? fromMs : Time.MIN_TIME;
  }

  /** Keeps all from this instant on, for the rules that the site may not have heard of. */
  public void reserveFrom(long fromMs) {
    reservedFromMs = fromMs;
  }

  /** Events before this instant no longer matter. */
  public long floorMs(long nowMs) {
    return Math.min(reservedFromMs, lane.neededFromMs(nowMs));
  }
}

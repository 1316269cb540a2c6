package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.SeatBytes;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.SortedQueue;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Statement;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys of one lane in one shard that have undecided windows, and what wakes them. */
public final class OpenKeys {
  /** What they owe. */
  public final Obligations table;

  private final LaneState lane;
  private final KeyStateStore store;
  private final Map<String, OpenKey> open = new LinkedHashMap<>();

  // Each key is in one of these, by its sinceBeat.
  public final SortedQueue<OpenKey> inProgress = new SortedQueue<>();
  public final SortedQueue<OpenKey> onlyPending = new SortedQueue<>();

  private final SeatBytes bySeat = new SeatBytes();

  /** That of the keys which no site has spoken of too. */
  private long heapBytes;

  OpenKeys(LaneState lane, KeyStateStore store) {
    this.lane = lane;
    this.store = store;
    this.table = new Obligations(lane);
  }

  public int size() {
    return open.size();
  }

  public @Nullable OpenKey get(String key) {
    return open.get(key);
  }

  public boolean contains(String key) {
    return open.containsKey(key);
  }

  /** It is for rare changes that concern every key. */
  public Collection<OpenKey> all() {
    return open.values();
  }

  /** Those that wait for more than unheard sites, lazily. */
  public Stream<OpenKey> inProgress() {
    return inProgress.all();
  }

  /** A replay from this beat would reopen them all. */
  public long sinceBeat() {
    long beat = Math.min(inProgress.firstAt(), onlyPending.firstAt());
    return beat >= Time.MAX_TIME ? OpenKey.NO_BEAT : beat;
  }

  /** About the heap that the keys take for being open. */
  public long heapBytes() {
    return heapBytes;
  }

  /** Adds the sites' parts of that to an array that is indexed by seat. */
  public void addOpenBytes(long[] sums) {
    bySeat.addTo(sums);
  }

  /** Opens the key of some statements that have been applied to its state, under these rules. */
  void onStatements(ShardBatch.Statements from, List<Statement.OfKey> own, List<LaneRule> rules) {
    OpenKey key = open(own.get(0).key(), OpenKey.Origin.REPLAY);
    key.sinceBeat = Math.min(key.sinceBeat, from.sinceBeat());
    key.hasStatements = true;
    BitSet only = rules.size() < lane.lane().members().size() ? idsOf(rules) : null;
    own.forEach(statement -> onStatement(key, from, statement, only));
    wake(key);
  }

  private static BitSet idsOf(List<LaneRule> rules) {
    BitSet ids = new BitSet();
    rules.forEach(rule -> ids.set(rule.id()));
    return ids;
  }

  private void onStatement(
      OpenKey key, ShardBatch.Statements from, Statement.OfKey statement, @Nullable BitSet only) {
    ShardBatch.Kind kind = from.kind();
    if (statement instanceof Statement.Resend resend) {
      addFresh(key, Span.from(resend.changedFromMs()));
      if (key.fetch != null) {
        key.fetch.answeredBy(from.site());
      }
    } else if (kind != ShardBatch.Kind.RESTATED) {
      addNews(key, from, statement, only);
    }
    key.noteCause(causeOf(from, statement));
  }

  private OpenKey.Origin causeOf(ShardBatch.Statements from, Statement.OfKey statement) {
    EvaluationContext context = lane.context();
    // The end of a site's backlog comes in the batch that makes it heard.
    if (!context.hears(from.site())
        || context.positionOf(from.site()).changedMs() == context.nowMs()
        || lane.isPreparing()) {
      return OpenKey.Origin.REPLAY;
    }
    // A report that closes a beat carries answers too.
    boolean isAnswer =
        statement instanceof Statement.Push push
            ? push.savedBeat() <= from.sinceBeat() && from.sinceBeat() != OpenKey.NO_BEAT
            : statement.raisesFromMs() == Time.MAX_TIME;
    return switch (from.kind()) {
      case REPLAYED, SUSPECTED -> OpenKey.Origin.REPLAY;
      case ANSWERS -> OpenKey.Origin.ANSWER;
      case NEWS ->
          isAnswer
              ? OpenKey.Origin.ANSWER
              : from.inBulk() ? OpenKey.Origin.BULK : OpenKey.Origin.SHORT_REPORT;
      case RECENT -> OpenKey.Origin.SHORT_REPORT;
      case RESTATED, LOADED ->
          from.sinceBeat() == OpenKey.NO_BEAT ? OpenKey.Origin.ANSWER : OpenKey.Origin.BULK;
    };
  }

  private void addNews(
      OpenKey key, ShardBatch.Statements from, Statement.OfKey statement, @Nullable BitSet only) {
    Span ends = lane.endsOf(statement);
    if (statement instanceof Statement.Push
        && from.kind() == ShardBatch.Kind.ANSWERS
        && key.isWaiting()) {
      key.addRecheck(ends, only, lane.context().nowMs());
      key.noteOpened(ends);
    } else {
      addFresh(key, ends, only);
      Obligation owed = statement instanceof Statement.Limit limit ? key.of(limit.rule()) : null;
      if (owed != null && owed.pull != null) {
        owed.pull.requests.answeredBy(from.site());
      }
      if (owed != null && owed.newestPull != null) {
        owed.newestPull.requests.answeredBy(from.site());
      }
    }
  }

  /** The same for a site's part of a lookup or a snapshot. */
  void onLoaded(SiteId site, Statement.Resend head) {
    OpenKey key = open(head.key(), OpenKey.Origin.REPLAY);
    addFresh(key, Span.from(head.changedFromMs()));
    if (!key.awaitsLookup() || !key.isUrgent()) {
      wake(key);
    }
    key.hasStatements = true;
    // Terms alone may come first, and must not have the events dropped as a repeat.
    if (head.untilMs() == Time.MAX_TIME && !key.loaded.contains(site)) {
      key.loaded.add(site);
    }
  }

  /** Has the key's windows with these ends evaluated. A replay from the beat would do the same. */
  OpenKey reopen(String name, Span ends, long sinceBeat) {
    OpenKey key = open(name, OpenKey.Origin.REPLAY);
    key.sinceBeat = Math.min(key.sinceBeat, sinceBeat);
    addFresh(key, ends);
    wake(key);
    return key;
  }

  /** The same under some rules, which leaves the key's other obligations at rest. */
  public OpenKey reopen(String name, List<LaneRule> rules, Span ends, long sinceBeat) {
    OpenKey key = open(name, OpenKey.Origin.REPLAY);
    if (key.inProgressFromMs() < Time.MAX_TIME) {
      return reopen(name, ends, sinceBeat);
    }
    key.sinceBeat = Math.min(key.sinceBeat, sinceBeat);
    // A pass may reach back beyond the horizon. Those ends did not expire while the key waited.
    lane.noteIfSafeFromExpiry(key);
    key.noteOpened(ends);
    for (LaneRule rule : rules) {
      Obligation owed = key.owe(rule.id());
      owed.ends = ends.hull(owed.ends);
      wake(owed);
    }
    charge(key);
    return key;
  }

  /** The same for ends that have fallen due under a rule with SETTLE. A deadline runs for them. */
  public OpenKey onDue(String name, LaneRule rule, Span ends, long sinceBeat) {
    OpenKey key = open(name, OpenKey.Origin.BULK);
    key.noteCause(OpenKey.Origin.BULK);
    key.sinceBeat = Math.min(key.sinceBeat, sinceBeat);
    key.dueEnds = ends.hull(key.dueEnds);
    key.noteOpened(ends);
    Obligation owed = key.owe(rule.id());
    owed.ends = ends.hull(owed.ends);
    wake(owed);
    charge(key);
    return key;
  }

  /** The same for ends that are listed as pending under a rule. */
  public void relist(String name, LaneRule rule, Span ends) {
    OpenKey key = open(name, OpenKey.Origin.LIST);
    key.listedRules.add(rule.id());
    key.noteOpened(ends);
    key.fresh = ends.hull(key.fresh);
    wake(key);
  }

  /** Makes a deadline depend on a key that is open. */
  void hurry(OpenKey key) {
    key.noteCause(OpenKey.Origin.BULK);
    wake(key);
  }

  private static void addFresh(OpenKey key, Span ends) {
    addFresh(key, ends, null);
  }

  private static void addFresh(OpenKey key, Span ends, @Nullable BitSet only) {
    if (ends.firstMs() < Time.MAX_TIME) {
      key.addFresh(ends, only);
      key.news = ends.hull(key.news);
      key.noteOpened(ends);
      key.noteCause(OpenKey.Origin.REPLAY);
    }
  }

  private OpenKey open(String name, OpenKey.Origin origin) {
    OpenKey key = open.get(name);
    if (key == null) {
      key = new OpenKey(store.open(name), origin);
      open.put(name, key);
      charge(key);
    }
    if (key.state.parked != null) {
      key.fresh = lane.parked().unpark(key, key.state.parked).hull(key.fresh);
    }
    return key;
  }

  /** Opens the keys of an earlier lane with the same store, which must do no further work. */
  void takeOver(OpenKeys earlier) {
    for (OpenKey was : earlier.all()) {
      OpenKey key = reopen(was.state.key, Span.from(was.openFromMs()), was.sinceBeat);
      key.listedRules.addAll(was.listedRules);
      key.noteCause(was.origin);
      wake(key);
    }
  }

  /** Opens a key that is parked. */
  void resume(String name) {
    wake(open(name, OpenKey.Origin.REPLAY));
  }

  /** Has all that the key owes evaluated, unless it has been closed. */
  public void wake(OpenKey key) {
    if (open.get(key.state.key) != key) {
      return;
    }
    boolean any = false;
    for (Obligation owed : key.obligations) {
      if (owed.isInProgress() || owed.pending != null) {
        wake(owed);
        any = true;
      }
    }
    if (!any || key.fresh != null || key.recheck != null) {
      table.wake(key.ofAllRules);
    }
    place(key, inProgress);
  }

  /** Has one obligation of an open key evaluated. */
  public void wake(Obligation owed) {
    owed.isWeighed = false;
    table.wake(owed);
    place(owed.key, inProgress);
  }

  /**
   * Indexes a key that has been evaluated, and returns whether it is decided and must be closed.
   */
  public boolean file(OpenKey key) {
    for (int i = key.obligations.size() - 1; i >= 0; i--) {
      Obligation owed = key.obligations.get(i);
      boolean isOfAll = owed == key.ofAllRules;
      if (!owed.isDecided() || isOfAll && owed.isDue() && key.fresh != null) {
        table.file(owed);
      } else {
        table.remove(owed);
        owed.sinceMs = Time.MAX_TIME;
        if (!isOfAll) {
          key.obligations.remove(i);
        }
      }
    }
    if (key.openFromMs() == Time.MAX_TIME) {
      return true;
    }
    boolean rests = key.isOnlyPending();
    // Its news has been dealt with, so a site's return does not make it live work.
    key.origin = rests && key.isUrgent() ? OpenKey.Origin.REPLAY : key.origin;
    place(key, rests ? onlyPending : inProgress);
    charge(key);
    return false;
  }

  public void close(OpenKey key) {
    open.remove(key.state.key);
    key.obligations.forEach(table::remove);
    place(key, null);
    discharge(key);
    store.close(key.state, lane.evictBeforeMs());
  }

  private static void place(OpenKey key, @Nullable SortedQueue<OpenKey> queue) {
    key.bySinceBeat = SortedQueue.move(key.bySinceBeat, queue, key.sinceBeat, key);
  }

  /** Charges the key, with what it owes now, to the site that has the most of it. */
  private void charge(OpenKey key) {
    discharge(key);
    key.chargedBytes = key.heapBytes();
    heapBytes += key.chargedBytes;
    if (!key.state.parties().isEmpty()) {
      key.chargedSeat = key.state.chargedSite().seat();
      bySeat.add(key.chargedSeat, key.chargedBytes);
    }
  }

  private void discharge(OpenKey key) {
    heapBytes -= key.chargedBytes;
    if (key.chargedSeat >= 0) {
      bySeat.add(key.chargedSeat, -key.chargedBytes);
    }
    key.chargedSeat = -1;
    key.chargedBytes = 0;
  }
}

package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.memory.HeapUse;
import dev.insitu.coordinator.pull.PullRound;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Statement;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The keys of one lane in one shard that have undecided windows. */
public final class OpenKeys {
  private final LaneState lane;
  private final KeyStateStore store;
  private final Map<String, OpenKey> open = new LinkedHashMap<>();
  private final DueKeys due = new DueKeys();
  private int[] countBySeat = new int[0];

  OpenKeys(LaneState lane, KeyStateStore store) {
    this.lane = lane;
    this.store = store;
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

  public Collection<OpenKey> all() {
    return open.values();
  }

  /** Adds the heap that the keys take for being open, to an array that is indexed by seat. */
  public void addOpenBytes(long[] bySeat) {
    for (int seat = 0; seat < Math.min(bySeat.length, countBySeat.length); seat++) {
      bySeat[seat] += (long) HeapUse.OPEN_KEY_BYTES * countBySeat[seat];
    }
  }

  /** Charges the key to the site that now has the most of it. */
  void charge(OpenKey key) {
    if (!key.state.parties().isEmpty()) {
      discharge(key);
      key.chargedSeat = key.state.chargedSite().seat();
      countBySeat = IntArrays.ensureCapacity(countBySeat, key.chargedSeat + 1);
      countBySeat[key.chargedSeat]++;
    }
  }

  private void discharge(OpenKey key) {
    if (key.chargedSeat >= 0) {
      countBySeat[key.chargedSeat]--;
    }
  }

  /** Opens the key of a statement that has been applied to its state. */
  void onStatement(ShardBatch.Statements from, Statement.OfKey statement) {
    SiteId site = from.site();
    ShardBatch.Kind kind = from.kind();
    EvaluationContext context = lane.context();
    OpenKey key = open(statement.key());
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
      return;
    } else if (kind == ShardBatch.Kind.ANSWERS
        && key.waiting != null
        && statement instanceof Statement.Push push) {
      key.recheckSinceMs = key.recheck == null ? context.nowMs() : key.recheckSinceMs;
      key.recheck = lane.endsHolding(push.timeMs()).hull(key.recheck);
      wake(key);
    } else if (statement instanceof Statement.Push push) {
      reopen(key, lane.endsHolding(push.timeMs()));
    } else if (statement instanceof Statement.Lift lift) {
      reopen(key, new Span(lift.fromMs(), lift.untilMs() + lane.lane().withinMs()));
    } else {
      reopen(key, Span.from(statement.raisesFromMs()));
      PullRound pull =
          statement instanceof Statement.Limit limit ? key.pulls.get(limit.rule()) : null;
      if (pull != null) {
        pull.requests.answeredBy(site);
      }
    }
  }

  /** The same for a site's part of a lookup or a snapshot. */
  void onLoaded(SiteId site, Statement.Resend head) {
    OpenKey key = open(head.key());
    if (!key.loaded.contains(site)) {
      key.loaded.add(site);
    }
    reopen(key, Span.from(head.changedFromMs()));
  }

  OpenKey reopen(String name, Span ends, long sinceBeat) {
    OpenKey key = open(name);
    key.sinceBeat = Math.min(key.sinceBeat, sinceBeat);
    reopen(key, ends);
    return key;
  }

  private void reopen(OpenKey key, Span ends) {
    key.isOnlyListed &= ends.firstMs() == Time.MAX_TIME;
    key.fresh = ends.firstMs() == Time.MAX_TIME ? key.fresh : ends.hull(key.fresh);
    wake(key);
  }

  public void wake(OpenKey key) {
    if (open.get(key.state.key) == key) {
      due.add(key, lane.context());
    }
  }

  public DueKeys due() {
    return due;
  }

  void close(OpenKey decided) {
    open.remove(decided.state.key);
    due.forget(decided);
    discharge(decided);
    store.close(decided.state, lane.evictBeforeMs());
  }

  OpenKey open(String name) {
    OpenKey key = open.computeIfAbsent(name, unused -> new OpenKey(store.open(name)));
    if (key.chargedSeat < 0) {
      charge(key);
    }
    if (key.state.parked != null) {
      reopen(key, lane.parked().unpark(key, key.state.parked));
    }
    return key;
  }
}

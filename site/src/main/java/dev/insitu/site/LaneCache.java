package dev.insitu.site;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Event;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One lane at this site: the index of its events by key, and all that the site has promised.
 *
 * <p>Every event is in the {@link KeyIndex}. Most keys need no more, since the index shows that
 * they are under the allowance. A key gets a {@link Trail} once that is in doubt, or once anything
 * is said of it.
 */
final class LaneCache {
  /** Every trail sheds its old events once in so many beats. */
  private static final int SWEEP_BEATS = 256;

  /** A trail keeps this much more than a window, so that an event a little late finds its own. */
  private static final long SLACK_MS = 30_000;

  /** How many trails are filled ahead of need in one beat. */
  private static final int WARMED_PER_BEAT = 256;

  private static final long SHORTEST_TABLE_MS = 60_000;

  /** A trail's objects, its key's header, its places in the collections, and typical terms. */
  private static final int TRAIL_BYTES = 200;

  /** Two words, and the room that a trail keeps for growth. */
  private static final int EVENT_BYTES = 20;

  private final EventStore store;
  private final KeyIndex index;
  private final Map<String, Trail> trails = new Object2ObjectOpenHashMap<>();
  private final ArrayDeque<Trail> sweep = new ArrayDeque<>();
  private final List<Trail> unchecked = new ArrayList<>();
  private Lane lane;
  private @Nullable Steps allowance;
  private long indexed;
  private long resumeSeq;
  private boolean built;
  private int warmable;
  private long sweptBeforeMs = Time.DAWN;
  private long trailBytes;
  private int sweepCredit;

  /** The lane's events begin at {@code fromSeq}, and none of them is indexed yet. */
  LaneCache(Lane lane, EventStore store, Tape tape, long fromSeq) {
    this.lane = lane;
    this.store = store;
    this.resumeSeq = fromSeq;
    this.index = new KeyIndex(tape, Math.max(SHORTEST_TABLE_MS, lane.withinMs() / 2));
  }

  Lane lane() {
    return lane;
  }

  /** Takes a later form of the same lane, in which it or some of its rules have ended. */
  void update(Lane later) {
    lane = later;
  }

  /** Whether the index has ever caught up with the closed events. Only then are trails filled. */
  boolean isBuilt() {
    return built;
  }

  /** The number of the first event that is not indexed. */
  long resumeSeq() {
    return resumeSeq;
  }

  void markIndexed(long untilSeq, long closedSeq) {
    resumeSeq = Math.max(resumeSeq, untilSeq);
    built |= resumeSeq >= closedSeq;
  }

  /** Whether the coordinators have been told of this lane. */
  boolean isOpen() {
    return allowance != null;
  }

  Steps allowance() {
    return allowance == null ? Steps.NONE : allowance;
  }

  /** How many events have ever been indexed. */
  long indexed() {
    return indexed;
  }

  long heldBytes() {
    return index.heldBytes() + trailBytes;
  }

  KeyIndex index() {
    return index;
  }

  Collection<Trail> trails() {
    return Collections.unmodifiableCollection(sweep);
  }

  /** The trails with events that the filter has yet to see. */
  List<Trail> unchecked() {
    return unchecked;
  }

  @Nullable Trail find(String key) {
    return trails.get(key);
  }

  /** The key's trail, which is begun if it has none. */
  Trail trail(String key) {
    return trail(key, Time.DAWN);
  }

  /** Takes the next event. The filter has seen those before {@code reportedSeq}. */
  void index(SavedEvent saved, long reportedSeq) {
    Event event = saved.event();
    int relevance = lane.relevance(event);
    if (relevance == 0) {
      return;
    }
    String key = lane.keyOf(event);
    double weight = lane.weight(event, relevance);
    index.add(key, saved, weight);
    indexed++;
    Trail trail = built || saved.seq() >= reportedSeq ? trails.get(key) : null;
    if (trail != null && event.time() >= trail.wholeFromMs()) {
      trail.add(event.time(), saved.seq(), weight);
      trailBytes += EVENT_BYTES;
    }
    if (allowance == null || saved.seq() < reportedSeq) {
      return;
    }
    if (trail == null
        ? isSurelyUnder(allowance, key, event.time())
        : trail.isSurelyUnderClaim(event.time(), lane.withinMs())) {
      return;
    }
    trail = trail == null ? trail(key) : trail;
    markUnchecked(trail, event.time());
    // Followers do this too, so that one that takes over has no trails to fill.
    if (built && warmable > 0 && recall(trail, saved.savedAtMs() - lane.withinMs())) {
      warmable--;
    }
  }

  /** Whether a key has a trail, or may not fit an allowance that is yet to be announced. */
  boolean needsFilter(Steps coming, String key, long timeMs) {
    return trails.containsKey(key) || !isSurelyUnder(coming, key, timeMs);
  }

  /** Whether every window that holds this instant is sure to fit, for a key without terms. */
  private boolean isSurelyUnder(Steps ceiling, String key, long timeMs) {
    int lowest = ceiling.lowestFrom(timeMs);
    return lowest > Level.NONE
        && index.weightFrom(key, timeMs - lane.withinMs()) <= Level.weight(lowest);
  }

  /**
   * Has the trail hold all of its key's events from this instant on, and returns whether that took
   * a search. Positions in it may move.
   */
  boolean recall(Trail trail, long timeMs) {
    if (Math.max(timeMs, sweptBeforeMs) >= trail.wholeFromMs()) {
      return false;
    }
    long fromMs = Math.max(timeMs - SLACK_MS, sweptBeforeMs);
    Trail earlier = new Trail(trail.key, Time.DAWN);
    LongList candidates = index.candidates(trail.key, fromMs, trail.wholeFromMs());
    for (int i = candidates.size() - 1; i >= 0; i--) {
      SavedEvent saved = store.get(candidates.getLong(i));
      if (saved != null
          && saved.event().time() >= fromMs
          && saved.event().time() < trail.wholeFromMs()
          && lane.keyOf(saved.event()).equals(trail.key)) {
        earlier.add(saved.event().time(), saved.seq(), weight(saved.event()));
      }
    }
    trailBytes -= (long) EVENT_BYTES * trail.size();
    trail.extendBack(fromMs, earlier);
    trailBytes += (long) EVENT_BYTES * trail.size();
    return true;
  }

  void markUnchecked(Trail trail, long timeMs) {
    if (trail.uncheckedFromMs == Time.FOREVER) {
      unchecked.add(trail);
    }
    trail.uncheckedFromMs = Math.min(trail.uncheckedFromMs, timeMs);
    trail.lastSeenMs = Math.max(trail.lastSeenMs, timeMs);
  }

  void markChecked() {
    unchecked.forEach(trail -> trail.uncheckedFromMs = Time.FOREVER);
    unchecked.clear();
  }

  void markPushed(SavedEvent saved) {
    Event event = saved.event();
    Trail trail = trail(lane.keyOf(event));
    if (!trail.markPushed(event.time(), saved.seq())) {
      trail.add(event.time(), saved.seq(), weight(event));
      trail.markPushed(event.time(), saved.seq());
      trailBytes += EVENT_BYTES;
    }
  }

  void apply(Statement statement, long nowMs) {
    if (statement instanceof Statement.OfKey ofKey) {
      Trail trail = trail(ofKey.key(), nowMs);
      trail.setTerms(trail.terms().after(ofKey));
    } else if (statement instanceof Statement.Allowance given) {
      allowance = given.level();
    }
  }

  /** Does one beat's share of forgetting what has expired, or can be recalled if it is needed. */
  void sweep(long nowMs) {
    sweptBeforeMs = floorMs(nowMs);
    warmable = WARMED_PER_BEAT;
    index.forgetBefore(store.firstSeq());
    shelve(nowMs);
    sweepCredit += sweep.size();
    for (; sweepCredit >= SWEEP_BEATS && !sweep.isEmpty(); sweepCredit -= SWEEP_BEATS) {
      Trail trail = sweep.remove();
      int before = trail.size();
      trail.shed(sweptBeforeMs, nowMs - lane.withinMs() - SLACK_MS);
      trailBytes -= (long) EVENT_BYTES * (before - trail.size());
      if (trail.isBlank()) {
        trails.remove(trail.key);
        trailBytes -= TRAIL_BYTES + trail.key.length();
      } else {
        sweep.add(trail);
      }
    }
  }

  void shelve(long nowMs) {
    index.shelveBefore(nowMs - lane.withinMs() - 2 * SLACK_MS);
  }

  /** Events before this instant no longer matter. */
  long floorMs(long nowMs) {
    return nowMs - Time.KEPT_MS - lane.withinMs();
  }

  private double weight(Event event) {
    return lane.weight(event, lane.relevance(event));
  }

  private Trail trail(String key, long seenMs) {
    Trail trail = trails.get(key);
    if (trail == null) {
      trail = new Trail(key, seenMs);
      trails.put(key, trail);
      trailBytes += TRAIL_BYTES + key.length();
      sweep.add(trail);
    }
    return trail;
  }
}

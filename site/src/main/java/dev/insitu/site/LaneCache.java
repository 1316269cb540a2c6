package dev.insitu.site;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Event;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One lane at this site: the index of its events by key, and all that the site has promised. */
final class LaneCache {
  /** Every trail sheds its expired events once in so many beats. */
  private static final int SWEEP_BEATS = 512;

  /** A trail's objects, its key's header, its places in the collections, and typical terms. */
  private static final int TRAIL_BYTES = 200;

  /** Two words, and the room that a trail keeps for growth. */
  private static final int EVENT_BYTES = 20;

  private final Map<String, Trail> trails = new Object2ObjectOpenHashMap<>();
  private final ArrayDeque<Trail> sweep = new ArrayDeque<>();
  private final List<Trail> unchecked = new ArrayList<>();
  private Lane lane;
  private @Nullable Steps allowance;
  private long indexed;
  private long heldBytes;
  private int sweepCredit;

  LaneCache(Lane lane) {
    this.lane = lane;
  }

  Lane lane() {
    return lane;
  }

  /** Takes a later form of the same lane, in which it or some of its rules have ended. */
  void update(Lane later) {
    lane = later;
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
    return heldBytes;
  }

  Collection<Trail> trails() {
    return Collections.unmodifiableCollection(sweep);
  }

  /** The trails with events that the filter has yet to see. */
  List<Trail> unchecked() {
    return unchecked;
  }

  /** The key's trail, or a blank one that is not kept. */
  Trail peek(String key) {
    Trail trail = trails.get(key);
    return trail == null ? new Trail(key, Time.DAWN) : trail;
  }

  void index(SavedEvent saved) {
    Event event = saved.event();
    int relevance = lane.relevance(event);
    if (relevance == 0) {
      return;
    }
    Trail trail = trail(lane.keyOf(event), event.time());
    if (trail.uncheckedFromMs == Time.FOREVER) {
      unchecked.add(trail);
    }
    trail.add(event.time(), saved.seq(), lane.weight(event, relevance));
    indexed++;
    heldBytes += EVENT_BYTES;
  }

  void markPushed(SavedEvent saved) {
    peek(lane.keyOf(saved.event())).markPushed(saved.event().time(), saved.seq());
  }

  void apply(Statement statement, long nowMs) {
    if (statement instanceof Statement.OfKey ofKey) {
      Trail trail = trail(ofKey.key(), nowMs);
      trail.terms = trail.terms.after(ofKey);
    } else if (statement instanceof Statement.Allowance given) {
      allowance = given.level();
    }
  }

  void markChecked() {
    unchecked.forEach(trail -> trail.uncheckedFromMs = Time.FOREVER);
    unchecked.clear();
  }

  /** Does one beat's share of forgetting what no judged window can hold. */
  void sweep(long nowMs) {
    sweepCredit += sweep.size();
    for (; sweepCredit >= SWEEP_BEATS && !sweep.isEmpty(); sweepCredit -= SWEEP_BEATS) {
      Trail trail = sweep.remove();
      int before = trail.size();
      trail.forgetBefore(floorMs(nowMs));
      heldBytes -= (long) EVENT_BYTES * (before - trail.size());
      if (trail.isBlank()) {
        trails.remove(trail.key);
        heldBytes -= TRAIL_BYTES + trail.key.length();
      } else {
        sweep.add(trail);
      }
    }
  }

  /** Events before this instant no longer matter. */
  long floorMs(long nowMs) {
    return nowMs - Time.KEPT_MS - lane.withinMs();
  }

  private Trail trail(String key, long seenMs) {
    Trail trail = trails.get(key);
    if (trail == null) {
      trail = new Trail(key, seenMs);
      trails.put(key, trail);
      heldBytes += TRAIL_BYTES + key.length();
      sweep.add(trail);
    }
    return trail;
  }
}

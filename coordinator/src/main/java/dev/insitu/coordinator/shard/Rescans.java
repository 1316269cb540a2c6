package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.lane.KeyScan;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.coordinator.work.RescanRequest;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's passes over its keys for the rules that have asked for one. Each rule that joins has
 * its own, and they take turns. So it neither sets back the pass of another nor waits for it.
 *
 * <p>Risen allowances share theirs. Among many sites and rules they never stop coming, so those
 * that come during a pass wait for the next, and every pass ends. At most one begins in a beat.
 *
 * <p>While the sites' snapshots are loading, a pass visits the keys that have been looked up. One
 * for a risen allowance also has those looked up that the snapshots so far show to be near a hit,
 * and those of which the log has the most events. It is made again once all keys are there.
 */
final class Rescans {
  /**
   * A pass waits while so many of its keys are in progress, and then visits as many again. That
   * bounds the pulls which it puts on the sites' lines ahead of others.
   */
  private static final int WINDOW = 16;

  /** A pass asks for no lookup while so many are under way in its shard. */
  private static final int MOST_LOOKUPS = 128;

  private final class Pass {
    final Map<RescanRequest.Scope, RescanRequest> requests = new LinkedHashMap<>();
    final KeyStateStore.Selection selection;

    /** It is for risen allowances, which have far fewer keys looked up than a new rule would. */
    final boolean isShared;

    /** Null until it has begun. */
    @Nullable KeyScan scan;

    /** The keys that it has opened, until they no longer wait for a turn or for answers. */
    final List<OpenKey> opened = new ArrayList<>();

    long advancedMs;

    /** Whether it has gone on while keys were missing. */
    boolean isEarly;

    boolean isOver;

    Pass(KeyStateStore.Selection selection, boolean isShared) {
      this.selection = selection;
      this.isShared = isShared;
    }

    void restart() {
      scan = null;
      opened.clear();
      isEarly = false;
      isOver = false;
    }

    /** Keys that are held up, as by a rule that is paused, must not stop the pass for good. */
    boolean mayAdvance(int window, long nowMs) {
      opened.removeIf(key -> nowMs - advancedMs > Timeouts.ALERT_DEADLINE_MS || !isInProgress(key));
      return opened.size() < window;
    }

    /** Returns whether the pass is over. */
    boolean advance(int window, long nowMs) {
      advancedMs = nowMs;
      scan = scan != null ? scan : new KeyScan(selection);
      Map<Integer, List<LaneRule>> rules = new HashMap<>();
      lanes.forEach((id, lane) -> rules.put(id, rulesIn(lane, this::covers)));
      Map<Integer, LaneState> scanned = new TreeMap<>(lanes);
      scanned.keySet().removeIf(id -> rules.getOrDefault(id, List.of()).isEmpty());
      Span ends =
          Span.from(
              requests.values().stream().mapToLong(RescanRequest::fromMs).min().orElseThrow());
      return scan.advance(
          scanned,
          window,
          (lane, key) -> {
            boolean mayLookUp = isShared && lane.coverage().lookupsUnderWay() < MOST_LOOKUPS;
            if (mayLookUp || lane.coverage().isComplete(key)) {
              List<LaneRule> own = rules.getOrDefault(lane.id(), List.of());
              reopen(lane, key, lane.doubts().rulesOf(key, ends, own));
            }
          });
    }

    private boolean covers(int lane, int rule) {
      return requestFor(lane, rule) != null;
    }

    private @Nullable RescanRequest requestFor(int lane, int rule) {
      RescanRequest ofAll = requests.get(RescanRequest.Scope.ALL_RULES);
      return ofAll != null ? ofAll : requests.get(new RescanRequest.Scope(lane, rule));
    }

    private void reopen(LaneState lane, String key, List<LaneRule> doubted) {
      if (!doubted.isEmpty()) {
        RescanRequest all =
            doubted.stream()
                .map(rule -> Objects.requireNonNull(requestFor(lane.id(), rule.id())))
                .reduce(RescanRequest::merge)
                .orElseThrow();
        opened.add(lane.open().reopen(key, doubted, Span.from(all.fromMs()), all.sinceBeat()));
      }
    }
  }

  private interface Coverage {
    boolean covers(int lane, int rule);
  }

  private final Map<Integer, LaneState> lanes;
  private final LookupHints hints;

  /** In the order of their next turns. */
  private final List<Pass> passes = new ArrayList<>();

  /** Null if the passes have changed. */
  private @Nullable List<RescanRequest.Scope> scopes;

  /** It serves for all passes that may have run without an absent site's keys. */
  private @Nullable RescanRequest lackingASite;

  /** The beat in which the last shared pass began. */
  private long sharedBeat = Long.MIN_VALUE;

  Rescans(Map<Integer, LaneState> lanes, LookupHints hints) {
    this.lanes = lanes;
    this.hints = hints;
  }

  /** An unfinished pass of the same scope starts anew, unless it is shared. */
  void add(RescanRequest request) {
    RescanRequest ofAll =
        new RescanRequest(RescanRequest.Scope.ALL_RULES, request.fromMs(), request.sinceBeat());
    lackingASite = lackingASite == null ? ofAll : ofAll.merge(lackingASite);
    KeyStateStore.Selection selection = selectionFor(request);
    boolean isShared =
        selection == KeyStateStore.Selection.NOTABLE
            && !request.scope().equals(RescanRequest.Scope.ALL_RULES);
    if (isShared) {
      addShared(request);
      hints.onRisenAllowance(Span.from(request.fromMs()));
    } else {
      addOwn(request);
    }
    scopes = null;
  }

  private void addShared(RescanRequest request) {
    Pass next =
        passes.stream()
            .filter(pass -> pass.isShared && (pass.scan == null || pass.isOver))
            .findFirst()
            .orElse(null);
    if (next == null) {
      next = new Pass(KeyStateStore.Selection.NOTABLE, true);
      passes.add(next);
    }
    next.restart();
    next.requests.merge(request.scope(), request, RescanRequest::merge);
  }

  private void addOwn(RescanRequest request) {
    int place = 0;
    while (place < passes.size()
        && (passes.get(place).isShared
            || !passes.get(place).requests.containsKey(request.scope()))) {
      place++;
    }
    RescanRequest all =
        place == passes.size()
            ? request
            : passes.remove(place).requests.values().stream().reduce(request, RescanRequest::merge);
    Pass pass = new Pass(selectionFor(all), false);
    pass.requests.put(all.scope(), all);
    passes.add(place, pass);
  }

  private KeyStateStore.Selection selectionFor(RescanRequest request) {
    List<LaneRule> joining = new ArrayList<>(0);
    for (LaneState lane : lanes.values()) {
      joining.addAll(rulesIn(lane, request.scope()::covers));
    }
    joining.removeIf(rule -> !rule.joinsRunningLane() || rule.fromMs() < request.fromMs());
    // Where being at a site is what counts, a few ordinary claims may be a hit.
    if (joining.stream()
        .anyMatch(
            rule ->
                rule.partOfHit(Lane.STANDARD_CLAIM) > WeightLevel.weight(Lane.STANDARD_CLAIM))) {
      return KeyStateStore.Selection.ALL;
    }
    // Events that were pushed before it joined count for it, but were never evaluated under it.
    return joining.isEmpty() ? KeyStateStore.Selection.NOTABLE : KeyStateStore.Selection.EXPIRABLE;
  }

  private static List<LaneRule> rulesIn(LaneState lane, Coverage wanted) {
    List<LaneRule> rules = new ArrayList<>(1);
    for (LaneRule rule : lane.lane().members()) {
      if (wanted.covers(lane.id(), rule.id())) {
        rules.add(rule);
      }
    }
    return rules;
  }

  /** Makes the passes again that a site has missed, once it is back. */
  void onAbsences(boolean anyHasEnded, boolean anyLasts) {
    if (anyHasEnded && lackingASite != null) {
      add(lackingASite);
    } else if (!anyLasts && passes.isEmpty()) {
      lackingASite = null;
    }
  }

  /** Whether a pass may be waiting for the next beat. */
  boolean awaitsBeat() {
    return !passes.isEmpty() && passes.stream().anyMatch(it -> it.isShared && it.scan == null);
  }

  /** Those of the unfinished passes. The list is immutable. */
  List<RescanRequest.Scope> scopes() {
    if (scopes == null) {
      scopes = unfinished().stream().map(RescanRequest::scope).toList();
    }
    return scopes;
  }

  List<RescanRequest> unfinished() {
    return passes.stream().flatMap(pass -> pass.requests.values().stream()).toList();
  }

  /** A replay from this beat would ask for all unfinished passes again. */
  long sinceBeat() {
    long beat = OpenKey.NO_BEAT;
    for (Pass pass : passes) {
      for (RescanRequest request : pass.requests.values()) {
        beat = Math.min(beat, request.sinceBeat());
      }
    }
    return beat;
  }

  /** Takes one pass a step further, and returns whether any could go on. */
  boolean advance(PieceLimits limits, boolean loading, long nowMs) {
    if (passes.isEmpty()) {
      return false;
    }
    int window = limits.items(WINDOW);
    long beat =
        lanes.values().stream().findAny().map(it -> nowMs / it.context().beatMs()).orElse(nowMs);
    boolean isSharedUnderWay = false;
    for (Pass pass : passes) {
      if (!loading && pass.isEarly) {
        pass.restart();
      }
      isSharedUnderWay |= pass.isShared && pass.scan != null && !pass.isOver;
    }
    for (Pass pass : passes) {
      boolean begins = pass.isShared && pass.scan == null;
      boolean waits = begins && (isSharedUnderWay || beat == sharedBeat);
      if (!pass.isOver && !waits && pass.mayAdvance(window, nowMs)) {
        sharedBeat = begins ? beat : sharedBeat;
        passes.remove(pass);
        pass.isEarly = loading;
        pass.isOver = pass.advance(window, nowMs);
        if (pass.isOver && !pass.isEarly) {
          scopes = null;
        } else {
          passes.add(pass);
        }
        return true;
      }
    }
    return false;
  }

  private static boolean isInProgress(OpenKey key) {
    return key.any(owed -> owed.isDue() || owed.ends != null && owed.hasUrgentPull());
  }
}

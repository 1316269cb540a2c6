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
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's passes over its keys for the rules that have asked for one. Each rule has its own, and
 * they take turns. So a rule that joins neither sets back the pass of another nor waits for it.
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
    final RescanRequest request;
    final KeyScan scan;

    /**
     * A rule that joins, or a replay, would have far more keys looked up than an allowance does.
     */
    final boolean looksUp;

    /** The keys that it has opened, until they no longer wait for a turn or for answers. */
    final List<OpenKey> opened = new ArrayList<>();

    long advancedMs;

    /** Whether it has gone on while keys were missing. */
    boolean isEarly;

    boolean isOver;

    Pass(RescanRequest request) {
      this.request = request;
      KeyStateStore.Selection selection = selection();
      this.scan = new KeyScan(selection);
      this.looksUp =
          selection == KeyStateStore.Selection.NOTABLE
              && !request.scope().equals(RescanRequest.Scope.ALL_RULES);
    }

    private KeyStateStore.Selection selection() {
      List<LaneRule> joining =
          lanes.values().stream()
              .flatMap(lane -> rulesIn(lane).stream())
              .filter(rule -> rule.joinsRunningLane() && rule.fromMs() >= request.fromMs())
              .toList();
      // Where being at a site is what counts, a few ordinary claims may be a hit.
      if (joining.stream()
          .anyMatch(
              rule ->
                  rule.partOfHit(Lane.STANDARD_CLAIM) > WeightLevel.weight(Lane.STANDARD_CLAIM))) {
        return KeyStateStore.Selection.ALL;
      }
      // Events that were pushed before it joined count for it, but were never evaluated under it.
      return joining.isEmpty()
          ? KeyStateStore.Selection.NOTABLE
          : KeyStateStore.Selection.EXPIRABLE;
    }

    private List<LaneRule> rulesIn(LaneState lane) {
      return lane.lane().members().stream()
          .filter(rule -> request.scope().covers(lane.id(), rule.id()))
          .toList();
    }

    /** Keys that are held up, as by a rule that is paused, must not stop the pass for good. */
    boolean mayAdvance(int window, long nowMs) {
      opened.removeIf(key -> nowMs - advancedMs > Timeouts.ALERT_DEADLINE_MS || !isInProgress(key));
      return opened.size() < window;
    }

    /** Returns whether the pass is over. */
    boolean advance(int window, long nowMs) {
      advancedMs = nowMs;
      Map<Integer, List<LaneRule>> rules = new HashMap<>();
      lanes.forEach((id, lane) -> rules.put(id, rulesIn(lane)));
      Map<Integer, LaneState> scanned = new TreeMap<>(lanes);
      scanned.keySet().removeIf(id -> rules.getOrDefault(id, List.of()).isEmpty());
      Span ends = Span.from(request.fromMs());
      return scan.advance(
          scanned,
          window,
          (lane, key) -> {
            boolean mayLookUp = looksUp && lane.coverage().lookupsUnderWay() < MOST_LOOKUPS;
            if ((mayLookUp || lane.coverage().isComplete(key))
                && lane.isInDoubt(key, ends, rules.getOrDefault(lane.id(), List.of()))) {
              opened.add(
                  lane.open()
                      .reopen(
                          key,
                          rules.getOrDefault(lane.id(), List.of()),
                          ends,
                          request.sinceBeat()));
            }
          });
    }
  }

  private final Map<Integer, LaneState> lanes;
  private final LookupHints hints;

  /** In the order of their next turns. */
  private final Map<RescanRequest.Scope, Pass> passes = new LinkedHashMap<>();

  private List<RescanRequest.Scope> scopes = List.of();

  /** It serves for all passes that may have run without an absent site's keys. */
  private @Nullable RescanRequest lackingASite;

  Rescans(Map<Integer, LaneState> lanes, LookupHints hints) {
    this.lanes = lanes;
    this.hints = hints;
  }

  /** An unfinished pass of the same scope starts anew. */
  void add(RescanRequest request) {
    RescanRequest ofAll =
        new RescanRequest(RescanRequest.Scope.ALL_RULES, request.fromMs(), request.sinceBeat());
    lackingASite = lackingASite == null ? ofAll : ofAll.merge(lackingASite);
    Pass before = passes.get(request.scope());
    Pass pass = new Pass(before == null ? request : request.merge(before.request));
    passes.put(request.scope(), pass);
    if (pass.looksUp) {
      hints.onRisenAllowance(Span.from(request.fromMs()));
    }
    scopes = List.copyOf(passes.keySet());
  }

  /** Makes the passes again that a site has missed, once it is back. */
  void onAbsences(boolean anyHasEnded, boolean anyLasts) {
    if (anyHasEnded && lackingASite != null) {
      add(lackingASite);
    } else if (!anyLasts && passes.isEmpty()) {
      lackingASite = null;
    }
  }

  /** Those of the unfinished passes. The list is immutable. */
  List<RescanRequest.Scope> scopes() {
    return scopes;
  }

  List<RescanRequest> unfinished() {
    return passes.values().stream().map(pass -> pass.request).toList();
  }

  /** A replay from this beat would ask for all unfinished passes again. */
  long sinceBeat() {
    long beat = OpenKey.NO_BEAT;
    for (Pass pass : passes.values()) {
      beat = Math.min(beat, pass.request.sinceBeat());
    }
    return beat;
  }

  /** Takes one pass a step further, and returns whether any could go on. */
  boolean advance(PieceLimits limits, boolean loading, long nowMs) {
    int window = limits.items(WINDOW);
    if (!loading) {
      passes.replaceAll((scope, pass) -> pass.isEarly ? new Pass(pass.request) : pass);
    }
    for (Pass pass : passes.values()) {
      if (!pass.isOver && pass.mayAdvance(window, nowMs)) {
        passes.remove(pass.request.scope());
        pass.isEarly = loading;
        pass.isOver = pass.advance(window, nowMs);
        if (pass.isOver && !pass.isEarly) {
          scopes = List.copyOf(passes.keySet());
        } else {
          passes.put(pass.request.scope(), pass);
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

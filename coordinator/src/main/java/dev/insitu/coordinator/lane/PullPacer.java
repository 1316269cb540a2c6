package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.evaluation.PullPlan;
import dev.insitu.coordinator.pull.PullRound;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.SortedQueue;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the pulls that no live alert depends on, and those of one site's flood, so that their
 * answers never fill a site's line. Each site and rule has a small window, and each answer makes
 * room for the next pull. A round goes to all its sites at once, and those of known hits go first.
 */
public final class PullPacer {
  /** The answers under way to all shards together then take about 300 ms of 1 Mbit/s. */
  private static final int STATEMENTS_UNDER_WAY = 48;

  /** One slow answer must not hold up all others. */
  private static final int LEAST_PULLS = 2;

  /**
   * A pull that has yet to be sent.
   *
   * @param settlesAll see {@link PullRound#settlesAll}
   */
  public record Queued(LaneRule rule, PullPlan plan, boolean settlesAll) {}

  private record Target(SiteId site, int rule) {}

  private record Sent(long atMs, long eventsBefore) {}

  private static final class Window {
    final Map<String, Sent> underWay = new HashMap<>();
    final SortedQueue<Obligation> waiting = new SortedQueue<>();

    /** A running mean. */
    double statementsPerAnswer = STATEMENTS_UNDER_WAY / 4.0;

    boolean isFull() {
      return underWay.size() >= Math.max(LEAST_PULLS, STATEMENTS_UNDER_WAY / statementsPerAnswer);
    }
  }

  private final LaneState lane;
  private final Map<Target, Window> windows = new HashMap<>();
  private final Set<Target> awaited = new LinkedHashSet<>();

  PullPacer(LaneState lane) {
    this.lane = lane;
  }

  /** Sends the obligation's next pull, now or in a later {@link #release}. */
  public void offer(Obligation owed, Queued pull, BiConsumer<Obligation, Queued> send) {
    // During a load, every key comes in bulk, and from one site first.
    boolean floods = owed.key.isOfOneSitesFlood() && !lane.coverage().isLoading();
    Target full =
        (owed.isLive(lane.context()) && !floods) || !pull.plan().urgent()
            ? null
            : acquire(owed.key.state, pull.rule(), pull.plan(), lane.contextOf(owed, pull.rule()));
    if (full == null) {
      owed.leaveLine();
      send.accept(owed, pull);
    } else {
      // Keys that have been begun are finished first, so that few are open at a time.
      int rank = owed.key.holdsHit ? 0 : owed.key.isUrgent() ? 1 : 2;
      owed.queuedPull = pull;
      owed.byLine = SortedQueue.move(owed.byLine, windowOf(full).waiting, rank, owed);
      awaited.add(full);
    }
  }

  /** Takes room for a pull that the caller sends itself, if there is any. */
  public boolean tryAcquire(KeyState key, LaneRule rule, PullPlan plan) {
    return acquire(key, rule, plan, lane.context()) == null;
  }

  /** Sends the pulls that there is room for now. */
  public void release(BiConsumer<Obligation, Queued> send) {
    for (Target target : List.copyOf(awaited)) {
      SortedQueue<Obligation> waiting = windowOf(target).waiting;
      for (Obligation next;
          (next = waiting.firstUpTo(Long.MAX_VALUE)) != null && hasRoom(target); ) {
        Queued pull = Objects.requireNonNull(next.queuedPull);
        if (next.isDue() || next.background != null) {
          // Its evaluation plans the pull anew.
          next.leaveLine();
        } else {
          offer(next, pull, send);
          lane.open().table.file(next);
        }
      }
      if (waiting.size() == 0) {
        awaited.remove(target);
      }
    }
  }

  /** Call it when the key has all events of the answer. */
  void onAnswer(SiteId site, int rule, KeyState key) {
    Window window = windows.get(new Target(site, rule));
    Sent sent = window == null ? null : window.underWay.remove(key.key);
    if (window != null && sent != null) {
      long events = Math.max(0, key.eventsOf(site) - sent.eventsBefore());
      window.statementsPerAnswer +=
          (Math.min(1 + events, STATEMENTS_UNDER_WAY) - window.statementsPerAnswer) / 4;
    }
  }

  public void forgetEndedRules() {
    windows.keySet().removeIf(it -> lane.lane().member(it.rule()) == null && !awaited.contains(it));
  }

  /** Takes room in the windows of all sites that would be asked, or returns one that is full. */
  private @Nullable Target acquire(
      KeyState key, LaneRule rule, PullPlan plan, EvaluationContext context) {
    Span span = plan.events();
    List<Target> asked = new ArrayList<>();
    for (var ceiling : KeySnapshot.ceilings(key, rule, span, context).entrySet()) {
      int level = ceiling.getValue().highest(span.firstMs(), span.lastMs());
      // A site paces a flood by itself.
      if (context.hears(ceiling.getKey())
          && level > plan.level()
          && level < WeightLevel.UNLIMITED) {
        Target target = new Target(ceiling.getKey(), rule.id());
        if (!hasRoom(target)) {
          return target;
        }
        asked.add(target);
      }
    }
    for (Target target : asked) {
      windowOf(target)
          .underWay
          .put(key.key, new Sent(context.nowMs(), key.eventsOf(target.site())));
    }
    return null;
  }

  private boolean hasRoom(Target target) {
    EvaluationContext context = lane.context();
    Window window = windowOf(target);
    if (window.isFull()) {
      long reconnectedMs = context.positionOf(target.site()).reconnectedMs();
      window
          .underWay
          .values()
          .removeIf(
              sent ->
                  !context.hears(target.site())
                      || sent.atMs() < reconnectedMs
                      || Math.abs(context.nowMs() - sent.atMs()) > Timeouts.ALERT_DEADLINE_MS);
    }
    return !window.isFull();
  }

  private Window windowOf(Target target) {
    return windows.computeIfAbsent(target, unused -> new Window());
  }
}

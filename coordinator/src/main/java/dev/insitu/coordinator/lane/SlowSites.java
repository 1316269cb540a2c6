package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteSet;
import dev.insitu.coordinator.work.BackgroundWork;
import dev.insitu.coordinator.work.Blocker;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.rules.WorkBudget;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the verdicts of one lane in one shard that only {@linkplain EvaluationContext#slow slow
 * sites} hold up. Each of those is tried without them. No other key is evaluated differently, and
 * the sites stay heard, so a site that is slow by fits makes no work for the rest.
 */
public final class SlowSites {
  private final LaneState lane;
  private final int shard;

  private record Choice(int rule, Set<SiteId> slow) {}

  // Each of these takes a walk over all sites, and many keys need the same few.
  private final Map<Choice, Optional<EvaluationContext>> made = new HashMap<>(0);
  private @Nullable EvaluationContext madeOf;

  SlowSites(LaneState lane, int shard) {
    this.lane = lane;
    this.shard = shard;
  }

  /** What a verdict rests on without these sites and those that are left out for the rule. */
  @SuppressWarnings("ReferenceEquality") // Comparing two contexts costs more than making one.
  public @Nullable EvaluationContext without(LaneRule rule, Set<SiteId> slow) {
    EvaluationContext context = lane.context();
    if (slow.isEmpty()) {
      return context.withoutLeftOut(rule);
    } else if (madeOf != context) {
      madeOf = context;
      made.clear();
    }
    return made.computeIfAbsent(
            new Choice(rule.id(), slow),
            unused -> Optional.ofNullable(context.withoutSlow(rule, slow, shard)))
        .orElse(null);
  }

  /**
   * Call it as the obligation is evaluated. Returns the sets of slow sites to try it without, in
   * turn. One that is known to take part is waited for, but that is no reason to wait for another.
   */
  public List<Set<SiteId>> takeChoices(Obligation owed, LaneRule rule, Span ends) {
    Set<SiteId> slow = lane.context().slow();
    if (owed.needsSlowSites) {
      owed.needsSlowSites = false;
      owed.triedWithout = slow;
      return List.of(Set.of());
    }
    boolean isHeldUp =
        !slow.isEmpty()
            && (awaitsBeat(owed) || awaitsOnlySlow(owed) || !owed.goesOnWithout.isEmpty())
            && prompt(rule) != null;
    owed.triedWithout = isHeldUp ? slow : Set.of();
    if (!isHeldUp) {
      return List.of(Set.of());
    }
    Span first = new Span(ends.firstMs(), ends.firstMs());
    return Stream.of(
            slow,
            withoutPartIn(owed.key.state, rule, first.events(rule.withinMs())),
            withoutPartIn(owed.key.state, rule, ends.events(rule.withinMs())))
        .distinct()
        .toList();
  }

  /** A try in the background has proved nothing, so the next evaluation is with all sites. */
  public void giveUp(Obligation owed) {
    owed.goesOn = false;
    owed.goesOnWithout = Set.of();
    owed.needsSlowSites = true;
  }

  /** Whether it waits for nothing but slow sites, and has yet to be tried without them. */
  public boolean holdUp(Obligation owed, LaneRule rule) {
    Set<SiteId> slow = lane.context().slow();
    if (owed.triedWithout.containsAll(slow) || !(awaitsBeat(owed) || awaitsOnlySlow(owed))) {
      return false;
    }
    EvaluationContext rest = prompt(rule);
    return rest != null && (!awaitsBeat(owed) || owed.wakeBeat <= rest.previewedBeat());
  }

  /** Wakes what they hold up. Only a site that has just become slow can free a pull. */
  public void wakeHeldUp(boolean hasNewOne) {
    if (lane.context().slow().isEmpty() || lane.open().size() == 0) {
      return;
    }
    for (LaneRule rule : lane.lane().members()) {
      for (Blocker blocker : List.of(Blocker.BEAT, Blocker.BACKLOG, Blocker.ANSWER)) {
        var waiting = lane.open().table.waitingFor(blocker, rule.id());
        if (waiting.size() > 0
            && (hasNewOne || blocker != Blocker.ANSWER)
            && (blocker == Blocker.ANSWER || prompt(rule) != null)) {
          waiting.all().filter(owed -> holdUp(owed, rule)).toList().forEach(lane.open()::wake);
        }
      }
    }
  }

  private static boolean awaitsBeat(Obligation owed) {
    return owed.awaits == Blocker.BEAT || owed.awaits == Blocker.BACKLOG;
  }

  private boolean awaitsOnlySlow(Obligation owed) {
    if (owed.awaits != Blocker.ANSWER || !owed.hasUrgentPull()) {
      return false;
    }
    return owed.queuedPull != null
        ? owed.key.holdsHit
        : owed.pull != null && owed.pull.requests.awaitsOnly(lane.context().slow());
  }

  private @Nullable EvaluationContext prompt(LaneRule rule) {
    return without(rule, lane.context().slow());
  }

  /** The slow sites that have sent no event in the span which the rule reads. */
  private Set<SiteId> withoutPartIn(KeyState key, LaneRule rule, Span span) {
    Set<SiteId> slow = lane.context().slow();
    Set<SiteId> parts = slowPartsIn(key, rule, span);
    return parts.stream().noneMatch(slow::contains)
        ? slow
        : new SiteSet(slow.stream().filter(site -> !parts.contains(site)).toList());
  }

  /** Those that have, and perhaps sites that are not slow. */
  private Set<SiteId> slowPartsIn(KeyState key, LaneRule rule, Span span) {
    Set<SiteId> slow = lane.context().slow();
    WorkBudget work = WorkBudget.of(BackgroundWork.INLINE_UNITS);
    try {
      if (!key.isPaged()) {
        Set<SiteId> parts = new HashSet<>();
        for (PushedEvent event : PushedEvent.between(key.events(), span.firstMs(), span.lastMs())) {
          if (slow.contains(event.site())
              && !parts.contains(event.site())
              && event.countsFor(rule, work)) {
            parts.add(event.site());
          }
        }
        return parts;
      }
    } catch (RuntimeException stop) {
      rule.noteStop(stop);
      // Any event then counts.
    }
    return key.sitesIn(span);
  }
}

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
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.WorkBudget;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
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

  private record Choice(Set<SiteId> leftOut, Set<SiteId> slow) {}

  // Each of these takes a walk over all sites, and many keys need the same few.
  private final Map<Choice, EvaluationContext> made = new HashMap<>(0);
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
    // Under SETTLE, a missing event could make a match.
    if (rule.isPreparing() || rule.rule().waitsForAllSites() || rule.rule().settles()) {
      return null;
    }
    EvaluationContext rest =
        made.computeIfAbsent(
            new Choice(context.allowances().leftOut(rule), slow),
            choice -> context.withoutSlow(choice.leftOut(), choice.slow(), shard));
    return rest.hasWatermark() && rest.keepsUp(rule) ? rest : null;
  }

  /**
   * Call it as the obligation is evaluated. Returns the sets of slow sites to try it without, in
   * turn. One that is known to take part is waited for, but that is no reason to wait for another.
   */
  public List<Set<SiteId>> takeChoices(Obligation owed, LaneRule rule, Span ends) {
    Set<SiteId> slow = lane.context().slow();
    owed.awaitedSlow = null;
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
    KeyState key = owed.key.state;
    Span first = new Span(ends.firstMs(), ends.firstMs()).events(rule.withinMs());
    Set<SiteId> inAny = slowPartsIn(key, rule, ends.events(rule.withinMs()));
    Set<SiteId> inFirst = inAny.isEmpty() ? inAny : slowPartsIn(key, rule, first);
    // Without a site that is in every known window, none of them would get a verdict.
    Span shared = first.within(lastEventMs(key, ends) - rule.withinMs() + 1, Time.MAX_TIME);
    boolean holdsAll = !inFirst.isEmpty() && !slowPartsIn(key, rule, shared).isEmpty();
    owed.awaitedSlow = inAny.isEmpty() || holdsAll ? inFirst : null;
    return Stream.of(holdsAll ? inFirst : Set.<SiteId>of(), inFirst, inAny)
        .distinct()
        .<Set<SiteId>>map(parts -> parts.isEmpty() ? slow : without(slow, parts))
        .toList();
  }

  private static SiteSet without(Set<SiteId> sites, Set<SiteId> some) {
    return new SiteSet(sites.stream().filter(site -> !some.contains(site)).toList());
  }

  private static long lastEventMs(KeyState key, Span ends) {
    List<PushedEvent> events = key.eventsFrom(ends.firstMs());
    int after = PushedEvent.indexOf(events, ends.lastMs() + 1);
    return Math.max(ends.firstMs(), after == 0 ? Time.MIN_TIME : events.get(after - 1).timeMs());
  }

  /** The rule's watermark, and that without the slow sites. A verdict needs one of them to move. */
  public List<Long> watermarks(LaneRule rule, String key) {
    EvaluationContext rest = Objects.requireNonNullElse(prompt(rule), lane.context());
    return List.of(lane.context().forKey(rule, key).asOfBeat(), rest.forKey(rule, key).asOfBeat());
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
    for (LaneRule rule : lane.open().table.owingRules()) {
      for (Blocker blocker : List.of(Blocker.BEAT, Blocker.BACKLOG, Blocker.ANSWER)) {
        var waiting = lane.open().table.waitingFor(blocker, rule.id());
        if (waiting.size() > 0
            && (hasNewOne || blocker != Blocker.ANSWER)
            && (blocker == Blocker.ANSWER || prompt(rule) != null)) {
          waiting.all().filter(owed -> mayGoOn(owed, rule)).toList().forEach(lane.open()::wake);
        }
      }
    }
  }

  private boolean mayGoOn(Obligation owed, LaneRule rule) {
    if (!owed.goesOn || owed.awaitedSlow == null || !awaitsBeat(owed)) {
      return holdUp(owed, rule);
    }
    EvaluationContext rest = prompt(rule);
    return rest != null
        && owed.wakeBeat <= rest.previewedBeat()
        && owed.awaitedSlow.stream()
            .allMatch(
                site ->
                    !lane.context().hears(site)
                        || owed.wakeBeat <= rest.positionOf(site).previewedBeat());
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

  /** The slow sites that have sent an event in the span which the rule reads, or may have. */
  private Set<SiteId> slowPartsIn(KeyState key, LaneRule rule, Span span) {
    Set<SiteId> slow = lane.context().slow();
    WorkBudget work = WorkBudget.of(BackgroundWork.INLINE_UNITS);
    try {
      if (!key.isPaged()) {
        Set<SiteId> parts = new HashSet<>();
        for (PushedEvent event :
            PushedEvent.between(key.eventsFrom(span.firstMs()), span.firstMs(), span.lastMs())) {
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
    return key.sitesIn(span).stream().filter(slow::contains).collect(Collectors.toSet());
  }
}

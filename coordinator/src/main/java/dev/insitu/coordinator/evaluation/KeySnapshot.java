package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.SentCommands.Mark;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What is known of one key, under one rule, in some span of event time. Immutable.
 *
 * @param events the pushed events, whichever rules they count for, in time order
 * @param ownCeilings of the sites that have spoken of the key, and of some that are unheard. Each
 *     of the others has just its allowance.
 * @param parties how many sites have spoken of it
 * @param heardParties how many of those are heard
 * @param marks those of the unheard sites that meet the span
 * @param readPosition how many blocks of the log those are from
 */
public record KeySnapshot(
    String key,
    LaneRule rule,
    EvaluationContext context,
    List<PushedEvent> events,
    Map<SiteId, Steps> ownCeilings,
    int parties,
    int heardParties,
    List<Mark> marks,
    long readPosition,
    boolean waitsForAllSites) {

  /** The recovered events are those of unheard sites that only the alert log tells of. */
  public static KeySnapshot of(
      KeyState state,
      LaneRule rule,
      Span span,
      List<PushedEvent> recovered,
      EvaluationContext context) {
    List<PushedEvent> events =
        PushedEvent.merged(
            PushedEvent.between(state.eventsFrom(span.firstMs()), span.firstMs(), span.lastMs()),
            recovered);
    int heardParties = 0;
    for (KeyState.Party party : state.parties()) {
      heardParties += context.hears(party.site) ? 1 : 0;
    }
    return new KeySnapshot(
        state.key,
        rule,
        context.forKey(rule, state.key),
        events,
        ownCeilings(state, rule, span, context),
        state.parties().size(),
        heardParties,
        List.of(),
        0,
        rule.rule().waitsForAllSites());
  }

  /**
   * A site that is cut off can't push what passes its ceiling, so one that has sent an event is
   * taken to hold a few more. Of a key that a crowd of sites has, none is likely to hold much.
   */
  public static int roomWhenCutOff(LaneRule rule, int parties) {
    return Math.min(rule.roomForAFew(), WeightLevel.atMost(4.0 / Math.max(1, parties)));
  }

  public KeySnapshot waitingForAll(boolean waits) {
    return with(ownCeilings, marks, readPosition, waits);
  }

  /** Where only a mark tells of a site's events, they may weigh anything. */
  public KeySnapshot withMarks(List<Mark> ofUnheard, long position, SiteIds sites) {
    Map<SiteId, Steps> raised =
        ofUnheard.isEmpty() ? ownCeilings : new LinkedHashMap<>(ownCeilings);
    for (Mark mark : ofUnheard) {
      SiteId site = sites.named(mark.site());
      if (site != null
          && context.lacksReports(site, key)
          && !(hasEvent(site, mark.firstMs()) && hasEvent(site, mark.lastMs()))) {
        Steps ceiling = raised.getOrDefault(site, ceilingOf(site));
        raised.put(site, ceiling.set(mark.firstMs(), mark.lastMs() + 1, WeightLevel.UNLIMITED));
      }
    }
    return with(raised, ofUnheard, position, waitsForAllSites);
  }

  private KeySnapshot with(Map<SiteId, Steps> own, List<Mark> known, long position, boolean waits) {
    return new KeySnapshot(
        key, rule, context, events, own, parties, heardParties, known, position, waits);
  }

  public Steps ceilingOf(SiteId site) {
    Steps own = ownCeilings.get(site);
    return own != null ? own : allowanceOf(site, rule, context);
  }

  private boolean hasEvent(SiteId site, long timeMs) {
    return PushedEvent.between(events, timeMs, timeMs).stream()
        .anyMatch(event -> event.site().equals(site));
  }

  /** Of all sites that may hold unseen events in a part of the span. */
  public Map<SiteId, Steps> ceilings(Span span) {
    return withSilentSites(ownCeilings, rule, span, context);
  }

  /** Of all sites that may hold unseen events of a key in a span. */
  public static Map<SiteId, Steps> ceilings(
      KeyState state, LaneRule rule, Span span, EvaluationContext context) {
    return withSilentSites(ownCeilings(state, rule, span, context), rule, span, context);
  }

  /** Whether one site is among those. After a broadcast, a key has all sites for its parties. */
  public static boolean mayHoldUnseen(
      SiteId site, KeyState state, LaneRule rule, Span span, EvaluationContext context) {
    KeyState.Party party = state.party(site);
    Steps ceiling =
        party == null ? allowanceOf(site, rule, context) : ceilingOf(party, rule, span, context);
    return ceiling.highest(span.firstMs(), span.lastMs()) > WeightLevel.NONE;
  }

  private static Map<SiteId, Steps> withSilentSites(
      Map<SiteId, Steps> own, LaneRule rule, Span span, EvaluationContext context) {
    List<SiteId> allowing = context.allowances().allowing(rule);
    Map<SiteId, Steps> ceilings = new LinkedHashMap<>(2 * Math.max(allowing.size(), own.size()));
    for (SiteId site : allowing) {
      ceilings.put(site, Objects.requireNonNull(context.allowances().of(rule, site)));
    }
    ceilings.putAll(own);
    ceilings
        .values()
        .removeIf(ceiling -> ceiling.highest(span.firstMs(), span.lastMs()) == WeightLevel.NONE);
    return ceilings;
  }

  static Map<SiteId, Steps> ownCeilings(
      KeyState state, LaneRule rule, Span span, EvaluationContext context) {
    Map<SiteId, Steps> ceilings = new LinkedHashMap<>();
    // A comparison goes by where each site is. Otherwise only an unknown allowance needs a name.
    if (rule.comparison() != null || context.allowances().opened(rule) < context.covered().size()) {
      for (SiteId site : context.unheard()) {
        if (rule.comparison() != null || context.allowances().of(rule, site) == null) {
          ceilings.put(site, allowanceOf(site, rule, context));
        }
      }
    }
    for (KeyState.Party party : state.parties()) {
      ceilings.put(party.site, ceilingOf(party, rule, span, context));
    }
    return ceilings;
  }

  /**
   * Where this coordinator has yet to fetch what a site has said of the key, the site may hold
   * anything.
   */
  private static Steps ceilingOf(
      KeyState.Party party, LaneRule rule, Span span, EvaluationContext context) {
    Steps ceiling = party.terms().of(rule.id()).ceiling(allowanceOf(party.site, rule, context));
    return party.isMissing(span.firstMs())
        ? ceiling.set(Time.MIN_TIME, party.knownFromMs(), WeightLevel.UNLIMITED)
        : ceiling;
  }

  private static Steps allowanceOf(SiteId site, LaneRule rule, EvaluationContext context) {
    Steps announced = context.allowances().of(rule, site);
    if (announced != null) {
      return announced;
    }
    return context.hears(site)
        ? Steps.NONE
        : context.allowances().boundOf(context.lane(), rule, site);
  }
}

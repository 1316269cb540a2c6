package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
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
 * @param ownCeilings of the sites that have spoken of the key, or are unheard. Each of the others
 *     has just its allowance.
 * @param marks those of the unheard sites that meet the span
 * @param readPosition how many blocks of the log those are from
 */
public record KeySnapshot(
    String key,
    LaneRule rule,
    EvaluationContext context,
    List<PushedEvent> events,
    Map<SiteId, Steps> ownCeilings,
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
            PushedEvent.between(state.events(), span.firstMs(), span.lastMs()), recovered);
    return new KeySnapshot(
        state.key,
        rule,
        context.forKey(rule, state.key),
        events,
        ownCeilings(state, rule, span, context),
        List.of(),
        0,
        rule.rule().waitsForAllSites());
  }

  public KeySnapshot waitingForAll(boolean waits) {
    return new KeySnapshot(key, rule, context, events, ownCeilings, marks, readPosition, waits);
  }

  /** Where only a mark tells of a site's events, they may weigh anything. */
  public KeySnapshot withMarks(List<Mark> ofUnheard, long position) {
    if (ofUnheard.isEmpty()) {
      return new KeySnapshot(
          key, rule, context, events, ownCeilings, ofUnheard, position, waitsForAllSites);
    }
    Map<SiteId, Steps> raised = new LinkedHashMap<>(ownCeilings);
    for (SiteId site : context.unheard()) {
      for (Mark mark : ofUnheard) {
        if (mark.site().equals(site.name())
            && context.lacksReports(site, key)
            && !(hasEvent(site, mark.firstMs()) && hasEvent(site, mark.lastMs()))) {
          Steps ceiling = raised.getOrDefault(site, Steps.NONE);
          raised.put(site, ceiling.set(mark.firstMs(), mark.lastMs() + 1, WeightLevel.UNLIMITED));
        }
      }
    }
    return new KeySnapshot(
        key, rule, context, events, raised, ofUnheard, position, waitsForAllSites);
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
    Steps ceiling = allowanceOf(site, rule, context);
    for (KeyState.Party party : state.parties()) {
      if (party.site.equals(site)) {
        ceiling = ceilingOf(party, rule, span, context);
        break;
      }
    }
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

  private static Map<SiteId, Steps> ownCeilings(
      KeyState state, LaneRule rule, Span span, EvaluationContext context) {
    Map<SiteId, Steps> ceilings = new LinkedHashMap<>();
    for (SiteId site : context.unheard()) {
      ceilings.put(site, allowanceOf(site, rule, context));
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

package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command.Mark;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What is known of one key, under one rule, in some span of event time. Immutable.
 *
 * @param events the pushed events, whichever rules they count for, in time order
 * @param ceilings of the sites that may hold unseen events in the span
 * @param marks those of the unheard sites that meet the span
 */
public record KeySnapshot(
    String key,
    LaneRule rule,
    EvaluationContext context,
    List<PushedEvent> events,
    Map<SiteId, Steps> ceilings,
    List<Mark> marks) {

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
        context.forRule(rule),
        events,
        ceilings(state, rule, span, context),
        List.of());
  }

  /** Where only a mark tells of a site's events, they may weigh anything. */
  public KeySnapshot withMarks(List<Mark> ofUnheard) {
    if (ofUnheard.isEmpty()) {
      return this;
    }
    Map<SiteId, Steps> raised = new LinkedHashMap<>(ceilings);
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
    return new KeySnapshot(key, rule, context, events, raised, ofUnheard);
  }

  private boolean hasEvent(SiteId site, long timeMs) {
    return PushedEvent.between(events, timeMs, timeMs).stream()
        .anyMatch(event -> event.site().equals(site));
  }

  /**
   * Where this coordinator has yet to fetch what a site has said of the key, the site may hold
   * anything.
   */
  public static Map<SiteId, Steps> ceilings(
      KeyState state, LaneRule rule, Span span, EvaluationContext context) {
    Map<SiteId, Steps> ceilings = new LinkedHashMap<>();
    for (SiteId site : context.allowances().allowing(rule)) {
      Steps allowance = Objects.requireNonNull(context.allowances().of(rule, site));
      if (allowance.highest(span.firstMs(), span.lastMs()) > WeightLevel.NONE) {
        ceilings.put(site, allowance);
      }
    }
    for (SiteId site : context.unheard()) {
      Steps bound =
          context.allowances().of(rule, site) == null
              ? context.allowances().boundOf(context.lane(), rule, site)
              : Steps.NONE;
      if (!bound.equals(Steps.NONE)) {
        ceilings.put(site, bound);
      }
    }
    for (KeyState.Party party : state.parties()) {
      Steps ceiling =
          party.terms().of(rule.id()).ceiling(ceilings.getOrDefault(party.site, Steps.NONE));
      if (party.isMissing(span.firstMs())) {
        ceiling = ceiling.set(Time.MIN_TIME, party.knownFromMs(), WeightLevel.UNLIMITED);
      }
      if (ceiling.highest(span.firstMs(), span.lastMs()) > WeightLevel.NONE) {
        ceilings.put(party.site, ceiling);
      } else {
        ceilings.remove(party.site);
      }
    }
    return ceilings;
  }
}

package dev.insitu.coordinator.evaluation;

import dev.insitu.alertlog.records.Evidence;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.patterns.PatternEvidence;
import java.util.List;
import java.util.function.Predicate;

/** The events of a hit that must be sent again in full, or its record would show too little. */
public final class UnshownEvents {
  private UnshownEvents() {}

  /**
   * A record shows at least one event, and each step of a pattern. If the sites that can be asked
   * have enough for that, no event of another is named.
   */
  public static List<PushedEvent> of(
      LaneRule rule, List<PushedEvent> hit, Predicate<SiteId> canBeAsked, WorkBudget work) {
    List<PushedEvent> atHand =
        PagedList.filter(hit, event -> event.isExhibit() || canBeAsked.test(event.site()));
    if (rule.patternEvidence() != null) {
      return steps(rule, mayMatch(rule, atHand, work) ? atHand : hit, work);
    }
    return hit.stream().anyMatch(PushedEvent::isExhibit)
        ? List.of()
        : Evidence.weightiest(rule, atHand.isEmpty() ? hit : atHand, PushedEvent::event)
            .limit(1)
            .toList();
  }

  /** Only those for a pattern's steps. There are none if the exhibits hold a possible match. */
  static List<PushedEvent> steps(LaneRule rule, List<PushedEvent> hit, WorkBudget work) {
    PatternEvidence pattern = rule.patternEvidence();
    if (pattern == null || mayMatch(rule, PagedList.filter(hit, PushedEvent::isExhibit), work)) {
      return List.of();
    }
    List<PushedEvent> ranked =
        pattern.matchAmongFirst(pattern.steps(), hit, PushedEvent::event, work);
    return ranked.stream().limit(pattern.steps()).filter(event -> !event.isExhibit()).toList();
  }

  private static boolean mayMatch(LaneRule rule, List<PushedEvent> events, WorkBudget work) {
    work.charge(Windows.UNITS_PER_EVENT * events.size());
    return rule.evaluator().probability(PushedEvent.events(events), work) > 0;
  }
}

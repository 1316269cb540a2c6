package dev.insitu.site.filter;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.filters.StepComparison;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.log.SiteState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Weighs a sample of the traffic under every filter, so that coordinators can pick the best. */
final class Surveyor {
  private static final int SAMPLE = 1024;
  private static final int MOST_OTHERS = 8;
  private static final int LEAST_FOR_RANGES = 32;
  private static final long FIRST_MS = 30_000;
  private static final long LONGEST_MS = 1_800_000;

  private long periodMs = FIRST_MS;
  private long dueMs;
  private long surveyedSeq;

  Surveyor(long nowMs) {
    this.dueMs = nowMs + periodMs;
  }

  Optional<Statement> poll(Lane lane, LaneRule rule, SiteState state) {
    if (state.closedMs() < dueMs) {
      return Optional.empty();
    }
    periodMs = Math.min(4 * periodMs, LONGEST_MS);
    dueMs = state.closedMs() + periodMs;

    StepComparison comparison = rule.comparison();
    List<Event> sample = new ArrayList<>();
    if (rule.candidates().size() > 1) {
      state
          .store()
          .scan(
              lane.stream(),
              Math.max(
                  comparison == null ? surveyedSeq : state.store().firstSeq(),
                  state.closedSeq() - SAMPLE),
              state.closedSeq(),
              saved -> sample.add(saved.event()));
    }
    surveyedSeq = state.closedSeq();
    if (sample.isEmpty()) {
      return Optional.empty();
    }
    sample.subList(affordable(sample, rule), sample.size()).clear();
    List<Integer> levels = new ArrayList<>();
    List<Event> relevant = sample.stream().filter(rule.evaluator()::isRelevant).toList();
    List<Event> staying = relevant.stream().filter(it -> !goesAnyway(it, lane, rule)).toList();
    for (Filter filter : rule.candidates()) {
      double weight = staying.stream().mapToDouble(filter::weight).sum() / sample.size();
      levels.add(
          Math.min(
              WeightLevel.atLeast(Statement.Survey.EVENTS * weight), WeightLevel.UNLIMITED - 1));
    }
    return Optional.of(
        new Statement.Survey(
            lane.id(),
            rule.id(),
            levels,
            comparison == null || relevant.size() < LEAST_FOR_RANGES
                ? List.of()
                : comparison.rangesOf(relevant)));
  }

  /**
   * Whether another rule pushes a heavy event, whichever filter that has. Nothing is then gained by
   * a filter that spares it, and in a storm that one would push harmless events instead.
   */
  private static boolean goesAnyway(Event event, Lane lane, LaneRule rule) {
    return rule.isHeavy(event)
        && lane.members().stream()
            .filter(other -> !other.rule().name().equals(rule.rule().name()))
            .filter(other -> other.untilMs() == Time.MAX_TIME && !other.isTight())
            .limit(MOST_OTHERS)
            .anyMatch(
                other ->
                    other.isRelevant(event)
                        && other.candidates().stream()
                            .allMatch(filter -> filter.weight(event) > LaneRule.HEAVY));
  }

  /** How many of the events can be weighed without holding up the site's thread. */
  private static int affordable(List<Event> sample, LaneRule rule) {
    int count = 0;
    for (long units = 0; count < sample.size() && units < WorkSlice.UNITS; count++) {
      units += rule.units(sample.get(count));
    }
    return count;
  }
}

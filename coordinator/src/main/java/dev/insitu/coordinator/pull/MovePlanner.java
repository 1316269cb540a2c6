package dev.insitu.coordinator.pull;

import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.evaluation.Windows;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plans the pull for a key that has come to another site, under a pattern of two steps at different
 * sites. The new site keeps its claim. The others end theirs, and send only the events that are
 * late enough to match one of its own.
 */
final class MovePlanner {
  private MovePlanner() {}

  /** Null if no such pull would rule these ends out, even if it brought no event. */
  static @Nullable PullPlan plan(KeySnapshot key, Windows heard, Span doubted) {
    if (key.rule().comparison() == null || key.context().lane().plan() != Plan.ADAPTIVE) {
      return null;
    }
    long endMs = doubted.firstMs();
    SiteId newest =
        key.ownCeilings().entrySet().stream()
            .filter(site -> site.getValue().at(endMs) > WeightLevel.NONE)
            .max(
                Map.Entry.comparingByValue(
                    Comparator.comparingLong((Steps it) -> it.start(it.stepAt(endMs)))))
            .map(Map.Entry::getKey)
            .orElse(null);
    long withinMs = key.rule().withinMs();
    if (newest == null || heard.leftTo(newest, endMs - withinMs).firstOpen(doubted) != null) {
      return null;
    }
    long reachMs = Time.GRAIN_MS;
    while (reachMs < withinMs && heard.leftTo(newest, endMs - reachMs).firstOpen(doubted) != null) {
      reachMs *= 2;
    }
    return new PullPlan(
        new Span(endMs - Math.min(reachMs, withinMs), endMs),
        WeightLevel.NONE,
        true,
        false,
        false,
        newest);
  }
}

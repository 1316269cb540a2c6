package dev.insitu.alertlog;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.rules.Rule;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The saved events that no site can give any more. An answer that is worked out from the sites'
 * events is incomplete where its span reaches those, though every site has answered.
 *
 * @param removed for each removed site, an instant before which all its events are dated
 * @param damaged the same for the events that a present site has lost
 */
public record LostEvents(Map<String, Long> removed, Map<String, Long> damaged) {
  public static final LostEvents NONE = new LostEvents(Map.of(), Map.of());

  /** A coordinator's list of sites may show a removal before the log does. */
  public static LostEvents of(SiteList sites, AlertLogStateMachine log) {
    Map<String, Long> removed = new TreeMap<>();
    Map<String, Long> damaged = new TreeMap<>();
    sites.removed().forEach(site -> note(removed, site, log.removedMs(site)));
    sites.names().forEach(site -> note(damaged, site, log.lostUntilMs(site)));
    return new LostEvents(removed, damaged);
  }

  private static void note(Map<String, Long> losses, String site, long savedUntilMs) {
    if (savedUntilMs > Time.MIN_TIME) {
      losses.put(site, savedUntilMs + Time.EARLIEST_MS + 1);
    }
  }

  /**
   * The sites that did not answer, and the removed ones that may have had events from an instant
   * on.
   */
  public List<String> unheard(List<String> silent, Predicate<String> isCovered, long firstMs) {
    return Stream.concat(
            silent.stream(),
            removed.entrySet().stream()
                .filter(site -> site.getValue() > firstMs)
                .map(Map.Entry::getKey))
        .filter(isCovered)
        .distinct()
        .toList();
  }

  /** Whether a present site may have lost events of this window that were saved from then on. */
  public boolean damages(Rule rule, long endMs, long countsFromMs) {
    long wholeFromMs = wholeFromMs(rule::covers);
    return wholeFromMs > endMs - rule.withinMs() + 1
        && wholeFromMs > countsFromMs + Time.EARLIEST_MS;
  }

  /** None of these present sites has lost an event from the returned instant on. */
  public long wholeFromMs(Predicate<String> isCovered) {
    return damaged.entrySet().stream()
        .filter(site -> isCovered.test(site.getKey()))
        .mapToLong(Map.Entry::getValue)
        .max()
        .orElse(Time.MIN_TIME);
  }
}

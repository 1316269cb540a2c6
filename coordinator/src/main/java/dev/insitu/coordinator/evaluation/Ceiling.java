package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one site may hold unseen of a key, or each of several alike.
 *
 * @param site null if the rule need not know which they are
 */
record Ceiling(@Nullable SiteId site, Steps steps, int sites, boolean isHeard) {
  /** So few ceilings cost less apart than it takes to group them. */
  private static final int MOST_APART = 16;

  /**
   * Those of all sites. A crowd's key has hundreds, but few different ones, and each of those is
   * one term.
   *
   * @param own as in a {@link KeySnapshot}
   */
  static List<Ceiling> ofAll(Map<SiteId, Steps> own, LaneRule rule, EvaluationContext context) {
    Map<Steps, Integer> heard = new LinkedHashMap<>(context.allowances().crowds(rule));
    Map<Steps, Integer> unheard =
        new LinkedHashMap<>(context.allowances().crowdsAmong(rule, context.unheard()));
    unheard.forEach((steps, sites) -> heard.merge(steps, -sites, Integer::sum));
    boolean staysApart = rule.tellsSitesApart() || own.size() <= MOST_APART;
    List<Ceiling> apart = new ArrayList<>();
    own.forEach(
        (site, steps) -> {
          Map<Steps, Integer> alike = context.hears(site) ? heard : unheard;
          Steps allowance = context.allowances().of(rule, site);
          if (allowance != null && !allowance.equals(Steps.NONE)) {
            alike.merge(allowance, -1, Integer::sum);
          }
          if (staysApart) {
            apart.add(new Ceiling(site, steps, 1, context.hears(site)));
          } else {
            alike.merge(steps, 1, Integer::sum);
          }
        });
    List<Ceiling> all = new ArrayList<>();
    heard.forEach((steps, sites) -> all.add(new Ceiling(null, steps, sites, true)));
    unheard.forEach((steps, sites) -> all.add(new Ceiling(null, steps, sites, false)));
    all.removeIf(ceiling -> ceiling.sites() == 0);
    all.addAll(apart);
    return all;
  }

  int highest(Span span) {
    return steps.highest(span.firstMs(), span.lastMs());
  }

  Ceiling with(Steps other) {
    return new Ceiling(site, other, sites, isHeard);
  }
}

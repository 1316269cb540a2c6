package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.Roster;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The allowances that the sites have announced in one lane. Immutable. */
public final class Allowances {
  /**
   * @param opened how many sites have announced one
   * @param allowing the sites whose allowance is above nothing at some time; often there are none
   * @param partOfHit the most that all of them give toward a hit
   */
  private record OfRule(
      @Nullable Steps[] bySeat, int opened, List<SiteId> allowing, double partOfHit) {}

  private final Roster roster;
  private final OfRule none;
  private final Map<Integer, OfRule> byRule;

  public Allowances(SiteIds sites, Roster roster) {
    this(roster, new OfRule(new Steps[sites.seats()], 0, List.of(), 0), Map.of());
  }

  private Allowances(Roster roster, OfRule none, Map<Integer, OfRule> byRule) {
    this.roster = roster;
    this.none = none;
    this.byRule = byRule;
  }

  /** Null until the site has opened the rule, and this coordinator has heard so. */
  public @Nullable Steps of(LaneRule rule, SiteId site) {
    return of(rule).bySeat()[site.seat()];
  }

  public Allowances with(Lane lane, LaneRule rule, SiteId site, Steps allowance) {
    OfRule before = of(rule);
    @Nullable Steps[] bySeat = before.bySeat().clone();
    Steps old = bySeat[site.seat()];
    bySeat[site.seat()] = allowance;
    List<SiteId> allowing = new ArrayList<>(before.allowing());
    allowing.remove(site);
    if (!allowance.equals(Steps.NONE)) {
      allowing.add(site);
    }
    double part =
        before.partOfHit() + partOfHit(rule, allowance) - (old == null ? 0 : partOfHit(rule, old));
    Map<Integer, OfRule> changed = new HashMap<>(byRule);
    changed.keySet().removeIf(id -> lane.member(id) == null);
    changed.put(
        rule.id(), new OfRule(bySeat, before.opened() + (old == null ? 1 : 0), allowing, part));
    return new Allowances(roster, none, changed);
  }

  /** The most that a site may have, whose allowance is not known. */
  Steps boundOf(Lane lane, LaneRule rule, SiteId site) {
    return Steps.NONE.raise(
        Time.MIN_TIME, Time.MAX_TIME, lane.allowance(rule, roster, site.name()));
  }

  List<SiteId> allowing(LaneRule rule) {
    return of(rule).allowing();
  }

  int opened(LaneRule rule) {
    return of(rule).opened();
  }

  double partOfHit(LaneRule rule) {
    return of(rule).partOfHit();
  }

  private OfRule of(LaneRule rule) {
    return byRule.getOrDefault(rule.id(), none);
  }

  private static double partOfHit(LaneRule rule, Steps allowance) {
    return rule.partOfHit(allowance.highest(Time.MIN_TIME, Time.MAX_TIME));
  }
}

package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.message.RuleWatermark;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The allowances and watermarks that the sites have announced in one lane. Immutable. */
public final class Allowances {
  /**
   * @param opened how many sites have announced one
   * @param allowing the sites whose allowance is above nothing at some time; often there are none
   * @param crowds how many of those have each allowance
   * @param partOfHit the most that all of them give toward a hit
   * @param watermarks those that say more than {@link RuleWatermark#CURRENT}
   * @param leastBeat the least beat among the watermarks
   * @param keptFromMs see {@link #keptFromMs}
   */
  private record OfRule(
      @Nullable Steps[] bySeat,
      int opened,
      List<SiteId> allowing,
      Map<Steps, Integer> crowds,
      double partOfHit,
      Map<SiteId, RuleWatermark> watermarks,
      long leastBeat,
      Map<SiteId, Long> keptFromMs) {}

  private final Roster roster;
  private final OfRule none;
  private final Int2ObjectOpenHashMap<OfRule> byRule;

  /** By the id of the rule. No set is empty. */
  private final Map<Integer, Set<SiteId>> leftOut;

  public Allowances(SiteIds sites, Roster roster) {
    this(
        roster,
        new OfRule(
            new Steps[sites.seats()],
            0,
            List.of(),
            Map.of(),
            0,
            Map.of(),
            Long.MAX_VALUE,
            Map.of()),
        new Int2ObjectOpenHashMap<>(0),
        Map.of());
  }

  private Allowances(
      Roster roster,
      OfRule none,
      Int2ObjectOpenHashMap<OfRule> byRule,
      Map<Integer, Set<SiteId>> leftOut) {
    this.roster = roster;
    this.none = none;
    this.byRule = byRule;
    this.leftOut = leftOut;
  }

  /** The same, as if no site had announced anything yet. */
  public Allowances withoutAnnouncements() {
    return new Allowances(roster, none, new Int2ObjectOpenHashMap<>(0), leftOut);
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
    Map<Steps, Integer> crowds = new LinkedHashMap<>(before.crowds());
    if (old != null) {
      leave(crowds, old);
    }
    if (!allowance.equals(Steps.NONE)) {
      crowds.merge(allowance, 1, Integer::sum);
      allowing.add(site);
    }
    double part =
        before.partOfHit() + partOfHit(rule, allowance) - (old == null ? 0 : partOfHit(rule, old));
    return with(
        lane,
        rule,
        new OfRule(
            bySeat,
            before.opened() + (old == null ? 1 : 0),
            allowing,
            crowds,
            part,
            before.watermarks(),
            before.leastBeat(),
            before.keptFromMs()));
  }

  public RuleWatermark watermarkOf(LaneRule rule, SiteId site) {
    return of(rule).watermarks().getOrDefault(site, RuleWatermark.CURRENT);
  }

  /**
   * Whether the site has yet to go through its events for the rule. What it has sent of them for
   * other rules, or in a lane that has since begun anew, is then known only to the log.
   */
  public boolean isUnchecked(LaneRule rule, SiteId site) {
    return of(rule, site) == null || watermarkOf(rule, site).lags();
  }

  public Allowances with(Lane lane, LaneRule rule, SiteId site, RuleWatermark watermark) {
    OfRule before = of(rule);
    Map<SiteId, RuleWatermark> watermarks = new HashMap<>(before.watermarks());
    watermarks.put(site, watermark);
    watermarks.remove(site, RuleWatermark.CURRENT);
    long leastBeat =
        watermarks.values().stream()
            .mapToLong(RuleWatermark::beat)
            .reduce(Long.MAX_VALUE, Math::min);
    return with(
        lane,
        rule,
        new OfRule(
            before.bySeat(),
            before.opened(),
            before.allowing(),
            before.crowds(),
            before.partOfHit(),
            watermarks,
            leastBeat,
            before.keptFromMs()));
  }

  /**
   * The sites that had let some of the rule's events expire before they learned of it, and from
   * when on each has them all.
   */
  public Map<SiteId, Long> keptFromMs(LaneRule rule) {
    return of(rule).keptFromMs();
  }

  public Allowances withKeptFrom(Lane lane, LaneRule rule, SiteId site, long fromMs) {
    OfRule before = of(rule);
    Map<SiteId, Long> kept = new LinkedHashMap<>(before.keptFromMs());
    kept.put(site, fromMs);
    return with(
        lane,
        rule,
        new OfRule(
            before.bySeat(),
            before.opened(),
            before.allowing(),
            before.crowds(),
            before.partOfHit(),
            before.watermarks(),
            before.leastBeat(),
            kept));
  }

  /** The sites whose backlog for the rule holds up only the matches that need them. */
  public Set<SiteId> leftOut(LaneRule rule) {
    return leftOut.getOrDefault(rule.id(), Set.of());
  }

  public boolean leavesOutSameSites(Allowances other) {
    return leftOut.equals(other.leftOut);
  }

  public Allowances withLeftOut(Lane lane, LaneRule rule, SiteId site, boolean out) {
    Set<SiteId> sites = new HashSet<>(leftOut(rule));
    if (!(out ? sites.add(site) : sites.remove(site))) {
      return this;
    }
    Map<Integer, Set<SiteId>> changed = new HashMap<>(leftOut);
    changed.put(rule.id(), sites);
    changed.entrySet().removeIf(it -> it.getValue().isEmpty() || lane.member(it.getKey()) == null);
    return new Allowances(roster, none, byRule, changed);
  }

  /** The least beat that the rule has reached where it lags, or {@link Long#MAX_VALUE}. */
  public long laggingBeat(LaneRule rule, Set<SiteId> without) {
    OfRule known = of(rule);
    return without.isEmpty() || known.leastBeat() == Long.MAX_VALUE
        ? known.leastBeat()
        : known.watermarks().entrySet().stream()
            .filter(site -> !without.contains(site.getKey()))
            .mapToLong(site -> site.getValue().beat())
            .reduce(Long.MAX_VALUE, Math::min);
  }

  private Allowances with(Lane lane, LaneRule rule, OfRule later) {
    Int2ObjectOpenHashMap<OfRule> changed = byRule.clone();
    changed.keySet().removeIf((int id) -> lane.member(id) == null);
    changed.put(rule.id(), later);
    return new Allowances(roster, none, changed, leftOut);
  }

  /** The most that a site may have, whose allowance is not known. */
  Steps boundOf(Lane lane, LaneRule rule, SiteId site) {
    return Steps.NONE.raise(
        Time.MIN_TIME, Time.MAX_TIME, lane.allowance(rule, roster, site.name()));
  }

  public List<SiteId> allowing(LaneRule rule) {
    return of(rule).allowing();
  }

  /** How many sites have each allowance that is above nothing at some time. */
  public Map<Steps, Integer> crowds(LaneRule rule) {
    return of(rule).crowds();
  }

  /** The same without these sites. */
  Map<Steps, Integer> crowdsWithout(LaneRule rule, Set<SiteId> sites) {
    OfRule known = of(rule);
    if (known.crowds().isEmpty()) {
      return Map.of();
    }
    Map<Steps, Integer> rest = new LinkedHashMap<>(known.crowds());
    for (SiteId site : sites) {
      Steps allowance = known.bySeat()[site.seat()];
      if (allowance != null) {
        leave(rest, allowance);
      }
    }
    return rest;
  }

  private static void leave(Map<Steps, Integer> crowds, Steps allowance) {
    crowds.computeIfPresent(allowance, (unused, count) -> count == 1 ? null : count - 1);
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

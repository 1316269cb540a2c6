package dev.insitu.coordinator.dispatch;

import dev.insitu.coordinator.evaluation.Allowances;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.message.RuleWatermark;
import dev.insitu.protocol.message.Statement;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A compiled lane, the sites that it covers, and what each has announced for its rules. */
final class LaneEntry {
  private record Uneven(Lane lane, Allowances allowances, List<LaneRule> rules) {}

  /**
   * By rule, when each site that is left out came back from the absence in which it missed the
   * rule.
   */
  private final Map<Integer, Map<SiteId, Long>> returnBeats = new HashMap<>();

  /** By rule and seat, the report that followed each last announcement. */
  private final Int2ObjectMap<long[]> announcedBefore = new Int2ObjectOpenHashMap<>();

  private final int seats;

  final List<SiteId> covered;
  Lane lane;
  Allowances allowances;

  private @Nullable Uneven uneven;

  LaneEntry(Lane lane, SiteIds sites, Roster roster) {
    this.lane = lane;
    this.seats = sites.seats();
    this.covered = sites.all().stream().filter(site -> lane.covers(site.name())).toList();
    this.allowances = new Allowances(sites, roster);
  }

  /**
   * Leaves the site out for the rules that it has missed.
   *
   * @param wasAwayAt tests an instant
   */
  void onReturned(SiteId site, long beat, LongPredicate wasAwayAt, boolean isOwner) {
    returnBeats.keySet().removeIf(rule -> lane.member(rule) == null);
    for (LaneRule rule : lane.members()) {
      // Only an owner knows what the site has opened. Others find out when they take over.
      boolean missed = wasAwayAt.test(rule.fromMs());
      boolean out =
          allowances.of(rule, site) == null
              ? missed || (isOwner && !rule.isPreparing())
              : missed && allowances.watermarkOf(rule, site).lags();
      if (out && lane.covers(site.name())) {
        allowances = allowances.withLeftOut(lane, rule, site, true);
        returnBeats.computeIfAbsent(rule.id(), unused -> new HashMap<>()).put(site, beat);
      }
    }
  }

  void onAnnounced(int rule, SiteId site, long nextReport) {
    long[] bySeat = announcedBefore.get(rule);
    if (bySeat == null) {
      announcedBefore.keySet().removeIf((int id) -> lane.member(id) == null);
      bySeat = new long[seats];
      Arrays.fill(bySeat, Long.MIN_VALUE);
      announcedBefore.put(rule, bySeat);
    }
    bySeat[site.seat()] = nextReport;
  }

  long announcedBefore(LaneRule rule, SiteId site) {
    long[] bySeat = announcedBefore.get(rule.id());
    return bySeat == null ? Long.MIN_VALUE : bySeat[site.seat()];
  }

  void forEachAnnouncement(BiConsumer<SiteId, Statement.Allowance> action) {
    for (LaneRule rule : lane.members()) {
      for (SiteId site : covered) {
        Steps level = allowances.of(rule, site);
        if (level != null) {
          action.accept(
              site,
              new Statement.Allowance(
                  lane.id(),
                  rule.id(),
                  level,
                  allowances.watermarkOf(rule, site),
                  allowances.keptFromMs(rule).getOrDefault(site, Time.MIN_TIME)));
        }
      }
    }
  }

  /** No verdict waits for a rule that is preparing, so that does not count. */
  boolean isOpenAt(SiteId site) {
    return !lane.covers(site.name())
        || lane.members().stream()
            .allMatch(rule -> rule.isPreparing() || allowances.of(rule, site) != null);
  }

  /** The last beat whose events the site's ceilings cover, for each live rule. */
  long checkedBeat(SiteStream stream) {
    long beat = stream.closedBeat;
    for (LaneRule rule : unevenRules()) {
      boolean isOpen = allowances.of(rule, stream.site) != null;
      beat =
          Math.min(
              beat, isOpen ? allowances.watermarkOf(rule, stream.site).beat() : Long.MIN_VALUE);
    }
    return beat;
  }

  /** The live rules that some site lags with or has yet to open. Of hundreds, those are a few. */
  @SuppressWarnings("ReferenceEquality") // Both are replaced when they change.
  private List<LaneRule> unevenRules() {
    if (uneven == null || uneven.lane() != lane || uneven.allowances() != allowances) {
      List<LaneRule> rules =
          lane.members().stream()
              .filter(rule -> !rule.isPreparing())
              .filter(
                  rule -> allowances.opened(rule) < covered.size() || allowances.lagsAnywhere(rule))
              .toList();
      uneven = new Uneven(lane, allowances, rules);
    }
    return uneven.rules();
  }

  /** Takes all of an announcement but its level. Returns whether the site has just caught up. */
  boolean takeProgress(
      LaneRule rule, SiteStream stream, Statement.Allowance allowance, long changedBeat) {
    SiteId site = stream.site;
    Map<SiteId, Long> returns = returnBeats.getOrDefault(rule.id(), Collections.emptyMap());
    long returnBeat = returns.getOrDefault(site, changedBeat);
    RuleWatermark watermark = allowances.watermarkOf(rule, site);
    // A lag that a new owner finds beyond the site's return may have begun since.
    if (!allowance.watermark().lags()
        || allowances.of(rule, site) == null && allowance.watermark().beat() > returnBeat) {
      allowances = allowances.withLeftOut(lane, rule, site, false);
      returns.remove(site);
    }
    if (!allowance.watermark().equals(watermark)) {
      stream.worked = true;
      allowances = allowances.with(lane, rule, site, allowance.watermark());
    }
    if (allowance.keptFromMs() > allowances.keptFromMs(rule).getOrDefault(site, Time.MIN_TIME)) {
      allowances = allowances.withKeptFrom(lane, rule, site, allowance.keptFromMs());
    }
    return watermark.lags() && !allowance.watermark().lags();
  }
}

package dev.insitu.coordinator.evaluation;

import dev.insitu.alertlog.records.Evidence;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteSet;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What verdicts in one lane can rest on at one moment. It is immutable, and reaches a shard
 * together with the statements that it accounts for.
 *
 * @param positions indexed by seat
 * @param asOfBeat the watermark: the last beat that every heard site has closed, or {@link
 *     #NOT_YET}
 * @param previewedBeat the same for the keys that no site's {@link Previews} mention
 * @param unheard the lane's sites that verdicts leave out
 * @param slow the heard sites that owe a beat which is overdue by their own word
 * @param recovering the shards that have missed reports of a heard site
 */
public record EvaluationContext(
    long nowMs,
    int beatMs,
    Lane lane,
    List<SiteId> covered,
    Allowances allowances,
    List<SitePosition> positions,
    long asOfBeat,
    long previewedBeat,
    Set<SiteId> unheard,
    Set<SiteId> slow,
    long recovering) {
  /** Some heard site has yet to open the rule, or to say what this shard has missed. */
  public static final long NOT_YET = Long.MIN_VALUE;

  public static EvaluationContext of(
      long nowMs,
      Topology topology,
      Lane lane,
      List<SiteId> covered,
      Allowances allowances,
      List<SitePosition> positions) {
    long asOfBeat = topology.beatOf(nowMs + Time.EARLIEST_MS);
    long previewedBeat = asOfBeat;
    long recovering = Shards.NONE;
    List<SiteId> unheard = new ArrayList<>();
    List<SiteId> slow = new ArrayList<>();
    for (SiteId site : covered) {
      SitePosition position = positions.get(site.seat());
      if (position.heard()) {
        asOfBeat = Math.min(asOfBeat, position.closedBeat());
        previewedBeat = Math.min(previewedBeat, position.previewedBeat());
        recovering |= position.recovering();
        if (position.slow()) {
          slow.add(site);
        }
      } else {
        unheard.add(site);
      }
    }
    return new EvaluationContext(
        nowMs,
        topology.beatMs(),
        lane,
        covered,
        allowances,
        positions,
        asOfBeat,
        previewedBeat,
        new SiteSet(unheard),
        new SiteSet(slow),
        recovering);
  }

  public EvaluationContext forShard(int shard) {
    return Shards.contains(recovering, shard) ? asOf(NOT_YET, unheard) : this;
  }

  /** What verdicts under one rule can rest on. A rule that opens or lags holds up no other. */
  public EvaluationContext forRule(LaneRule rule) {
    long beat = isOpening(rule) ? NOT_YET : allowances.laggingBeat(rule, unheard);
    return beat < asOfBeat ? asOf(beat, unheard) : this;
  }

  /**
   * What one key's verdicts under a rule can rest on. They need not wait for reports that are known
   * not to speak of it. But windows with SETTLE fall due by the watermark of all keys.
   */
  public EvaluationContext forKey(LaneRule rule, String key) {
    if (previewedBeat == asOfBeat || rule.rule().settles()) {
      return forRule(rule);
    }
    int slot = Slots.of(key);
    long beat = previewedBeat;
    for (SiteId site : covered) {
      beat = hears(site) ? Math.min(beat, positionOf(site).closedBeatOf(slot)) : beat;
    }
    return asOf(beat, unheard).forRule(rule);
  }

  /**
   * The context in which the sites that are {@link Allowances#leftOut} for the rule are unheard
   * too. It is null unless the rule could then raise alerts on time.
   */
  public @Nullable EvaluationContext withoutLeftOut(LaneRule rule) {
    Set<SiteId> leftOut = allowances.leftOut(rule);
    if (unheard.containsAll(leftOut)
        || rule.isPreparing()
        || rule.rule().waitsForAllSites()
        || !hasWatermark()) {
      return null;
    }
    Set<SiteId> without = new LinkedHashSet<>(covered);
    without.removeIf(site -> hears(site) && !leftOut.contains(site));
    EvaluationContext rest = asOf(asOfBeat, without);
    return rest.keepsUp(rule) ? rest : null;
  }

  /**
   * The context of a shard in which those sites and these slow ones are unheard as well, so that
   * the others alone set the watermark.
   */
  public EvaluationContext withoutSlow(Set<SiteId> leftOut, Set<SiteId> some, int shard) {
    List<SiteId> without = new ArrayList<>();
    long beat = Math.floorDiv(nowMs + Time.EARLIEST_MS, beatMs);
    long previewed = beat;
    long missing = Shards.NONE;
    for (SiteId site : covered) {
      SitePosition position = positionOf(site);
      if (!position.heard() || position.slow() && some.contains(site) || leftOut.contains(site)) {
        without.add(site);
      } else {
        beat = Math.min(beat, position.closedBeat());
        previewed = Math.min(previewed, position.previewedBeat());
        missing |= position.recovering();
      }
    }
    return new EvaluationContext(
            nowMs,
            beatMs,
            lane,
            covered,
            allowances,
            positions,
            beat,
            previewed,
            new SiteSet(without),
            slow,
            missing)
        .forShard(shard);
  }

  /** Whether this is a try {@link #withoutSlow} sites. Such a try lists nothing as pending. */
  public boolean leavesOutSlow() {
    return slow.stream().anyMatch(unheard::contains);
  }

  /** The context in which just these sites are unheard. */
  public EvaluationContext without(Set<SiteId> sites) {
    return asOf(asOfBeat, sites);
  }

  /** Whether some heard site has a backlog for the rule. */
  public boolean lags(LaneRule rule) {
    return allowances.laggingBeat(rule, unheard) < Long.MAX_VALUE;
  }

  /**
   * Those of these ends that a rule answers for which has a backlog at some site, heard or not.
   * Null if there are none.
   */
  public @Nullable Span endsOfLaggingRules(Span ends) {
    Span all = null;
    for (LaneRule rule : lane.members()) {
      if (lagsAnywhere(rule) && !rule.isPreparing()) {
        Span own = ends.within(rule.fromMs(), rule.untilMs() - 1);
        all = own.isEmpty() ? all : own.hull(all);
      }
    }
    return all;
  }

  /** Whether the rule lags at some site, heard or not. */
  public boolean lagsAnywhere(LaneRule rule) {
    return allowances.lagsAnywhere(rule);
  }

  /** Whether some unheard site has yet to go through its events for the rule. */
  public boolean isUncheckedWhereUnheard(LaneRule rule) {
    if (allowances.opened(rule) < covered.size() || lagsAnywhere(rule)) {
      for (SiteId site : unheard) {
        if (allowances.isUnchecked(rule, site)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether the rule has the lane's watermark. */
  public boolean keepsUp(LaneRule rule) {
    return !isOpening(rule) && !lags(rule);
  }

  /** Whether some heard site has yet to open the rule. */
  public boolean isOpening(LaneRule rule) {
    int missing = covered.size() - allowances.opened(rule);
    for (Iterator<SiteId> each = unheard.iterator(); missing > 0 && each.hasNext(); ) {
      missing -= allowances.of(rule, each.next()) == null ? 1 : 0;
    }
    return missing > 0;
  }

  /**
   * The most that the sites' allowances give toward a hit, those that are not known yet included.
   */
  public double allowedPartOfHit(LaneRule rule) {
    return allowances.opened(rule) < covered.size()
        ? lane.allowances()
        : allowances.partOfHit(rule);
  }

  /**
   * Whether every heard site still had all events of the window with this end when it learned of
   * the rule. If not, only a certain hit has a known probability, and a gap stands for the others.
   */
  public boolean isWhole(LaneRule rule, long endMs) {
    for (Map.Entry<SiteId, Long> kept : allowances.keptFromMs(rule).entrySet()) {
      if (hears(kept.getKey()) && endMs - rule.withinMs() + 1 < kept.getValue()) {
        return false;
      }
    }
    return true;
  }

  /** The context of an earlier beat, at which these unheard sites were still heard. */
  public EvaluationContext before(List<SiteId> lost) {
    Set<SiteId> rest = new LinkedHashSet<>(unheard);
    lost.forEach(rest::remove);
    return asOf(
        lost.stream().mapToLong(site -> positionOf(site).closedBeat()).reduce(asOfBeat, Math::min),
        rest);
  }

  /** The same for a site whose events the log has, as far as they were saved by an instant. */
  public EvaluationContext recalling(SiteId site, long savedByMs) {
    Set<SiteId> rest = new LinkedHashSet<>(unheard);
    rest.remove(site);
    return asOf(Math.min(asOfBeat, Math.floorDiv(savedByMs, beatMs)), rest);
  }

  /** The context of the last beat before this instant, unless the watermark is earlier. */
  public EvaluationContext before(long timeMs) {
    return asOf(Math.min(asOfBeat, Math.floorDiv(timeMs - 1, beatMs)), unheard);
  }

  public SitePosition positionOf(SiteId site) {
    return positions.get(site.seat());
  }

  public boolean hears(SiteId site) {
    return unheard.isEmpty() || !unheard.contains(site);
  }

  /** Whether the key's shard lacks reports of the site that some owner may have read. */
  public boolean lacksReports(SiteId site, String key) {
    return lacksReports(site, Shards.of(key));
  }

  public boolean lacksReports(SiteId site, int shard) {
    SitePosition position = positionOf(site);
    return position.unfed() || position.owesScan(shard);
  }

  public boolean hasWatermark() {
    return asOfBeat != NOT_YET;
  }

  public long asOfMs() {
    return hasWatermark() ? asOfBeat * beatMs : Time.MIN_TIME;
  }

  /**
   * Windows that ended before this instant are no longer evaluated. It leaves a minute to spare.
   */
  public long horizonMs() {
    return lane.horizonMs(nowMs);
  }

  public List<String> unheardNames() {
    return unheard.stream().map(SiteId::name).toList();
  }

  /** The events of a window that a verdict counts. */
  public List<PushedEvent> counted(List<PushedEvent> window) {
    return PagedList.filter(window, event -> event.savedBeat() <= asOfBeat && hears(event.site()));
  }

  /** It is {@code complete} if the counted events are all that the heard sites have. */
  public Command.Alert alert(
      boolean revision,
      LaneRule member,
      String key,
      long endMs,
      double probability,
      List<PushedEvent> counted,
      boolean complete,
      WorkBudget work) {
    Evidence.Shown shown =
        Evidence.select(
            member,
            PagedList.map(
                PagedList.filter(counted, PushedEvent::isExhibit),
                event -> new Command.Exhibit(event.seq(), event.event())),
            work);
    Rule rule = member.rule();
    return new Command.Alert(
        revision,
        rule.name(),
        member.version(),
        rule.stream().name(),
        key,
        endMs,
        probability,
        asOfMs(),
        nowMs,
        unheardNames(),
        shown.exhibits(),
        Command.Alert.ANY_SEATS,
        member
            .summarizer()
            .of(PushedEvent.events(counted), complete, shown.steps(), work)
            .countingFrom(LaneSpec.shown(lane.spec().countsFromMs())));
  }

  private EvaluationContext asOf(long beat, Set<SiteId> without) {
    return new EvaluationContext(
        nowMs, beatMs, lane, covered, allowances, positions, beat, beat, without, slow, recovering);
  }
}

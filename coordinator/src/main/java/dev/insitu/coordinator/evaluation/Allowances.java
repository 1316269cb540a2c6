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
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The allowances and watermarks that the sites have announced in one lane. Immutable. */
public final class Allowances {
  /** One rule's allowances. What evaluations ask of them is worked out when the first does. */
  private static final class Levels {
    static final int MOST_SETS = 16;

    record Announced(SiteId site, Steps allowance, long number) {}

    final BySeat<Announced> bySite;
    final long announcements;

    /** The most that all of them give toward a hit. */
    final double partOfHit;

    /** The sites whose allowance is above nothing at some time; often there are none. */
    final Supplier<List<SiteId>> allowing = once(() -> inOrder().map(Announced::site).toList());

    /** How many of those have each allowance. */
    final Supplier<Map<Steps, Integer>> crowds = once(this::countCrowds);

    /** The same among the sets of sites that were lately asked about. */
    final Map<Set<SiteId>, Map<Steps, Integer>> among = new ConcurrentHashMap<>(0);

    Levels(BySeat<Announced> bySite, long announcements, double partOfHit) {
      this.announcements = announcements;
      this.bySite = bySite;
      this.partOfHit = partOfHit;
    }

    private Stream<Announced> inOrder() {
      List<Announced> all = new ArrayList<>();
      bySite.forEach((site, announced) -> all.add(announced));
      return all.stream()
          .filter(it -> !it.allowance().equals(Steps.NONE))
          .sorted(Comparator.comparingLong(Announced::number));
    }

    private Map<Steps, Integer> countCrowds() {
      Map<Steps, Integer> counts = new LinkedHashMap<>();
      inOrder().forEach(it -> counts.merge(it.allowance(), 1, Integer::sum));
      return counts;
    }
  }

  /** One rule's watermarks that say more than {@link RuleWatermark#CURRENT}. */
  private static final class Watermarks {
    record Lag(SiteId site, long beat) {}

    final BySeat<RuleWatermark> bySite;
    final int lagging;
    final long pushRate;

    /** The least beat comes first. */
    final Supplier<List<Lag>> lags = once(this::sortLags);

    Watermarks(BySeat<RuleWatermark> bySite, int lagging, long pushRate) {
      this.pushRate = pushRate;
      this.bySite = bySite;
      this.lagging = lagging;
    }

    private List<Lag> sortLags() {
      List<Lag> all = new ArrayList<>();
      bySite.forEach((site, watermark) -> all.add(new Lag(site, watermark.beat())));
      all.sort(Comparator.comparingLong(Lag::beat));
      return all;
    }
  }

  private record OfRule(
      Levels levels, Watermarks watermarks, Map<SiteId, Long> keptFromMs, boolean isHeld) {}

  private final Roster roster;
  private final OfRule none;
  private final Int2ObjectOpenHashMap<OfRule> byRule;

  /** By the id of the rule. No set is empty. */
  private final Int2ObjectOpenHashMap<BySeat<Boolean>> leftOut;

  public Allowances(SiteIds sites, Roster roster) {
    this(
        roster,
        new OfRule(
            new Levels(new BySeat<>(sites.seats()), 0, 0),
            new Watermarks(new BySeat<>(sites.seats()), 0, 0),
            Map.of(),
            false),
        new Int2ObjectOpenHashMap<>(0),
        new Int2ObjectOpenHashMap<>(0));
  }

  private Allowances(
      Roster roster,
      OfRule none,
      Int2ObjectOpenHashMap<OfRule> byRule,
      Int2ObjectOpenHashMap<BySeat<Boolean>> leftOut) {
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
    Levels.Announced last = of(rule).levels().bySite.get(site);
    return last == null ? null : last.allowance();
  }

  public Allowances with(Lane lane, LaneRule rule, SiteId site, Steps allowance) {
    OfRule before = of(rule);
    Steps old = of(rule, site);
    double part =
        before.levels().partOfHit
            + partOfHit(rule, allowance)
            - (old == null ? 0 : partOfHit(rule, old));
    long number = before.levels().announcements + 1;
    Levels.Announced announced = new Levels.Announced(site, allowance, number);
    Levels levels = new Levels(before.levels().bySite.with(site, announced), number, part);
    return with(
        lane, rule, new OfRule(levels, before.watermarks(), before.keptFromMs(), before.isHeld()));
  }

  public RuleWatermark watermarkOf(LaneRule rule, SiteId site) {
    return Objects.requireNonNullElse(
        of(rule).watermarks().bySite.get(site), RuleWatermark.CURRENT);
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
    Watermarks watermarks =
        new Watermarks(
            before
                .watermarks()
                .bySite
                .with(site, watermark.equals(RuleWatermark.CURRENT) ? null : watermark),
            before.watermarks().lagging
                + (watermark.lags() ? 1 : 0)
                - (watermarkOf(rule, site).lags() ? 1 : 0),
            before.watermarks().pushRate
                + watermark.pushRate()
                - watermarkOf(rule, site).pushRate());
    return with(
        lane, rule, new OfRule(before.levels(), watermarks, before.keptFromMs(), before.isHeld()));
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
        lane, rule, new OfRule(before.levels(), before.watermarks(), kept, before.isHeld()));
  }

  /** Whether this owner is overloaded, and leaves the rule's backlog alone for now. */
  public boolean isHeld(int rule) {
    return byRule.getOrDefault(rule, none).isHeld();
  }

  public Allowances withHeld(Lane lane, LaneRule rule, boolean isHeld) {
    OfRule before = of(rule);
    return with(
        lane, rule, new OfRule(before.levels(), before.watermarks(), before.keptFromMs(), isHeld));
  }

  /** The sites whose backlog for the rule holds up only the matches that need them. */
  public Set<SiteId> leftOut(LaneRule rule) {
    BySeat<Boolean> sites = leftOut.get(rule.id());
    return sites == null ? Set.of() : sites.sites();
  }

  /** It may be false if a site has been left out and taken back between the two. */
  @SuppressWarnings("ReferenceEquality")
  public boolean leavesOutSameSites(Allowances other) {
    return leftOut == other.leftOut || leftOut.isEmpty() && other.leftOut.isEmpty();
  }

  public Allowances withLeftOut(Lane lane, LaneRule rule, SiteId site, boolean out) {
    if (leftOut(rule).contains(site) == out) {
      return this;
    }
    BySeat<Boolean> before = leftOut.get(rule.id());
    BySeat<Boolean> sites =
        (before != null ? before : none.levels().bySite.<Boolean>emptied())
            .with(site, out ? true : null);
    Int2ObjectOpenHashMap<BySeat<Boolean>> changed = leftOut.clone();
    changed.put(rule.id(), sites);
    if (before == null || sites.size() == 0) {
      changed.keySet().removeIf((int id) -> lane.member(id) == null);
    }
    if (sites.size() == 0) {
      changed.remove(rule.id());
    }
    return new Allowances(roster, none, byRule, changed);
  }

  /** The least beat that the rule has reached where it lags, or {@link Long#MAX_VALUE}. */
  public long laggingBeat(LaneRule rule, Set<SiteId> without) {
    if (lagsAnywhere(rule)) {
      for (Watermarks.Lag lag : of(rule).watermarks().lags.get()) {
        if (!without.contains(lag.site())) {
          return lag.beat();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  /** How many events a second the rule needs of all but these sites. */
  public long pushRate(LaneRule rule, Set<SiteId> without) {
    long rate = of(rule).watermarks().pushRate;
    for (SiteId site : rate == 0 ? Set.<SiteId>of() : without) {
      rate -= watermarkOf(rule, site).pushRate();
    }
    return rate;
  }

  /** Whether the rule lags at some site. */
  public boolean lagsAnywhere(LaneRule rule) {
    return of(rule).watermarks().lagging > 0;
  }

  private Allowances with(Lane lane, LaneRule rule, OfRule later) {
    Int2ObjectOpenHashMap<OfRule> changed = byRule.clone();
    if (changed.put(rule.id(), later) == null || changed.size() > lane.members().size()) {
      changed.keySet().removeIf((int id) -> id != rule.id() && lane.member(id) == null);
    }
    return new Allowances(roster, none, changed, leftOut);
  }

  /** The most that a site may have, whose allowance is not known. */
  Steps boundOf(Lane lane, LaneRule rule, SiteId site) {
    return Steps.NONE.raise(
        Time.MIN_TIME, Time.MAX_TIME, lane.allowance(rule, roster, site.name()));
  }

  public List<SiteId> allowing(LaneRule rule) {
    return of(rule).levels().allowing.get();
  }

  /** How many sites have each allowance that is above nothing at some time. */
  public Map<Steps, Integer> crowds(LaneRule rule) {
    return of(rule).levels().crowds.get();
  }

  /** The same among some sites. Every evaluation asks it of the unheard ones. */
  Map<Steps, Integer> crowdsAmong(LaneRule rule, Set<SiteId> sites) {
    Levels levels = of(rule).levels();
    if (sites.isEmpty() || crowds(rule).isEmpty()) {
      return Map.of();
    } else if (levels.among.size() > Levels.MOST_SETS) {
      levels.among.clear();
    }
    return levels.among.computeIfAbsent(
        sites,
        unused -> {
          Map<Steps, Integer> counts = new LinkedHashMap<>();
          for (SiteId site : sites) {
            Steps allowance = of(rule, site);
            if (allowance != null && !allowance.equals(Steps.NONE)) {
              counts.merge(allowance, 1, Integer::sum);
            }
          }
          return counts;
        });
  }

  /** How many sites have announced an allowance for the rule. */
  public int opened(LaneRule rule) {
    return of(rule).levels().bySite.size();
  }

  double partOfHit(LaneRule rule) {
    return of(rule).levels().partOfHit;
  }

  private OfRule of(LaneRule rule) {
    return byRule.getOrDefault(rule.id(), none);
  }

  /** Threads that ask at the same time may each work it out. */
  private static <T> Supplier<T> once(Supplier<T> work) {
    AtomicReference<T> kept = new AtomicReference<>();
    return () -> {
      T known = kept.get();
      if (known == null) {
        known = work.get();
        kept.set(known);
      }
      return known;
    };
  }

  private static double partOfHit(LaneRule rule, Steps allowance) {
    return rule.partOfHit(allowance.highest(Time.MIN_TIME, Time.MAX_TIME));
  }
}

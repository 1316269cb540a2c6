package dev.insitu.protocol.catalog;

import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Judge;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Shadow;
import dev.insitu.rules.Unseen;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.filters.StepComparison;
import dev.insitu.rules.probability.numbers.Moments;
import dev.insitu.rules.probability.patterns.PatternEvidence;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LaneSpec.Member}, compiled. It gives the scale on which all sites weigh events for this
 * rule: a site's events <em>weigh</em> the most that they do under any of its filters, each taken
 * at its share. A ceiling therefore bounds every one of the rule's totals.
 */
public final class LaneRule {
  /**
   * The filters that are not in use still count with this much of their weight. It costs almost
   * nothing, and lets a low ceiling rule out a pattern whose pushed step is already there.
   */
  private static final double SIDE_SHARE = 1.0 / 32;

  /** An event that weighs more than this is a large part of a hit. */
  public static final double HEAVY = 1.0 / 16;

  /** Keeps a site's presence under the standard claim, whatever the rounding. */
  private static final double JUST_UNDER = 1 - 1e-6;

  /** What an event outside its site's ranges weighs: more than any shared claim holds. */
  private static final double OUTLIER = 2.0 / 7;

  private final LaneSpec.Member spec;
  private final Rule rule;
  private final long triedSinceMs;
  private final long reachMs;
  private final Evaluator evaluator;
  private final CompiledRule compiled;
  private final List<Filter> filters;
  private final List<Filter> candidates;
  private final int inUse;
  private final double[] shares;
  private final Projection columns;
  private final boolean certain;
  private final boolean isShadow;
  private final Relevance relevance;

  // Of the filter in use. Weighing asks for them at each site of each key.
  private final double lightest;
  private final double heaviestPart;
  private final double mostAtOneSite;

  private final boolean tellsSitesApart;

  public LaneRule(LaneSpec.Member spec, Rule rule) {
    this(spec, rule, new CompiledRule(rule), spec.fromMs());
  }

  /** A member that only changes a filter, or {@link Rule#retunes} a version, counts as no newer. */
  LaneRule(LaneSpec.Member spec, Rule rule, CompiledRule compiled, long triedSinceMs) {
    this.triedSinceMs = triedSinceMs;
    this.spec = spec;
    this.rule = rule;
    this.isShadow = Shadow.isShadow(rule.name());
    this.reachMs = rule.reachMs();
    this.compiled = compiled;
    this.evaluator = compiled.evaluator;
    FilterChoice choice = FilterChoice.of(spec.filter());
    this.candidates =
        choice.inUse() < compiled.filters.size() ? compiled.filters : compiled.allFilters;
    this.filters =
        Stream.concat(
                IntStream.range(0, candidates.size())
                    .filter(choice::counts)
                    .mapToObj(candidates::get),
                spec.ranges().isEmpty()
                    ? Stream.empty()
                    : Stream.of(StepComparison.outliers(spec.ranges(), OUTLIER / SIDE_SHARE)))
            .toList();
    this.inUse = filters.indexOf(candidates.get(choice.inUse()));
    this.certain = Filter.isCertain(rule, evaluator);
    this.heaviestPart = inUse().heaviest();
    this.mostAtOneSite = inUse().mostAtOneSite();
    this.tellsSitesApart =
        comparison() != null
            || Stream.concat(compiled.allFilters.stream(), filters.stream())
                .anyMatch(filter -> filter.mostAtOneSite() < Double.POSITIVE_INFINITY);
    this.shares = new double[filters.size()];
    Arrays.fill(shares, SIDE_SHARE);
    // Where merely being at a site is what counts, the standard claim says just that.
    shares[inUse] =
        certain && countsSites()
            ? Math.min(1, JUST_UNDER * WeightLevel.weight(Lane.STANDARD_CLAIM) / inUse().heaviest())
            : 1;
    this.lightest = inUse().lightest() * shares[inUse];
    this.columns = new Projection(rule.key().toSend(evaluator.columns()));
    this.relevance = Relevance.of(rule);
  }

  /** A rule that is evaluated outside any lane. */
  public static LaneRule alone(Rule rule) {
    return new LaneRule(LaneSpec.of(0, Plan.ADAPTIVE, List.of(rule)).members().get(0), rule);
  }

  public LaneSpec.Member spec() {
    return spec;
  }

  public int id() {
    return spec.id();
  }

  public Rule rule() {
    return rule;
  }

  CompiledRule compiled() {
    return compiled;
  }

  public int version() {
    return spec.version();
  }

  /** Whether it must raise no alert yet. See {@link LaneSpec.Member}. */
  public boolean isPreparing() {
    return spec.preparing();
  }

  /** The first window end that it answers for. It rises when a preparing member is activated. */
  public long fromMs() {
    return spec.fromMs();
  }

  /** Whether sites had claimed keys in its lane before it came. Those claims count for it too. */
  public boolean joinsRunningLane() {
    return id() > 0 && fromMs() > Time.MIN_TIME;
  }

  /**
   * Whether it falls behind if it costs too much. Once a rule has run for an hour, a sudden cost is
   * laid on the source whose traffic has changed instead. A small edit does not begin that hour
   * anew. A shadow always gives way.
   */
  public boolean mayLag(long nowMs) {
    return triedSinceMs > nowMs - Time.PROBATION_MS || isShadow;
  }

  /** The first window end that it no longer answers for. */
  public long untilMs() {
    return spec.untilMs();
  }

  /** A window's events are less than this much older than its end. See {@link Rule#reachMs}. */
  public long withinMs() {
    return reachMs;
  }

  public Evaluator evaluator() {
    return evaluator;
  }

  /**
   * Call it with whatever has stopped some work on a key's events, and then go on as if that had
   * overrun its budget. Both teams and every successor would meet the same key, so a bug must not
   * end the node. A disk that fails is this node's own, and still does.
   */
  public void noteStop(RuntimeException cause) {
    if (cause instanceof UncheckedIOException) {
      throw cause;
    } else if (!(cause instanceof WorkBudget.Exceeded)) {
      compiled.failure.set(cause);
    }
  }

  /** The last such bug, unless it has been taken before. */
  public @Nullable RuntimeException takeFailure() {
    return compiled.failure.get() == null ? null : compiled.failure.getAndSet(null);
  }

  public Judge judge() {
    return compiled.judge();
  }

  public Relevance relevance() {
    return relevance;
  }

  /** Null unless the rule is a pattern. */
  public @Nullable PatternEvidence patternEvidence() {
    return compiled.patternEvidence;
  }

  public Summarizer summarizer() {
    return compiled.summarizer();
  }

  /** The filters that a {@link FilterChoice} picks from. */
  public List<Filter> candidates() {
    return candidates;
  }

  /** Whether the rule has a {@linkplain Filter#finer finer} filter that is no candidate. */
  public boolean hasUntriedFinerFilter() {
    return candidates.size() < compiled.allFilters.size() && rule.body() instanceof Rule.Judged;
  }

  /** The position among the {@link #filters} of the one in use. */
  public int filterInUse() {
    return inUse;
  }

  /** The filters that events are weighed by. */
  public List<Filter> filters() {
    return filters;
  }

  /** True only if every ceiling that holds for the other member would hold for this one too. */
  public boolean fitsCeilingsOf(LaneRule other) {
    return rule.key().equals(other.rule.key())
        && tests().equals(other.tests())
        && other.columns.covers(columns)
        && reachMs <= other.reachMs
        && fromMs() >= other.fromMs()
        && spec.ranges().equals(other.spec.ranges())
        && IntStream.range(0, shares.length)
            .allMatch(
                own ->
                    IntStream.range(0, other.shares.length)
                        .anyMatch(
                            its ->
                                shares[own] <= other.shares[its]
                                    && filters.get(own).weighsAtMost(other.filters.get(its))));
  }

  /** They decide which events are relevant. A digest of them could collide. */
  private Set<Predicate> tests() {
    return Relevance.predicatesOf(rule.body()).collect(Collectors.toSet());
  }

  /** The most that testing and weighing this event takes of a {@link WorkBudget}. */
  public long units(Event event) {
    return compiled.cost().units(event);
  }

  /** What a pushed event must carry to be known to this rule. */
  public Projection columns() {
    return columns;
  }

  /** Whether it reads no uncertain column. */
  public boolean isCertain() {
    return certain;
  }

  /**
   * Whether events tell hardly more than their weight does. That is so if nothing is uncertain, and
   * for a count of many, which stays close to its mean. A claim is then as good as any push.
   */
  public boolean isTight() {
    return certain || heaviest() <= WeightLevel.weight(Lane.STANDARD_CLAIM);
  }

  /** Whether the filter in use counts distinct sites. */
  public boolean countsSites() {
    return mostAtOneSite < Double.POSITIVE_INFINITY;
  }

  /** Whether it can matter to {@link #mayHit} at which site an unseen event is. */
  public boolean tellsSitesApart() {
    return tellsSitesApart;
  }

  /**
   * Whether it is here to stay, and totals all events. Without an allowance it has every key
   * claimed.
   */
  public boolean readsEveryEvent() {
    return rule.body() instanceof Rule.Having having
        && having.where() instanceof Predicate.Always
        && untilMs() == Time.MAX_TIME;
  }

  /** Whether the event counts in some window that this member may alert on or revise. */
  public boolean isRelevant(Event event) {
    return reads(event.time()) && evaluator.isRelevant(event);
  }

  /**
   * False only if the columns that an event has come with show that it fails the rule's tests. It
   * must have a key, and the known columns include those of the key.
   */
  public boolean mayPassTests(Event event, Projection known, WorkBudget work) {
    if (!known.covers(columns)) {
      return compiled.partialTest().mayPass(event, known.columns(), work);
    }
    work.charge(units(event));
    return evaluator.isRelevant(event);
  }

  /**
   * Whether this instant lies in such a window. While it was in force, the member may have alerted
   * on one that was dated ahead of its end. That counts only the events saved before the end, so
   * sites need keep no ceiling for the others.
   */
  public boolean reads(long timeMs) {
    return timeMs >= readsFromMs() && timeMs < readsUntilMs();
  }

  public long readsFromMs() {
    return fromMs() - withinMs() + 1;
  }

  public long readsUntilMs() {
    return untilMs() + 2 * Time.EARLIEST_MS;
  }

  /** What the weights of the filter at this position are multiplied by. */
  public double share(int filter) {
    return shares[filter];
  }

  /** The weight of a relevant event under the filter at this position. */
  public double weight(int filter, Event event) {
    return filters.get(filter).weight(event) * shares[filter];
  }

  /** The weight of a relevant event by itself. */
  public double weight(Event event) {
    double weight = 0;
    for (int filter = 0; filter < shares.length; filter++) {
      weight = Math.max(weight, weight(filter, event));
    }
    return weight;
  }

  /**
   * Whether a relevant event is a large part of a hit, which no other event of its site could stand
   * for.
   */
  public boolean isHeavy(Event event) {
    return !countsSites() && weight(event) > HEAVY;
  }

  /**
   * Whether coordinators have lately had to limit the key. Its heavy events are then pushed even if
   * they fit: one that turned up in the answer to a pull would take a second round, for all events.
   */
  public boolean isNearHit(Terms terms) {
    return !terms.own().isEmpty()
        && !isTight()
        && terms.of(id()).limit().size() > 1
        && terms.of(id()).claimed().highest(Time.MIN_TIME, Time.MAX_TIME) < WeightLevel.UNLIMITED;
  }

  /** A level that holds a few events, and leaves room for several sites side by side. */
  public int roomForAFew() {
    return Math.min(Lane.STANDARD_CLAIM, WeightLevel.atMost(8 * heaviest()));
  }

  /** The most that one event can weigh. */
  public double heaviest() {
    return heaviestPart * shares[inUse];
  }

  /**
   * A ceiling under this weight holds no event that the filter in use counts, but may hold others,
   * such as a pattern's other steps. It is 0 unless that filter is a certain count.
   */
  public double lightest() {
    return lightest;
  }

  /** The most that a site's events under this ceiling give toward a hit, which needs 1. */
  public double partOfHit(int level) {
    double weight = WeightLevel.weight(level);
    return weight < JUST_UNDER * lightest() ? 0 : Math.min(weight / shares[inUse], mostAtOneSite);
  }

  /** The most that so many events give toward a hit, whatever they are. */
  public double partOfEvents(int events) {
    return events * heaviestPart;
  }

  /** The most that all events of so many sites do. It is infinite unless sites are counted. */
  public double partOfSites(int sites) {
    return sites == 0 ? 0 : sites * mostAtOneSite;
  }

  /**
   * The most steps of a pattern that a site's events under this ceiling are expected to satisfy.
   * Each step has a filter that counts it, unless that is left out.
   */
  public double stepsUnder(int level) {
    double steps =
        level == WeightLevel.NONE || filters.containsAll(candidates) ? 0 : Double.POSITIVE_INFINITY;
    for (int filter = 0; filter < shares.length; filter++) {
      double own =
          WeightLevel.weight(level) / shares[filter] / filters.get(filter).heaviest() / JUST_UNDER;
      steps += certain ? Math.floor(own) : own;
    }
    return steps;
  }

  /** The most that a relevant event gives toward a hit, which needs 1. */
  public double partOfHit(Event event) {
    return inUse().weight(event);
  }

  /** See {@link Filter#headroom}. Its unseen weight is what unseen events give toward a hit. */
  public Filter.Headroom headroom(List<Event> known, WorkBudget work) {
    return inUse().headroom(known, work);
  }

  /** See {@link Filter#moments}. */
  public Moments moments(Event event, WorkBudget work) {
    return inUse().moments(event, work);
  }

  /** How much of a {@link #headroom} a relevant event uses up. */
  public double chance(Event event) {
    return inUse().chance(event);
  }

  /** False only if the known events, and unseen ones under these ceilings, can't make a hit. */
  public boolean mayHit(List<Event> known, List<Unseen> unseen, WorkBudget work) {
    int tried = unseen.isEmpty() ? 1 : filters.size();
    for (int i = 0; i < tried; i++) {
      int filter = (inUse + i) % filters.size();
      List<Unseen> scaled = shares[filter] == 1 ? unseen : scaled(unseen, shares[filter]);
      if (!filters.get(filter).mayHit(known, scaled, work)) {
        return false;
      }
    }
    return true;
  }

  /** The same test for events with these moments, and unseen ones that give so much of a hit. */
  public boolean mayHit(Moments known, double unseenPart) {
    return inUse().mayHit(known, unseenPart);
  }

  /** Null unless its filter in use is across sites, for a pattern of two steps. */
  public @Nullable StepComparison comparison() {
    return candidates.size() > compiled.filters.size() ? compiled.comparison : null;
  }

  /** Whether a site's survey speaks only of filters and columns that the rule has. */
  public boolean fits(Statement.Survey survey) {
    StepComparison comparison = comparison();
    return survey.levels().size() <= candidates.size()
        && (comparison == null ? survey.ranges().isEmpty() : comparison.compares(survey.ranges()));
  }

  /** What the unsent events of a site are like in a span, in which it has this ceiling. */
  public StepComparison.Box unseenAt(String site, long firstMs, long lastMs, int level) {
    return new StepComparison.Box(
        site,
        firstMs,
        lastMs,
        WeightLevel.weight(level) < OUTLIER
            ? spec.ranges().getOrDefault(site, List.of())
            : List.of());
  }

  private static List<Unseen> scaled(List<Unseen> unseen, double share) {
    List<Unseen> scaled = new ArrayList<>(unseen.size());
    unseen.forEach(it -> scaled.add(new Unseen(it.site(), it.weight() / share, it.sites())));
    return scaled;
  }

  private Filter inUse() {
    return filters.get(inUse);
  }
}

package dev.insitu.rules.probability.totals;

import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Coins;
import dev.insitu.rules.probability.numbers.Moments;
import dev.insitu.rules.probability.numbers.PagedGroups;
import dev.insitu.rules.probability.predicates.Odds;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The number of events that satisfy a predicate, or of groups with such an event. Groups share no
 * events, so either way it is the number of heads among independent coins.
 */
public final class Count implements Measure {

  public static final Predicate.Operand SITE = new Predicate.ColumnRef(Predicate.SITE);

  private final String name;
  private final Subject subject;
  private final Odds odds;
  private final Totals total;

  /** What a COUNT(DISTINCT) counts by; null for other counts. */
  private final Predicate.@Nullable Operand counted;

  private final boolean countsSites;

  private Count(
      String name, Subject subject, Odds odds, Totals total, Predicate.@Nullable Operand counted) {
    this.name = name;
    this.subject = subject;
    this.odds = odds;
    this.total = total;
    this.counted = counted;
    this.countsSites = SITE.equals(counted);
  }

  static Count of(Rule rule, Predicate where, Demand demand) {
    Odds odds = new Odds(rule, where, List.of(demand.value()));
    Totals total = Totals.of(rule, where, odds, List.of(demand));
    if (demand.aggregate() == Aggregate.COUNT) {
      return new Count("COUNT(*)", events(rule, where), odds, total, null);
    }
    String name = Expressions.text(demand.value(), rule.stream());
    Subject subject = Subject.of(rule, where, Aggregate.COUNT_DISTINCT, demand.value());
    return new Count("COUNT(DISTINCT " + name + ")", subject, odds, total, demand.value());
  }

  /** Steps with the same predicate need as many different times at which it holds. */
  static Count of(Rule rule, List<Rule.Step> alike) {
    Rule.Step step = alike.get(0);
    String name = "the count of step " + step.name();
    Odds odds = new Odds(rule, step.predicate());
    Demand times = new Demand(Aggregate.COUNT_DISTINCT, Predicate.TIME, alike.size());
    Totals total =
        new Totals(new Subject(rule, step.predicate(), List.of(times)), odds, PagedGroups.BY_TIME);
    return new Count(name, events(rule, step.predicate()), odds, total, null);
  }

  /** Under it each event weighs by its own chance, as it does for a step. */
  private static Subject events(Rule rule, Predicate where) {
    return Subject.of(rule, where, Aggregate.COUNT, SITE);
  }

  public boolean countsSites() {
    return countsSites;
  }

  /** Whether it is a COUNT(DISTINCT). */
  public boolean countsValues() {
    return counted != null;
  }

  /** The value that a COUNT(DISTINCT) counts the event by; null for other counts. */
  public @Nullable Object valueOf(Event event) {
    return counted == null
        ? null
        : countsSites ? event.site() : Expressions.evaluate(counted, event);
  }

  @Override
  public int need() {
    return total.needs()[0];
  }

  @Override
  public double expected(Event event) {
    return odds.chance(event);
  }

  @Override
  public void expected(EventBlock block, long rows, double[] amounts) {
    odds.chances(block, rows, amounts);
  }

  @Override
  public Tally tally(List<Event> events, WorkBudget work) {
    return Tally.of(total, events, work);
  }

  /**
   * The probability that enough groups count, among these events and some others.
   *
   * @param others for some groups, the probability that another event makes it count
   */
  public double reaches(List<Event> events, Map<?, Double> others, WorkBudget work) {
    EventSeries window = EventSeries.of(events);
    GroupChances groups =
        window
            .remembered(
                this,
                () -> total.over(window, GroupChances.KIND, work).copy(work),
                GroupChances::cells)
            .copy(work);
    others.forEach(groups::add);
    Coins.Heads heads = Coins.toss(groups.chances(), work);
    double reached = 0;
    for (int i = Math.max(0, need() - heads.low()); i < heads.mass().length; i++) {
      reached += heads.mass()[i];
    }
    return reached;
  }

  @Override
  public RoughTally roughTally(List<Event> events, WorkBudget work) {
    return new RoughTally(total, events, work);
  }

  @Override
  public Moments roughMoments(Event event, WorkBudget work) {
    return RoughTally.momentsOf(total, event, work);
  }

  @Override
  public double chance(Event event) {
    return odds.chance(event);
  }

  @Override
  public Subject subject() {
    return subject;
  }

  @Override
  public String name() {
    return name;
  }
}

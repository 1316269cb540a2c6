package dev.insitu.rules;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A parsed and checked rule.
 *
 * @param sites the sites that it covers; empty for all
 * @param threshold 1 if the rule gives none
 * @param quietMs the least distance between two alerts of a key; 1 without a QUIET clause
 * @param waitsForAllSites whether it has WAIT FOR ALL SITES or SETTLE, so that no alert leaves out
 *     a site that is cut off. That is off by default because one such site then holds back all of
 *     the rule's alerts. Turn it on where a later revision would come too late to be of use. The
 *     gain was not measured. See journal/review-of-the-cores.md and
 *     journal/held-windows-are-pulled.md for how held matches are listed.
 * @param text the CREATE RULE statement, which parses to an equal rule
 * @param totals the aggregates of its HAVING, as alerts show them
 * @param fromNow whether it counts only the events that were saved since it was put
 */
public record Rule(
    String name,
    Schema stream,
    List<String> sites,
    PartitionKey key,
    long withinMs,
    Body body,
    double threshold,
    long quietMs,
    boolean waitsForAllSites,
    String text,
    List<Total> totals,
    boolean fromNow,
    Optional<Severity> severity,
    Optional<Action> action) {

  /** A rule that is only evaluated, and never shown. */
  public Rule(
      String name,
      Schema stream,
      List<String> sites,
      PartitionKey key,
      long withinMs,
      Body body,
      double threshold,
      long quietMs,
      boolean waitsForAllSites,
      String text) {
    this(
        name,
        stream,
        sites,
        key,
        withinMs,
        body,
        threshold,
        quietMs,
        waitsForAllSites,
        text,
        List.of(),
        false,
        Optional.empty(),
        Optional.empty());
  }

  /** A window is a hit if its probability falls short of the threshold by no more than this. */
  public static final double TOLERANCE = 1e-12;

  public static final Duration LONGEST_QUIET = Duration.ofDays(365);

  /** A rule that {@link #retunes} another keeps at least this share of each of its demands. */
  private static final double RETUNED = 0.75;

  public sealed interface Body {}

  /** Holds if the events that satisfy {@code where} meet every demand. */
  public record Having(Predicate where, List<Demand> demands) implements Body {}

  /** Holds if some events satisfy the steps at strictly rising times. */
  public record Pattern(List<Step> steps) implements Body {}

  public record Step(String name, Predicate predicate) {}

  /**
   * Holds if the events that satisfy {@code where} reach the goal. It is the general form of {@link
   * Having}, for what doesn't fit one table of totals.
   */
  public record Compound(Predicate where, Goal goal) implements Body {}

  /** Lower bounds, joined by AND and OR. */
  public sealed interface Goal {
    default Stream<Bound> bounds() {
      return this instanceof Junction junction
          ? junction.parts().stream().flatMap(Goal::bounds)
          : Stream.of((Bound) this);
    }
  }

  public record Junction(boolean needsAll, List<Goal> parts) implements Goal {}

  /**
   * A demand on the events that also satisfy {@code filter}. MAX(x) &gt; 5 is the demand for one
   * event with x &gt; 5.
   *
   * @param text the comparison as it was written
   * @param finer for a sum of fractions that are rounded up, the same demand in smaller units
   */
  public record Bound(Predicate filter, Demand demand, String text, Optional<Demand> finer)
      implements Goal {
    public Bound(Predicate filter, Demand demand, String text) {
      this(filter, demand, text, Optional.empty());
    }
  }

  /**
   * The general form of {@link Pattern}. The stages follow each other, and the steps of one stage
   * come in any order. Every step has an instant of its own. If there are links, each stage has one
   * step.
   */
  public record Sequence(List<List<Step>> stages, List<Link> links) implements Body {
    public List<Step> steps() {
      return stages.stream().flatMap(List::stream).toList();
    }
  }

  /** A test of certain values between the events of two steps, which are given by position. */
  public record Link(int earlier, int step, Predicate test) {}

  /**
   * A body that a {@link Judge} decides: any with SETTLE, arithmetic on aggregates, and comparisons
   * of steps beside a PERMUTE.
   *
   * @param envelope holds in every world in which the body does, and no further event can undo it.
   *     It gives the filters.
   * @param settleMs how long a window waits for late events; empty without SETTLE
   * @param fuller the envelope with the sums of fractions that say next to nothing in whole units.
   *     It gives only {@linkplain Filter#finer finer} filters.
   */
  public record Judged(Body envelope, Exact exact, OptionalLong settleMs, Body fuller)
      implements Body {
    public Judged(Body envelope, Exact exact, OptionalLong settleMs) {
      this(envelope, exact, settleMs, envelope);
    }
  }

  /** An aggregate that must reach {@code atLeast}. COUNT ignores {@code value}. */
  public record Demand(Aggregate aggregate, Predicate.Operand value, long atLeast) {
    public Demand(Aggregate aggregate, int column, long atLeast) {
      this(
          aggregate,
          new Predicate.ColumnRef(aggregate == Aggregate.COUNT ? Predicate.SITE : column),
          atLeast);
    }
  }

  public enum Aggregate {
    COUNT,
    SUM,
    COUNT_DISTINCT
  }

  /**
   * Whether this is the other rule with no change but to its numbers or a further demand, and none
   * that makes a match much easier. It then costs about as much at most.
   */
  public boolean retunes(Rule other) {
    return name.equals(other.name)
        && key.equals(other.key)
        && sites.equals(other.sites)
        && withinMs * RETUNED <= other.withinMs
        && quietMs >= RETUNED * other.quietMs
        && threshold >= RETUNED * other.threshold
        && (body.equals(other.body)
            || body instanceof Having own && other.body instanceof Having was && retunes(own, was));
  }

  private static boolean retunes(Having own, Having was) {
    return own.where.equals(was.where)
        && was.demands.stream()
            .allMatch(
                old ->
                    own.demands.stream()
                        .anyMatch(
                            now ->
                                now.aggregate == old.aggregate
                                    && now.value.equals(old.value)
                                    && now.atLeast >= RETUNED * old.atLeast));
  }

  /** The same rule on its stream as it is now, unless that has done more than gain columns. */
  public Optional<Rule> onWider(List<Schema> streams) {
    return Join.rowsNamed(stream.name(), streams)
        .filter(wider -> stream.sources().stream().allMatch(old -> hasOnlyGrown(old, streams)))
        .map(
            wider ->
                new Rule(
                    name,
                    wider,
                    sites,
                    key,
                    withinMs,
                    body,
                    threshold,
                    quietMs,
                    waitsForAllSites,
                    text,
                    totals,
                    fromNow,
                    severity,
                    action));
  }

  private static boolean hasOnlyGrown(Schema old, List<Schema> streams) {
    List<Schema.Column> now = Schema.named(old.name(), streams).orElseThrow().columns();
    return now.size() >= old.columns().size()
        && now.subList(0, old.columns().size()).equals(old.columns());
  }

  Rule renamed(String otherName, String otherText) {
    return with(otherName, otherText, action);
  }

  Rule withoutAction(String otherText) {
    return with(name, otherText, Optional.empty());
  }

  private Rule with(String otherName, String otherText, Optional<Action> otherAction) {
    return new Rule(
        otherName,
        stream,
        sites,
        key,
        withinMs,
        body,
        threshold,
        quietMs,
        waitsForAllSites,
        otherText,
        totals,
        fromNow,
        severity,
        otherAction);
  }

  /** Whether it has SETTLE, so that each window is judged once, when it falls due. */
  public boolean settles() {
    return body instanceof Judged judged && judged.settleMs().isPresent();
  }

  /** It is 0 without SETTLE. */
  public long settleMs() {
    return body instanceof Judged judged ? judged.settleMs().orElse(0) : 0;
  }

  /** If so, an event starts each window, which holds that instant and not its end. */
  public boolean endsInAbsence() {
    return body instanceof Judged judged
        && judged.exact() instanceof Exact.Steps steps
        && steps.endsInAbsence();
  }

  /** From the event that makes a window to that window's end. */
  public long leadMs() {
    return endsInAbsence() ? withinMs : 0;
  }

  /** The first instant that the window with this end holds. */
  public long firstMs(long endMs) {
    return lastMs(endMs) - withinMs + 1;
  }

  /** The last instant that it holds. */
  public long lastMs(long endMs) {
    return endsInAbsence() ? endMs - 1 : endMs;
  }

  /** A window's events are less than this much older than its end. */
  public long reachMs() {
    return 1 - firstMs(0);
  }

  /** The rule that asks only for the envelope of a {@link Judged} body, or else this one. */
  public Rule envelope() {
    return body instanceof Judged judged
        ? new Rule(
            name,
            stream,
            sites,
            key,
            withinMs,
            judged.envelope(),
            threshold,
            quietMs,
            waitsForAllSites,
            text)
        : this;
  }

  /** The declared and hidden columns that the rule reads, those of its key included. */
  public BitSet columns() {
    BitSet read = key.columns();
    Consumer<Predicate.Operand> add = operand -> read.or(Expressions.columns(operand));
    List<Predicate> tests = new ArrayList<>();
    if (body instanceof Having having) {
      tests.add(having.where());
      having.demands().forEach(demand -> add.accept(demand.value()));
    } else if (body instanceof Compound compound) {
      tests.add(compound.where());
      for (Bound bound : compound.goal().bounds().toList()) {
        tests.add(bound.filter());
        add.accept(bound.demand().value());
      }
    } else if (body instanceof Pattern pattern) {
      pattern.steps().forEach(step -> tests.add(step.predicate()));
    } else if (body instanceof Sequence sequence) {
      sequence.steps().forEach(step -> tests.add(step.predicate()));
      sequence.links().forEach(link -> tests.add(link.test()));
    } else if (body instanceof Judged judged) {
      judged.exact().operands().forEach(add);
    }
    tests.forEach(test -> Expressions.forEachOperand(test, add));
    return read;
  }

  /** The names of the lists that it tests, and of the tables that it looks up. */
  public SortedSet<String> lists() {
    return stream.columns().stream().anyMatch(Schema.Column::isHidden)
        ? stream.listsOf(columns())
        : Collections.emptySortedSet();
  }

  /** Those that it tests, and the one that it adds to. */
  public SortedSet<String> namedLists() {
    SortedSet<String> named = new TreeSet<>(lists());
    action.ifPresent(it -> named.add(it.list()));
    return named;
  }

  /** The tables that it looks up, with only the columns that it reads. */
  public List<TableSchema> tables() {
    return TableSchema.merged(
        columns().stream()
            .mapToObj(position -> stream.columns().get(position).test())
            .filter(Objects::nonNull)
            .flatMap(ListTest::withInner)
            .map(ListTest::table)
            .filter(Objects::nonNull));
  }

  public boolean covers(String site) {
    return sites.isEmpty() || sites.contains(site);
  }

  /** An event whose key is missing is irrelevant to the rule. */
  public boolean hasKey(Event event) {
    return key.isPresent(event);
  }

  /** The key of a relevant event, as alerts name it. */
  public String keyOf(Event event) {
    return key.of(event);
  }

  /** The position of the column that is the whole key, or {@link PartitionKey#COMPUTED}. */
  public int keyColumn() {
    return key.column();
  }
}

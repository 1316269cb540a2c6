package dev.insitu.rules.judge;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Event;
import dev.insitu.rules.Exact;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Judge;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.TableSize;
import dev.insitu.rules.probability.numbers.CountTest;
import dev.insitu.rules.probability.numbers.Threshold;
import dev.insitu.rules.probability.predicates.Condition;
import dev.insitu.rules.probability.predicates.Ways;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Judges any test of totals. The certain ones slide from window to window, and so do the mean and
 * the variance of each uncertain count or sum. Those rule most windows out without a table.
 */
public final class TotalsJudge implements Judge {
  private static final long UNITS_A_TOTAL = 30;

  private static final long MARGIN_UNITS = 2_000;

  /** The test is tried on at most so many combinations of likely totals. */
  private static final int MOST_TRIED = 4_096;

  /** Far more than the rounding of a sliding mean and variance can change a bound by. */
  private static final double DRIFT = 1e-3;

  private final List<Aggregation> aggregations;
  private final List<Condition> filters;
  private final Predicate written;
  private final Condition test;
  private final long testUnits;
  private final Ways ways;
  private final Judge envelope;
  private final Threshold threshold;

  /** The positions of the uncertain aggregations. */
  private final int[] uncertain;

  /** If so, it needs no table. */
  private final boolean isOneCount;

  public TotalsJudge(Rule rule, Exact.Totals body) {
    aggregations = body.aggregations();
    List<Predicate> tests = aggregations.stream().map(Aggregation::filter).toList();
    filters = tests.stream().map(it -> Condition.of(it, true)).toList();
    written = body.test();
    test = Condition.of(written, true);
    testUnits = Expressions.operands(body.test()).mapToLong(it -> 10 + Expressions.units(it)).sum();
    ways =
        new Ways(rule, body.where(), aggregations.stream().map(Aggregation::value).toList(), tests);
    envelope = Judge.of(rule.envelope());
    threshold = Threshold.of(rule);
    uncertain =
        IntStream.range(0, aggregations.size())
            .filter(i -> !aggregations.get(i).certain())
            .toArray();
    isOneCount =
        uncertain.length == 1 && aggregations.get(uncertain[0]).kind() == Aggregation.Kind.COUNT;
  }

  @Override
  public Judge.Series over(List<Event> events, WorkBudget work) {
    return new Slide(events, work);
  }

  /** Missing if the event does not count for that aggregation in this world. */
  private Value valueOf(int aggregation, Row world) {
    return filters.get(aggregation).holds(world)
        ? Expressions.evaluate(aggregations.get(aggregation).value(), world)
        : Value.ABSENT;
  }

  @Override
  public Judge.Running running() {
    return new Window(WorkBudget.of(0));
  }

  private class Window implements Judge.Running {
    final SlidingTotal[] sliding = new SlidingTotal[aggregations.size()];
    final Spread[] spreads = new Spread[uncertain.length];

    /** What the test reads. */
    final Value[] totals = new Value[aggregations.size()];

    /** For each total, the events before this position make no difference any more. */
    final int[] matterFrom = new int[aggregations.size()];

    int first;
    int next;

    WorkBudget work;

    Window(WorkBudget work) {
      this.work = work;
      Arrays.setAll(
          sliding,
          i ->
              SlidingTotal.of(
                  aggregations.get(i), Integer.MAX_VALUE, units -> this.work.charge(units)));
      Arrays.setAll(spreads, i -> new Spread());
    }

    @Override
    public void enter(Event event, WorkBudget budget) {
      work = budget;
      take(event, true);
    }

    @Override
    public void leave(Event event, WorkBudget budget) {
      work = budget;
      take(event, false);
    }

    @Override
    public boolean mayHit(WorkBudget budget) {
      work = budget;
      Arrays.setAll(totals, i -> sliding[i].total());
      return uncertain.length == 0 ? holds() : holdsWhereLikely() && (!isOneCount || countMayHit());
    }

    @Override
    public int held() {
      return Arrays.stream(sliding).mapToInt(SlidingTotal::held).sum();
    }

    void take(Event event, boolean enters) {
      int position = enters ? next++ : first++;
      work.charge(UNITS_A_TOTAL * sliding.length + ways.units(event));
      List<TotalsTable.Way> own = uncertain.length == 0 ? List.of() : waysOf(event);
      for (int i = 0; i < uncertain.length; i++) {
        if (aggregations.get(uncertain[i]).isAdditive()) {
          spreads[i].change(own, i, enters ? 1 : -1);
        }
      }
      for (int i = 0; i < sliding.length; i++) {
        Value value =
            aggregations.get(i).certain() && position >= matterFrom[i]
                ? valueOf(i, event)
                : Value.ABSENT;
        if (value instanceof Value.Absent) {
          continue;
        } else if (enters) {
          sliding[i].add(position, value);
        } else {
          sliding[i].remove(position, value);
        }
      }
    }

    /** They cover all worlds, also those in which the event fails the WHERE. */
    List<TotalsTable.Way> waysOf(Event event) {
      List<TotalsTable.Way> own = new ArrayList<>(2);
      double passes =
          ways.forEach(
              event,
              work,
              (world, chance) -> {
                Value[] values = new Value[uncertain.length];
                Arrays.setAll(values, i -> valueOf(uncertain[i], world));
                own.add(new TotalsTable.Way(chance, Arrays.asList(values)));
              });
      if (passes < 1) {
        own.add(
            new TotalsTable.Way(1 - passes, Collections.nCopies(uncertain.length, Value.ABSENT)));
      }
      return own;
    }

    boolean holds() {
      work.charge(testUnits);
      Row row = column -> totals[column];
      if (isRounded()) {
        work.charge(MARGIN_UNITS + testUnits);
        if (!new Margins(row, total -> sliding[total].bounds()).decide(written) && !makeExact()) {
          return true;
        }
      }
      return test.holds(row);
    }

    private boolean isRounded() {
      for (SlidingTotal total : sliding) {
        if (total.bounds() != null) {
          return true;
        }
      }
      return false;
    }

    /** Returns false if it can't, for want of the events. The window then may be a hit. */
    boolean makeExact() {
      return false;
    }

    /**
     * Each of k totals leaves its likely range with a chance under θ/k. So there is no hit if the
     * test fails wherever all stay in theirs.
     */
    private boolean holdsWhereLikely() {
      long[] lows = new long[uncertain.length];
      long[] highs = new long[uncertain.length];
      double combinations = 1;
      for (int i = 0; i < uncertain.length; i++) {
        Aggregation total = aggregations.get(uncertain[i]);
        if (total.isExtreme()) {
          return true;
        }
        double reach = spreads[i].reach(threshold.lenient() / uncertain.length);
        double low = total.isAdditive() ? Math.floor(spreads[i].mean() - reach) : 0;
        double high = total.isAdditive() ? Math.ceil(spreads[i].mean() + reach) : next - first;
        lows[i] = Math.max(total.low(), Math.min(total.high(), (long) low));
        highs[i] = Math.max(total.low(), Math.min(total.high(), (long) high));
        combinations *=
            Double.isFinite(reach) ? highs[i] - lows[i] + 1.0 : Double.POSITIVE_INFINITY;
      }
      return combinations > MOST_TRIED || holdsSomewhere(0, lows, highs);
    }

    private boolean holdsSomewhere(int settled, long[] lows, long[] highs) {
      if (settled == uncertain.length) {
        return holds();
      }
      for (long total = highs[settled]; total >= lows[settled]; total--) {
        totals[uncertain[settled]] = new Value.Int(total);
        if (holdsSomewhere(settled + 1, lows, highs)) {
          return true;
        }
      }
      return false;
    }

    /**
     * A count of many is nearly normal, which leaves only a few windows near the threshold open.
     */
    private boolean countMayHit() {
      Spread count = spreads[0];
      return count.variance() < 1
          || CountTest.atMost(count.mean(), count.variance(), next - first, this::holdsAt) + DRIFT
              >= threshold.lenient();
    }

    boolean holdsAt(long total) {
      totals[uncertain[0]] = new Value.Int(total);
      return holds();
    }
  }

  private final class Slide extends Window implements Judge.Series {
    private final List<Event> events;
    private final Judge.Series enveloping;
    // The window slides only as far as these positions, which bounds what its totals must remember.
    private int lastFirst;
    private int lastNext;

    /** The probability of the window in hand, or NaN until it is known. */
    private double exact = Double.NaN;

    Slide(List<Event> events, WorkBudget work) {
      super(work);
      this.events = events;
      enveloping = envelope.over(events, work);
    }

    @Override
    public double probability(int from, int until) {
      moveTo(from, until);
      if (Double.isNaN(exact)) {
        exact = isOneCount ? ofOneCount() : uncertain.length > 0 ? fromTable() : holds() ? 1 : 0;
      }
      return exact;
    }

    @Override
    public boolean isHit(int from, int until) {
      moveTo(from, until);
      return (uncertain.length == 0
              || (mayHit(work)
                  && (isOneCount || (enveloping.isHit(from, until) && wideSumMayHit()))))
          && probability(from, until) >= threshold.exact();
    }

    private void moveTo(int from, int until) {
      if (from < first || until < next || from >= next || from > lastFirst || until > lastNext) {
        int room = events instanceof PagedList<Event> paged ? paged.mostHeld() / 2 : events.size();
        lastFirst = from + Math.min(room, events.size() - from);
        lastNext = until + Math.min(room, events.size() - until);
        first = from;
        next = from;
        Arrays.setAll(sliding, i -> startTotal(i, until));
        Arrays.setAll(spreads, i -> new Spread());
        Arrays.setAll(matterFrom, i -> firstThatMatters(i, from, until));
      }
      exact = next < until || first < from ? Double.NaN : exact;
      while (next < until) {
        take(events.get(next), true);
      }
      while (first < from) {
        take(events.get(first), false);
      }
      Arrays.setAll(totals, i -> sliding[i].total());
    }

    /** The sums stay exact as they slide on, so a run of ties pays for this only once. */
    @Override
    boolean makeExact() {
      for (int i = 0; i < sliding.length; i++) {
        if (sliding[i].bounds() != null) {
          SlidingTotal exact = new SlidingTotal.Sum(work::charge, false);
          for (Event event : events.subList(first, next)) {
            work.charge(UNITS_A_TOTAL + ways.units(event));
            Value value = valueOf(i, event);
            if (!(value instanceof Value.Absent)) {
              exact.add(0, value);
            }
          }
          sliding[i] = exact;
          totals[i] = exact.total();
        }
      }
      return true;
    }

    private SlidingTotal startTotal(int aggregation, int until) {
      Aggregation total = aggregations.get(aggregation);
      if (total.certain()
          && total.kind() == Aggregation.Kind.COUNT_DISTINCT
          && events instanceof PagedList<Event> paged
          && Math.min(total.high(), until - first) > paged.mostHeld()) {
        return new SlidingTotal.DistinctOfMany(
            paged.subList(first, lastFirst),
            paged.subList(lastFirst, until),
            paged.subList(until, lastNext),
            event -> {
              work.charge(ways.units(event));
              return valueOf(aggregation, event);
            },
            work);
      }
      return SlidingTotal.of(total, lastFirst, work::charge);
    }

    /**
     * The latest events of a busy key often have all the distinct values that the rule can tell
     * apart.
     */
    private int firstThatMatters(int aggregation, int from, int until) {
      Aggregation total = aggregations.get(aggregation);
      if (!total.certain()
          || total.kind() != Aggregation.Kind.COUNT_DISTINCT
          || total.high() > (until - from) / 4) {
        return from;
      }
      Set<Value> seen = new HashSet<>(Set.of(Value.ABSENT));
      int position = until;
      while (position > from && seen.size() <= total.high()) {
        work.charge(UNITS_A_TOTAL + ways.units(events.get(--position)));
        seen.add(valueOf(aggregation, events.get(position)));
      }
      return position;
    }

    private double ofOneCount() {
      return CountTest.probability(
          next - first,
          i -> Math.min(1, Spread.meanOf(waysOf(events.get(first + i)), 0)),
          this::holdsAt,
          work);
    }

    private boolean wideSumMayHit() {
      return cancelling() <= TableSize.MOST_HELD || wideSum().atMost() >= threshold.lenient();
    }

    private WideSum wideSum() {
      return new WideSum(
          PagedList.map(events.subList(first, next), this::waysOf),
          aggregations.get(uncertain[0]),
          this::holdsAt,
          work);
    }

    /**
     * If one sum is all that is uncertain, the most cells that its table needs for amounts that may
     * cancel. Otherwise 0.
     */
    private double cancelling() {
      if (uncertain.length > 1 || aggregations.get(uncertain[0]).kind() != Aggregation.Kind.SUM) {
        return 0;
      }
      double above = 0;
      double below = 0;
      double worlds = 1;
      for (Event event : events.subList(first, next)) {
        List<TotalsTable.Way> own = waysOf(event);
        worlds *= own.size();
        for (TotalsTable.Way way : own) {
          above += Math.max(0, way.amount(0));
          below -= Math.min(0, way.amount(0));
        }
      }
      return above + below < Aggregation.UNBOUNDED ? Math.min(worlds, Math.min(above, below)) : 0;
    }

    private double fromTable() {
      TotalsTable table =
          new TotalsTable(IntStream.of(uncertain).mapToObj(aggregations::get).toList(), work);
      return table.probability(
          events.subList(first, next),
          this::waysOf,
          values -> {
            for (int i = 0; i < uncertain.length; i++) {
              totals[uncertain[i]] = values.value(i);
            }
            return holds();
          },
          () -> cancelling() > TableSize.MOST_HELD ? wideSum().probability() : Double.NaN);
    }
  }
}

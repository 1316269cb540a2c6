package dev.insitu.rules.probability;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Total;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.predicates.Odds;
import dev.insitu.rules.probability.predicates.World;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The mean of each of a rule's {@link Total}s over all possible worlds. That of an AVG, a MIN or a
 * MAX is over the worlds in which it has a value. Safe for concurrent use.
 */
public final class ExpectedTotals {
  /** A total remembers at most so many different values, since a window may outgrow the heap. */
  private static final int MOST_VALUES = 1 << 15;

  private static final int UNITS_PER_VALUE = 40;

  /**
   * One mean for each total, which is NaN for a MIN or a MAX of nothing.
   *
   * @param complete false if some events were left out, for want of work or of memory
   */
  public record Result(List<Double> means, boolean complete) {}

  private interface Mean {
    /** Returns false if it has no room for the event. */
    boolean add(Event event);

    double value();
  }

  private final List<Total> totals;
  private final List<Odds> odds;

  public ExpectedTotals(Rule rule) {
    totals = rule.totals();
    odds = totals.stream().map(it -> new Odds(rule, it.filter(), List.of(it.value()))).toList();
  }

  /** Stops early, and says so, once it has done {@code mostUnits} of work. */
  public Result over(List<Event> events, long mostUnits, WorkBudget work) {
    Mean[] means = new Mean[totals.size()];
    for (int i = 0; i < means.length; i++) {
      means[i] = newMean(totals.get(i), odds.get(i), work);
    }
    boolean complete = true;
    long units = 0;
    for (Event event : means.length == 0 ? List.<Event>of() : events) {
      long cost = 0;
      for (Odds one : odds) {
        cost += UNITS_PER_VALUE + Math.min(one.cost(event), mostUnits);
      }
      units += cost;
      if (units > mostUnits) {
        complete = false;
        break;
      }
      work.charge(cost);
      for (Mean mean : means) {
        complete &= mean.add(event);
      }
    }
    return new Result(List.of(means).stream().map(Mean::value).toList(), complete);
  }

  private static Mean newMean(Total total, Odds odds, WorkBudget work) {
    return switch (total.kind()) {
      case COUNT, SUM, SIGNED_SUM -> new Additive(total, odds);
      case AVG -> new Average(total, odds, work);
      case COUNT_DISTINCT -> new Distinct(total, odds);
      case MIN, MAX -> new Extreme(total, odds);
    };
  }

  private static final class Additive implements Mean {
    private final Total total;
    private final Odds odds;
    private double sum;

    Additive(Total total, Odds odds) {
      this.total = total;
      this.odds = odds;
    }

    @Override
    public boolean add(Event event) {
      odds.forEachWay(event, (chance, world) -> sum += chance * amount(world));
      return true;
    }

    private double amount(World world) {
      if (total.kind() == Total.Kind.COUNT) {
        return 1;
      }
      Value value = Expressions.evaluate(total.value(), world);
      double amount = value instanceof Value.Absent ? 0 : Numbers.toDouble(value);
      return total.kind() == Total.Kind.SUM ? Math.max(0, amount) : amount;
    }

    @Override
    public double value() {
      return sum;
    }
  }

  /** For each likely number of values, it keeps its chance, and the sum times that chance. */
  private static final class Average implements Mean {
    private static final double NEGLIGIBLE = 1e-18;

    private final Total total;
    private final Odds odds;
    private final WorkBudget work;
    private double[] chances = {1};
    private double[] sums = {0};
    private int fewest;

    Average(Total total, Odds odds, WorkBudget work) {
      this.total = total;
      this.odds = odds;
      this.work = work;
    }

    @Override
    public boolean add(Event event) {
      double[] own = {0, 0};
      odds.forEachWay(
          event,
          (chance, world) -> {
            Value value = Expressions.evaluate(total.value(), world);
            if (!(value instanceof Value.Absent)) {
              own[0] += chance;
              own[1] += chance * Numbers.toDouble(value);
            }
          });
      add(Math.min(1, own[0]), own[1]);
      return true;
    }

    private void add(double counts, double mean) {
      work.charge(4L * chances.length);
      double[] laterChances = new double[chances.length + 1];
      double[] laterSums = new double[chances.length + 1];
      for (int i = 0; i < chances.length; i++) {
        laterChances[i] += chances[i] * (1 - counts);
        laterSums[i] += sums[i] * (1 - counts);
        laterChances[i + 1] = chances[i] * counts;
        laterSums[i + 1] = sums[i] * counts + chances[i] * mean;
      }
      int from = 0;
      int until = laterChances.length;
      while (laterChances[from] < NEGLIGIBLE) {
        from++;
      }
      while (until > from + 2 && laterChances[until - 1] < NEGLIGIBLE) {
        until--;
      }
      chances = Arrays.copyOfRange(laterChances, from, until);
      sums = Arrays.copyOfRange(laterSums, from, until);
      fewest += from;
    }

    @Override
    public double value() {
      double weight = 0;
      double sum = 0;
      for (int i = fewest == 0 ? 1 : 0; i < chances.length; i++) {
        weight += chances[i];
        sum += sums[i] / (fewest + i);
      }
      return sum / weight;
    }
  }

  /** Each event adds the chance that it is the first to make its value count. */
  private static final class Distinct implements Mean {
    private final Total total;
    private final Odds odds;
    private final Map<Value, Double> uncounted = new HashMap<>();
    private double sum;

    Distinct(Total total, Odds odds) {
      this.total = total;
      this.odds = odds;
    }

    @Override
    public boolean add(Event event) {
      Value value = Expressions.evaluate(total.value(), event);
      double chance = odds.chance(event);
      if (chance == 0 || value instanceof Value.Absent) {
        return true;
      }
      if (uncounted.size() >= MOST_VALUES && !uncounted.containsKey(value)) {
        return false;
      }
      double before = uncounted.getOrDefault(value, 1.0);
      sum += before * chance;
      uncounted.put(value, before * (1 - chance));
      return true;
    }

    @Override
    public double value() {
      return sum;
    }
  }

  /**
   * For each value from the most extreme on, it keeps the chance that no event has that value,
   * given that none has a more extreme one. Events are independent, so their chances multiply.
   */
  private static final class Extreme implements Mean {
    private final Total total;
    private final Odds odds;
    private final NavigableMap<Double, Double> misses;

    Extreme(Total total, Odds odds) {
      this.total = total;
      this.odds = odds;
      misses =
          new TreeMap<>(
              total.kind() == Total.Kind.MAX
                  ? Comparator.<Double>reverseOrder()
                  : Comparator.<Double>naturalOrder());
    }

    @Override
    public boolean add(Event event) {
      Map<Double, Double> ways = new TreeMap<>(misses.comparator());
      odds.forEachWay(
          event,
          (chance, world) -> {
            Value value = Expressions.evaluate(total.value(), world);
            if (!(value instanceof Value.Absent)) {
              ways.merge(Numbers.toDouble(value), chance, Double::sum);
            }
          });
      double left = 1;
      for (Map.Entry<Double, Double> way : ways.entrySet()) {
        double miss = left > way.getValue() ? 1 - way.getValue() / left : 0;
        misses.merge(way.getKey(), miss, (one, other) -> one * other);
        left -= way.getValue();
      }
      boolean fits = misses.size() <= MOST_VALUES;
      while (misses.size() > MOST_VALUES) {
        misses.pollLastEntry();
      }
      return fits;
    }

    @Override
    public double value() {
      double none = 1;
      double weight = 0;
      double sum = 0;
      for (Map.Entry<Double, Double> value : misses.entrySet()) {
        double chance = none * (1 - value.getValue());
        sum += chance * value.getKey();
        weight += chance;
        none *= value.getValue();
      }
      return sum / weight;
    }
  }
}

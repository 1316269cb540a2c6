package dev.insitu.reference;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Event;
import dev.insitu.rules.Exact;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Keeps the certain totals as events come and go, and tests them with each outcome of the others.
 */
final class TotalsModel extends JudgedModel {
  private static final int MOST_TRIED = 4_096;

  private final Exact.Totals body;
  private final Worlds where;
  private final JointTotals joint;
  private final int[] uncertain;

  TotalsModel(Model envelope, Exact.Totals body) {
    super(envelope, body);
    this.body = body;
    List<Aggregation> all = body.aggregations();
    where = new Worlds(body.where(), all.stream().flatMap(Aggregation::operands));
    uncertain = IntStream.range(0, all.size()).filter(i -> !all.get(i).certain()).toArray();
    joint = new JointTotals(where, IntStream.of(uncertain).mapToObj(all::get).toList());
  }

  @Override
  Tracker tracker() {
    return new Running();
  }

  @Override
  public double probability(List<Event> window) {
    Running running = new Running();
    window.forEach(running::add);
    return window.isEmpty() ? 0 : running.probability(window);
  }

  /**
   * One total of a window. Of an uncertain one it has only the mean and a limit on the variance.
   */
  private static final class Tally {
    final Aggregation of;
    final TreeMap<Value, Integer> occurrences = new TreeMap<>(Worlds::order);
    Value sum = new Value.Int(0);
    double mean;
    double squares;

    /** The variance itself, if it is a count. */
    double variance;

    /** The squares of all that has ever passed through, which limit what rounding has left. */
    double passed;

    Tally(Aggregation of) {
      this.of = of;
    }

    void change(Value value, double times) {
      if (value instanceof Value.Absent) {
        return;
      } else if (of.certain() && of.isAdditive()) {
        sum = Numbers.add(sum, value, (int) times);
      } else if (of.certain()) {
        occurrences.merge(value, (int) times, (one, more) -> one + more == 0 ? null : one + more);
      } else if (of.isAdditive()) {
        double amount = Numbers.toDouble(value);
        mean += times * amount;
        squares += times * amount * amount;
        passed += Math.abs(times) * amount * amount;
      }
    }

    Value certainTotal() {
      return switch (of.kind()) {
        case COUNT, SUM -> sum;
        case COUNT_DISTINCT -> new Value.Int(occurrences.size());
        case MIN -> occurrences.isEmpty() ? Value.ABSENT : occurrences.firstKey();
        case MAX -> occurrences.isEmpty() ? Value.ABSENT : occurrences.lastKey();
      };
    }

    /**
     * The end of a range that the total leaves with less than this chance, by Chebyshev's
     * inequality.
     */
    long likelyEnd(int side, double chance) {
      double reach = Math.sqrt((squares + 1e-8 * passed) / chance) + 1;
      long end =
          of.isAdditive() && Double.isFinite(reach)
              ? (long) (mean + side * reach)
              : side * Long.MAX_VALUE;
      return Math.max(of.low(), Math.min(of.high(), end));
    }
  }

  private final class Running implements Tracker {
    private final List<Tally> tallies = body.aggregations().stream().map(Tally::new).toList();
    private final Value[] totals = new Value[tallies.size()];

    @Override
    public void add(Event newest) {
      change(newest, 1);
    }

    @Override
    public void remove(Event oldest) {
      change(oldest, -1);
    }

    private void change(Event event, int sign) {
      for (Tally tally : tallies) {
        if (tally.of.certain()) {
          tally.change(JointTotals.valueOf(tally.of, event), sign);
        } else {
          double before = tally.mean;
          where.forEach(
              event,
              (world, weight) -> tally.change(JointTotals.valueOf(tally.of, world), sign * weight));
          double coin = sign * (tally.mean - before);
          tally.variance += sign * coin * (1 - coin);
        }
      }
      Arrays.setAll(totals, i -> tallies.get(i).certainTotal());
    }

    @Override
    public boolean reaches(double target, Iterable<Event> window) {
      return holdsForLikelyTotals(0, 0.99 * target / uncertain.length, 1)
          && mostOfOneCount() + 1e-3 >= target
          && probability(window) >= target;
    }

    /**
     * If the one uncertain total is a count, it must reach the first that passes, or stay far under
     * its mean.
     */
    private double mostOfOneCount() {
      Tally count = uncertain.length == 1 ? tallies.get(uncertain[0]) : null;
      if (count == null || count.of.kind() != Aggregation.Kind.COUNT || count.variance < 1) {
        return 1;
      }
      double far = 6 * Math.sqrt(count.variance);
      long first = (long) Math.max(0, count.mean - far);
      long passing = first;
      for (totals[uncertain[0]] = new Value.Int(first); passing < count.mean + far && !holds(); ) {
        totals[uncertain[0]] = new Value.Int(++passing);
      }
      return 1
          - Coins.estimate(first, count.mean, count.variance, count.variance).low()
          + Coins.estimate(passing, count.mean, count.variance, count.variance).high();
    }

    /** It says yes where there are too many to try. */
    private boolean holdsForLikelyTotals(int settled, double chance, double tried) {
      if (settled == uncertain.length) {
        return holds();
      }
      Tally tally = tallies.get(uncertain[settled]);
      long low = tally.likelyEnd(-1, chance);
      long high = tally.likelyEnd(1, chance);
      double all = tried * (high - low + 1);
      for (long total = high; total >= low; total--) {
        totals[uncertain[settled]] = new Value.Int(total);
        if (all > MOST_TRIED || holdsForLikelyTotals(settled + 1, chance, all)) {
          return true;
        }
      }
      return false;
    }

    double probability(Iterable<Event> window) {
      double probability = 0;
      for (Map.Entry<List<Value>, Double> outcome : joint.distribution(window).entrySet()) {
        for (int i = 0; i < uncertain.length; i++) {
          totals[uncertain[i]] = outcome.getKey().get(i);
        }
        probability += holds() ? outcome.getValue() : 0;
      }
      return Math.min(1, probability);
    }

    private boolean holds() {
      return Worlds.holds(body.test(), column -> totals[column]);
    }
  }
}

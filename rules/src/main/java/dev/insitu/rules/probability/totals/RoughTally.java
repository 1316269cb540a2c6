package dev.insitu.rules.probability.totals;

import dev.insitu.rules.Event;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Band;
import dev.insitu.rules.probability.numbers.Envelope;
import dev.insitu.rules.probability.numbers.Moments;
import dev.insitu.rules.probability.numbers.Outcomes;
import dev.insitu.rules.probability.numbers.Threshold;
import dev.insitu.rules.probability.numbers.Tosses;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A total that is never less than a measure's, in any world, and takes far less to work out than a
 * {@link Tally}. Each event is one coin for its largest amount, and counts even if another of its
 * group does.
 */
public final class RoughTally {
  private static final int[] GRID_CELLS = {64, 512};

  private final int need;
  private final double[] chances;
  private final int[] amounts;
  private final @Nullable Envelope[] envelopes = new Envelope[GRID_CELLS.length];
  private double mean;

  RoughTally(Totals total, List<Event> events, WorkBudget work) {
    need = total.needs()[0];
    chances = new double[events.size()];
    amounts = new int[events.size()];
    Outcomes outcomes = new Outcomes(1);
    for (int event = 0; event < chances.length; event++) {
      total.list(events.get(event), outcomes, work);
      chances[event] = outcomes.chance();
      amounts[event] = largestAmount(total, outcomes);
      mean += chances[event] * amounts[event];
    }
  }

  /** Those of one event's coin. */
  static Moments momentsOf(Totals total, Event event, WorkBudget work) {
    Outcomes outcomes = new Outcomes(1);
    total.list(event, outcomes, work);
    return Moments.ofCoin(outcomes.chance(), largestAmount(total, outcomes));
  }

  private static int largestAmount(Totals total, Outcomes outcomes) {
    int amount = total.groupCount() < 0 ? 0 : 1;
    for (int i = 0; i < outcomes.size(); i++) {
      amount = Math.max(amount, outcomes.amount(i, 0));
    }
    return amount;
  }

  /**
   * What the chances of further events must add up to before the need can be reached often enough,
   * with the help of an independent amount of this mean. It is 0 if that may be so already.
   *
   * <p>If the need is reached with probability b, and some further event counts with probability p,
   * then it is reached with at most b + p(1 − b).
   */
  public double headroom(Threshold threshold, double extraMean, WorkBudget work) {
    double target = threshold.lenient();
    if (extraMean >= target * need || mean >= 2.0 * need) {
      return 0;
    }
    for (int grid = 0; grid < GRID_CELLS.length; grid++) {
      int unit = chances.length <= Tally.FEW_TERMS ? 1 : Band.ceilingOf(need, GRID_CELLS[grid]);
      Envelope envelope = envelopes[grid];
      if (envelope == null) {
        envelope = new Tosses(chances, amounts, 0, chances.length).envelope(need, unit, true, work);
        envelopes[grid] = envelope;
      }
      double bound = envelope.at(extraMean);
      if (bound < target) {
        return (target - bound) / (1 - bound);
      } else if (unit == 1) {
        break;
      }
    }
    return 0;
  }
}

package dev.insitu.rules.probability.patterns;

import dev.insitu.rules.Event;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Band;
import dev.insitu.rules.probability.numbers.Coins;
import dev.insitu.rules.probability.predicates.Odds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each event of a series, the chance that it satisfies each predicate of a pattern, and the
 * chain of states that these drive. A state is the number of steps taken.
 *
 * <p>A long series is cut into blocks of whole instants. A block that many windows have crossed
 * gets a matrix that takes the states across it at once, so a window costs O(√n) and not O(n).
 */
final class StepChances {
  private static final int STEP_UNITS = 3;

  /** The chance that the event at a position can take a step. */
  interface Chance {
    double of(int step, int position, Event event);
  }

  private final int[] predicateOfStep;
  private final int states;
  private final long[] times;
  private final double[][] chances;
  private final int blockLength;
  private final int[] crossings;
  private final double[] @Nullable [][] matrices;

  StepChances(Odds[] odds, int[] predicateOfStep, List<Event> events, WorkBudget work) {
    work.charge((odds.length + 1L) * events.size());
    this.predicateOfStep = predicateOfStep;
    states = predicateOfStep.length + 1;
    times = new long[events.size()];
    chances = new double[odds.length][events.size()];
    for (int event = 0; event < times.length; event++) {
      times[event] = events.get(event).time();
      for (int predicate = 0; predicate < odds.length; predicate++) {
        chances[predicate][event] = odds[predicate].chance(events.get(event), work);
      }
    }
    blockLength = states * states + (int) Math.sqrt(times.length);
    crossings = new int[times.length / blockLength];
    matrices = new double[crossings.length][][];
  }

  /** The probability that the events at these positions take every step. */
  double probability(int from, int until, WorkBudget work) {
    double[] taken = new double[states];
    taken[0] = 1;
    int next = from;
    for (int block = Band.ceilingOf(from, blockLength); block < crossings.length; block++) {
      int start = instantFrom(block * blockLength);
      int stop = instantFrom((block + 1) * blockLength);
      if (stop > until) {
        break;
      }
      advance(taken, next, start, work);
      taken = cross(taken, block, start, stop, work);
      next = stop;
    }
    advance(taken, next, until, work);
    return Math.min(1, taken[states - 1]);
  }

  /** The first position from this one on at which an instant begins. */
  private int instantFrom(int position) {
    if (position == 0 || position == times.length || times[position - 1] != times[position]) {
      return position;
    }
    int low = position;
    int high = times.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (times[middle] == times[position]) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** A matrix costs as much as crossing once for each state, so it is made after that many. */
  private double[] cross(double[] taken, int block, int start, int stop, WorkBudget work) {
    double[][] matrix = matrices[block];
    if (matrix == null && crossings[block]++ < states) {
      advance(taken, start, stop, work);
      return taken;
    }
    work.charge((long) STEP_UNITS * states * states);
    if (matrix == null) {
      matrix = new double[states][states];
      for (int state = 0; state < states; state++) {
        matrix[state][state] = 1;
        advance(matrix[state], start, stop, work);
      }
      matrices[block] = matrix;
    }
    double[] after = new double[states];
    for (int state = 0; state < states; state++) {
      for (int later = state; later < states; later++) {
        after[later] += taken[state] * matrix[state][later];
      }
    }
    return after;
  }

  /** Goes from the last step to the first, so that no world takes two steps at one instant. */
  private void advance(double[] taken, int from, int until, WorkBudget work) {
    work.charge((long) STEP_UNITS * states * (until - from));
    for (int first = from, next = from; first < until; first = next) {
      while (next < until && times[next] == times[first]) {
        next++;
      }
      for (int step = states - 2; step >= 0; step--) {
        double offered = 0;
        for (int event = first; event < next; event++) {
          offered = Coins.either(offered, chances[predicateOfStep[step]][event]);
        }
        double moving = taken[step] * offered;
        taken[step + 1] += moving;
        taken[step] -= moving;
      }
    }
  }

  /** The probability that these events take so many steps. It holds none of them. */
  static double fold(int steps, List<Event> events, Chance chance, WorkBudget work) {
    double[] taken = new double[steps + 1];
    double[] offered = new double[steps];
    taken[0] = 1;
    long instantMs = Long.MIN_VALUE;
    for (int position = 0; position < events.size(); position++) {
      work.charge((long) STEP_UNITS * steps);
      Event event = events.get(position);
      if (event.time() != instantMs) {
        take(offered, taken);
        instantMs = event.time();
      }
      for (int step = 0; step < steps; step++) {
        if (taken[step] > 0) {
          offered[step] = Coins.either(offered[step], chance.of(step, position, event));
        }
      }
    }
    take(offered, taken);
    return Math.min(1, taken[steps]);
  }

  /** Takes the steps that one instant has offered, and clears the offers. */
  private static void take(double[] offered, double[] taken) {
    for (int step = offered.length - 1; step >= 0; step--) {
      double moving = taken[step] * offered[step];
      taken[step + 1] += moving;
      taken[step] -= moving;
      offered[step] = 0;
    }
  }
}

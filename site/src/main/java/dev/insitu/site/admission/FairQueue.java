package dev.insitu.site.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A model of one resource's queue. It holds no work, only each source's backlog, and drains all
 * backlogs at equal speed. A source is admitted while little would be served ahead of its batch in
 * such a queue, so a light source passes however much a heavy one has waiting.
 *
 * <p>The real capacity is not known. The model's rate starts at one that small machines can bear,
 * rises while it is used and confirmed, and is cut when the real queue is reported to be long.
 */
final class FairQueue {
  private static final double GROWTH_PER_BEAT = 1.15;
  private static final double CUT = 0.6;

  /** It takes about this many beats until a change of the rate shows in the real queue. */
  private static final int FEEDBACK_BEATS = 2;

  /** After so many beats without a complaint, a rate that was cut is restored quickly. */
  private static final int RECOVERY_BEATS = 12;

  /** At a low rate, bursts of this share of the usual limit still pass. */
  private static final double SMALLEST_LIMIT = 1.0 / 8;

  /** But they are no more than so many seconds' worth, or a cut would not tell for minutes. */
  private static final double LONGEST_BURST_SECONDS = 15;

  /** A source's backlog ends when every busy source has been served this much. */
  private record Backlog(long source, double end) {}

  private final double usualRate;
  private final Map<Long, Backlog> bySource = new HashMap<>();
  private final NavigableSet<Backlog> shortestFirst =
      new TreeSet<>(Comparator.comparingDouble(Backlog::end).thenComparingLong(Backlog::source));

  private double rate;
  private double served;
  private double drainedInBeat;
  private double usedRate;

  // The same for the load that has passed beside the queue.
  private double passedInBeat;
  private double passedRate;
  private int beatsSinceCut = FEEDBACK_BEATS;
  private int beatsSinceConfirmed = RECOVERY_BEATS;
  private int calmBeats = RECOVERY_BEATS;

  /** The rate is in units of load a second. */
  FairQueue(double usualRate) {
    this.usualRate = usualRate;
    this.rate = usualRate;
  }

  boolean isSlowedDown() {
    return rate < usualRate && calmBeats < RECOVERY_BEATS;
  }

  double rate() {
    return rate;
  }

  /**
   * Whether at most a second's work is ahead of this load. The source's own backlog counts twice,
   * so one source alone fills only half of the queue, and leaves room for another's large batch.
   */
  boolean admits(long source, double load) {
    double limit =
        Math.max(rate, Math.min(SMALLEST_LIMIT * usualRate, LONGEST_BURST_SECONDS * rate));
    double own = backlogOf(source);
    double ahead = own;
    int longer = shortestFirst.size();
    for (Backlog other : shortestFirst) {
      double backlog = other.end() - served;
      if (backlog >= own + load || ahead > limit) {
        break;
      }
      ahead += backlog;
      longer--;
    }
    return ahead + longer * (own + load) <= limit;
  }

  void add(long source, double load) {
    if (load > 0) {
      Backlog longer = new Backlog(source, served + backlogOf(source) + load);
      Backlog earlier = bySource.put(source, longer);
      if (earlier != null) {
        shortestFirst.remove(earlier);
      }
      shortestFirst.add(longer);
    }
  }

  /** Notes load that was paced elsewhere. It waits for nothing, but shows what can be borne. */
  void pass(double load) {
    passedInBeat += load;
  }

  void drain(double seconds) {
    double left = rate * seconds;
    while (left > 0 && !shortestFirst.isEmpty()) {
      Backlog shortest = shortestFirst.first();
      double untilItEnds = (shortest.end() - served) * shortestFirst.size();
      double step = Math.min(left, untilItEnds);
      served += step / shortestFirst.size();
      drainedInBeat += step;
      left -= step;
      if (step == untilItEnds) {
        shortestFirst.remove(shortest);
        bySource.remove(shortest.source());
      }
    }
    served = shortestFirst.isEmpty() ? 0 : served;
  }

  /** The real queue is too long. Lowers the rate below what is being used, down to a floor. */
  void slowDown(double leastRate) {
    calmBeats = 0;
    if (beatsSinceCut >= FEEDBACK_BEATS && rate > leastRate) {
      beatsSinceCut = 0;
      rate = Math.max(leastRate, CUT * Math.min(rate, usedRate));
    }
  }

  /** The real queue is known to be short. Silence alone is no sign of that. */
  void confirm() {
    beatsSinceConfirmed = 0;
  }

  /**
   * A rate that isn't used and confirmed falls back, since nothing shows any longer that it can be
   * borne.
   */
  void endBeat(double beatSeconds) {
    usedRate = (usedRate + drainedInBeat / beatSeconds) / 2;
    drainedInBeat = 0;
    passedRate = (passedRate + passedInBeat / beatSeconds) / 2;
    passedInBeat = 0;
    beatsSinceCut = Math.min(beatsSinceCut + 1, FEEDBACK_BEATS);
    beatsSinceConfirmed = Math.min(beatsSinceConfirmed + 1, RECOVERY_BEATS);
    calmBeats = Math.min(calmBeats + 1, RECOVERY_BEATS);
    if (calmBeats <= FEEDBACK_BEATS + 1) {
      return;
    }
    boolean used = usedRate > rate / 2;
    if (rate < usualRate && (!used || calmBeats == RECOVERY_BEATS)) {
      rate = Math.min(usualRate, Math.max(2 * rate, SMALLEST_LIMIT * SMALLEST_LIMIT * usualRate));
    } else if (used && rate < usualRate || usedRate + passedRate > rate / 2 && isConfirmed()) {
      rate *= GROWTH_PER_BEAT;
    } else {
      rate = Math.max(usualRate, rate / GROWTH_PER_BEAT);
    }
  }

  private boolean isConfirmed() {
    return beatsSinceConfirmed <= FEEDBACK_BEATS + 1;
  }

  private double backlogOf(long source) {
    Backlog backlog = bySource.get(source);
    return backlog == null ? 0 : backlog.end() - served;
  }
}

package dev.insitu.site.admission;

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

  private final double usualRate;
  private final Backlogs ofSources = new Backlogs();

  /** The same load by token, so that one which invents sources crowds out only its own. */
  private final Backlogs ofTokens = new Backlogs();

  private double rate;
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

  /** Whether at most a second's work is ahead of this load, among sources or among tokens. */
  boolean admits(long source, double load) {
    double limit =
        Math.max(rate, Math.min(SMALLEST_LIMIT * usualRate, LONGEST_BURST_SECONDS * rate));
    return ofSources.fits(source, load, limit)
        || ofTokens.fits(Charge.tokenOf(source), load, limit);
  }

  void add(long source, double load) {
    ofSources.add(source, load);
    ofTokens.add(Charge.tokenOf(source), load);
  }

  /** Notes load that was paced elsewhere. It waits for nothing, but shows what can be borne. */
  void pass(double load) {
    passedInBeat += load;
  }

  void drain(double seconds) {
    drainedInBeat += ofSources.drain(rate * seconds);
    ofTokens.drain(rate * seconds);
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
}

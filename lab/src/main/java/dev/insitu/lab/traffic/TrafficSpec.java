package dev.insitu.lab.traffic;

/**
 * All that decides a stream of generated calls. Start from {@link #of}.
 *
 * @param spanMs calls have times from 0 up to this
 * @param onsetMs when the scenario sets in
 * @param harmless how many times the usual calls a phone makes; all that are added are harmless
 * @param fraudShare the share of phones that commit a fraud in any ten minutes
 * @param fraudPaceMs the mean time between the calls of one fraud
 * @param mobility scales the share of phones that move, which is a fifth at 1 and all at 5
 * @param noise scales the share of innocent calls that the classifier doubts, which is 3% at 1
 * @param callers those who dial the hot number, or the threshold that a simmering one stays under
 * @param callGapMs the mean time between two calls of a phone, before {@code harmless}
 */
public record TrafficSpec(
    Scenario scenario,
    long seed,
    int sites,
    int phones,
    long spanMs,
    long onsetMs,
    double harmless,
    double fraudShare,
    long fraudPaceMs,
    double mobility,
    double noise,
    int callers,
    long callGapMs) {

  /** The usual {@link #callGapMs}. */
  static final long CALL_GAP_MS = 15_000;

  private static final long DAY_MS = 86_400_000;

  public TrafficSpec {
    require(sites >= 1, "there must be a site");
    require(phones >= 1 && phones <= 1_000_000_000, "phones must be from 1 to a billion");
    require(spanMs > 0, "the traffic must last some time");
    require(harmless >= 1 && harmless <= 100, "harmless must be from 1 to 100");
    require(fraudShare >= 0 && fraudShare <= 1, "the fraud share must be from 0 to 1");
    require(fraudPaceMs >= 1 && fraudPaceMs <= 80_000, "a fraud's pace must be at most 80 s");
    require(mobility >= 0 && mobility <= 5, "mobility must be from 0 to 5");
    require(noise >= 0 && noise <= 33, "noise must be from 0 to 33");
    require(callers >= 1, "there must be a caller");
    require(callGapMs >= 1, "there must be time between calls");
  }

  /** A carrier's usual day, with the scenario setting in a third of the way through. */
  public static TrafficSpec of(Scenario scenario, long seed, int sites, int phones, long spanMs) {
    int callers = scenario == Scenario.SIMMER ? 5_000 : 100_000;
    long gapMs =
        switch (scenario) {
          case SPARSE -> DAY_MS / 30;
          case CARRIER -> DAY_MS / 100;
          default -> CALL_GAP_MS;
        };
    double fraudShare = gapMs == CALL_GAP_MS ? 1 / 20_000.0 : 1 / 250_000.0;
    return new TrafficSpec(
        scenario,
        seed,
        sites,
        phones,
        spanMs,
        spanMs / 3,
        1,
        fraudShare,
        40_000,
        1,
        1,
        callers,
        gapMs);
  }

  /** How many phones make so many calls, before {@code harmless}. */
  public static int phonesFor(double callsPerSecond) {
    return (int) (callsPerSecond * CALL_GAP_MS / 1000);
  }

  /** A phone's calls, over those of the usual one. */
  public double busyness() {
    return (double) CALL_GAP_MS / callGapMs;
  }

  public TrafficSpec withOnset(long newOnsetMs, int newCallers) {
    return new TrafficSpec(
        scenario,
        seed,
        sites,
        phones,
        spanMs,
        newOnsetMs,
        harmless,
        fraudShare,
        fraudPaceMs,
        mobility,
        noise,
        newCallers,
        callGapMs);
  }

  public TrafficSpec withFrauds(double share, long paceMs) {
    return new TrafficSpec(
        scenario, seed, sites, phones, spanMs, onsetMs, harmless, share, paceMs, mobility, noise,
        callers, callGapMs);
  }

  public TrafficSpec withFraudsPerMinute(double frauds, long paceMs) {
    return withFrauds(Math.min(1, 10 * frauds / phones), paceMs);
  }

  public TrafficSpec withHabits(double newHarmless, double newMobility, double newNoise) {
    return new TrafficSpec(
        scenario,
        seed,
        sites,
        phones,
        spanMs,
        onsetMs,
        newHarmless,
        fraudShare,
        fraudPaceMs,
        newMobility,
        newNoise,
        callers,
        callGapMs);
  }

  /** The same calls and frauds a second, from as many phones as that takes at this rate. */
  public TrafficSpec withCallsPerHour(double calls) {
    long gapMs = Math.round(3_600_000 / calls);
    double times = (double) gapMs / callGapMs;
    return new TrafficSpec(
        scenario,
        seed,
        sites,
        (int) Math.ceil(phones * times),
        spanMs,
        onsetMs,
        harmless,
        Math.min(1, fraudShare / times),
        fraudPaceMs,
        mobility,
        noise,
        callers,
        gapMs);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}

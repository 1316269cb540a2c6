package dev.insitu.lab.simulator;

import java.util.List;

/**
 * The lines and processors of a simulated cluster.
 *
 * @param siteMbits what a site's line carries each way
 * @param locationMbits what one location of coordinators can send to another
 * @param roundTripsMs they are dealt out in turn to the pairs of places
 * @param cores of each coordinator
 * @param slowdown how many times slower than the profile a coordinator works. With a few sites of
 *     full size, this loads the coordinators as so many times more sites would.
 * @param measured whether the cores' work is charged by this machine's processor time, in place of
 *     the profile. That sees costs which the profile does not know, but no two runs are the same.
 * @param chargesStorage whether coordinators pay for applying the log and for each call of their
 *     store, as they always do under {@code insitu recovery}. That shows a read for every key, and
 *     a log that can't keep up. It is off in the tests whose slowdown was chosen without it. Turn
 *     it on in new ones. See journal/rig.md.
 */
public record Hardware(
    double siteMbits,
    double locationMbits,
    List<Integer> roundTripsMs,
    int cores,
    double slowdown,
    boolean measured,
    boolean chargesStorage) {
  /** With a log and a store that cost nothing. */
  public Hardware(
      double siteMbits,
      double locationMbits,
      List<Integer> roundTripsMs,
      int cores,
      double slowdown,
      boolean measured) {
    this(siteMbits, locationMbits, roundTripsMs, cores, slowdown, measured, false);
  }

  public Hardware {
    if (roundTripsMs.isEmpty()
        || roundTripsMs.stream().anyMatch(ms -> ms < SimulatedNetwork.LEAST_ROUND_TRIP_MS)) {
      throw new IllegalArgumentException(
          "a round trip takes at least %d ms".formatted(SimulatedNetwork.LEAST_ROUND_TRIP_MS));
    }
    if (siteMbits <= 0 || locationMbits <= 0 || cores < 1 || slowdown <= 0) {
      throw new IllegalArgumentException("the lines, the cores and the slowdown must be above 0");
    }
  }
}

package dev.insitu.analysis.backtest;

/**
 * Roughly the bytes of records that a rule would have caused by itself, had it been live over a
 * backtest's span. The sizes were fitted to the simulator: see journal/backtests.md.
 *
 * @param centralBytes the same if all its relevant events were sent
 */
public record LiveCost(long bytes, long centralBytes) {
  /** What a site sends goes on to the standby team. */
  private static final int HOPS = 2;

  private static final double CLAIM_BYTES = HOPS * 5;
  private static final double EVENT_BYTES = HOPS * 7;
  private static final double ALERT_BYTES = 100;

  /** It travels alone, and the alert log keeps a copy at each coordinator. */
  private static final double HEAVY_EVENT_BYTES = 17 + EVENT_BYTES;

  /** Only some of those are pulled. */
  private static final double NEAR_EVENT_BYTES = HOPS * 4;

  static LiveCost of(
      double relevantEvents, double claims, double heavyEvents, double nearEvents, double alerts) {
    double all = EVENT_BYTES * relevantEvents;
    double filtered =
        Math.min(
            all,
            CLAIM_BYTES * claims + HEAVY_EVENT_BYTES * heavyEvents + NEAR_EVENT_BYTES * nearEvents);
    return new LiveCost(
        Math.round(filtered + ALERT_BYTES * alerts), Math.round(all + ALERT_BYTES * alerts));
  }
}

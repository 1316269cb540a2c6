package dev.insitu.coordinator.backtest;

/**
 * What a rule would have sent between the sites and the coordinators, had it been live over a
 * backtest's span.
 */
public record LiveCost(long bytes, long centralBytes) {
  static LiveCost of(
      double relevantEvents,
      double claimedKeys,
      double heavyEvents,
      double alertedEvents,
      double alerts) {
    System.out.println(
        "F "
            + relevantEvents
            + " "
            + claimedKeys
            + " "
            + heavyEvents
            + " "
            + alertedEvents
            + " "
            + alerts);
    return new LiveCost(0, 0);
  }
}

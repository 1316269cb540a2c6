package dev.insitu.lab.history;

import java.util.List;

/** No version of a rule prepares for over a minute, unless the coordinators are down by then. */
final class PreparationCheck {
  private static final long LIMIT_MS = 60_000;

  /** The coordinators may leave an activation to the last few seconds. */
  private static final long LAST_MS = 5_000;

  private PreparationCheck() {}

  static void run(History history, long endMs, List<Violation> violations) {
    for (History.Preparation preparation : history.preparations) {
      if (Math.min(preparation.untilMs(), endMs)
          > excused(history, preparation.putMs() + LIMIT_MS)) {
        violations.add(new Violation(Violation.Kind.STATUS, preparation + " took over a minute"));
      }
    }
  }

  /** Moves a deadline past the faults that stop everything just before it. */
  private static long excused(History history, long deadlineMs) {
    long laterMs =
        history.faults.stream()
            .filter(
                fault ->
                    fault.delaysEverything()
                        && fault.showsBetween(deadlineMs - LAST_MS, deadlineMs))
            .mapToLong(fault -> fault.recoveredMs() + LAST_MS)
            .reduce(deadlineMs, Math::max);
    return laterMs == deadlineMs ? deadlineMs : excused(history, laterMs);
  }
}

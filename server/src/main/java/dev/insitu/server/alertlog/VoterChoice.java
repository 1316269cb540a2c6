package dev.insitu.server.alertlog;

import java.util.function.Supplier;

/**
 * Names the voter that a mirror follows. When a whole location starts again, what it has missed
 * should cross the wide area once. So a mirror that starts gives its own lead time to catch up.
 */
final class VoterChoice {
  /** For a lead that does not answer, and may only have started a little later. */
  static final long START_MS = 5_000;

  /** For one that answers. */
  static final long CATCH_UP_MS = 30_000;

  private final String lead;
  private final Supplier<String> nearestFit;
  private boolean awaitsLead = true;

  VoterChoice(String lead, Supplier<String> nearestFit) {
    this.lead = lead;
    this.nearestFit = nearestFit;
  }

  String voter() {
    return awaitsLead ? lead : nearestFit.get();
  }

  void update(boolean isCaughtUp, boolean isAnswered, long runningMs) {
    awaitsLead &= !isCaughtUp && runningMs < (isAnswered ? CATCH_UP_MS : START_MS);
  }
}

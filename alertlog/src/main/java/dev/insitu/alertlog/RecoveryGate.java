package dev.insitu.alertlog;

import dev.insitu.alertlog.list.ListHandler;
import java.util.OptionalLong;

/** Holds off all clients' changes while a log that is new or restored has yet to hear a site. */
public final class RecoveryGate {
  /** Coordinators that reach no site must take changes all the same, as in a new cluster. */
  static final long PATIENCE_MS = 10_000;

  private RecoveryGate() {}

  public static boolean isClosed(AlertLogStateMachine state, long nowMs) {
    OptionalLong sinceMs =
        awaitsWordOfList(state) ? state.lossFoundMs() : state.awaitsSiteSinceMs();
    return sinceMs.isPresent() && Math.abs(nowMs - sinceMs.getAsLong()) < PATIENCE_MS;
  }

  /** A catalog that has come back names its lists a moment before the sites give their versions. */
  private static boolean awaitsWordOfList(AlertLogStateMachine state) {
    ListHandler lists = state.lists();
    return state.catalog().extras().getFilledListsList().stream()
        .map(lists::head)
        .anyMatch(
            head ->
                head.getVersion().getNumber() == 0 && lists.holdersOfLostChanges(head).isEmpty());
  }
}

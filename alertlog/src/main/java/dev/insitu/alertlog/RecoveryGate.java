package dev.insitu.alertlog;

import dev.insitu.alertlog.list.Actions;
import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.protocol.clock.Time;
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

  /** Whether the log has found a loss, and no site has told it since what it lacks. */
  public static boolean awaitsWordOfLoss(AlertLogStateMachine state) {
    return state.lossFoundMs().isPresent() && state.awaitsSiteSinceMs().isPresent();
  }

  /** A reboot counts as a loss until the witnesses have been heard. */
  static Actions.Losses forActions(AlertLogStateMachine state) {
    return new Actions.Losses() {
      @Override
      public long unknownUntilMs() {
        return Math.max(
            state.lossFoundMs().orElse(Time.MIN_TIME),
            state.uncheckedRebootMs().orElse(Time.MIN_TIME));
      }

      @Override
      public boolean isRecovering(long nowMs) {
        return state.lossFoundMs().isPresent() && isClosed(state, nowMs);
      }
    };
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

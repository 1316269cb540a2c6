package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.state.KeyState.Parked;
import dev.insitu.coordinator.state.KeyState.Parked.Awaited;
import dev.insitu.coordinator.state.KeyStateStore;

/**
 * Counts a lane's parked keys by what they wait for. A key is <em>overdue</em> if it waited for its
 * verdict, or if the unheard sites have changed in a way that may concern it.
 */
public final class ParkedCounts {
  /** It grows whenever the unheard sites change. */
  private int epoch;

  /** The last epoch that began with the loss of a site. */
  private int lossEpoch;

  private int all;

  // These leave out the keys that a change has made overdue.
  private int forSites;
  private int forReplay;
  private int forVerdict;

  int epoch() {
    return epoch;
  }

  void onUnheardChanged(boolean lost) {
    epoch++;
    forSites = 0;
    if (lost) {
      lossEpoch = epoch;
      forReplay = 0;
    }
  }

  /** The step is 1 for a key that is parked, and -1 for one that is opened. */
  void add(Parked key, int step) {
    all += step;
    if (key.awaited() == Awaited.VERDICT) {
      forVerdict += step;
    } else if (!isOverdue(key)) {
      forSites += key.awaited() == Awaited.SITES ? step : 0;
      forReplay += key.awaited() == Awaited.REPLAY ? step : 0;
    }
  }

  public boolean isOverdue(Parked key) {
    return switch (key.awaited()) {
      case SITES -> key.epoch() != epoch;
      case REPLAY -> key.epoch() < lossEpoch;
      case VERDICT -> true;
    };
  }

  /** How many wait for more than the unheard sites. */
  int inProgress() {
    return all - forSites;
  }

  public int overdue() {
    return inProgress() - forReplay;
  }

  /** The narrowest selection that has all the overdue keys. */
  public KeyStateStore.Selection overdueSelection() {
    return overdue() == forVerdict
        ? KeyStateStore.Selection.AWAITS_VERDICT
        : KeyStateStore.Selection.PARKED;
  }
}

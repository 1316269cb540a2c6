package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.catalog.LaneRule;

/** Wakes the obligations of one lane that a change of its context may let go on. */
final class Wakeups {
  private final LaneState state;
  private final OpenKeys open;
  private int epoch = 1;

  Wakeups(LaneState state) {
    this.state = state;
    this.open = state.open();
  }

  /** It grows whenever the rules or the sites that count change. */
  int epoch() {
    return epoch;
  }

  /** Call it when the lane has taken the later context. */
  void onChanged(EvaluationContext before, EvaluationContext later) {
    if (before.lane() != later.lane()
        || later.nowMs() < before.nowMs() - Timeouts.ALERT_DEADLINE_MS) {
      epoch++;
      open.all().forEach(this::reconsider);
      open.table.forgetEndedRules();
    } else if (!before.unheard().equals(later.unheard())
        || !later.allowances().leavesOutSameSites(before.allowances())) {
      epoch++;
      onSitesChanged();
    }
    if (!before.hasWatermark() && later.hasWatermark()) {
      open.table.waitingFor(Blocker.BACKLOG).toList().forEach(open::wake);
    }
    if (endsSuspension(before, later)) {
      open.all().forEach(this::resume);
    }
  }

  /**
   * What is due already, or waits for a beat, a lookup or the log, will see the change in its turn.
   * So changes that follow each other closely cost no more than one.
   */
  private void onSitesChanged() {
    open.table
        .waitingFor(
            Blocker.SITE, Blocker.BACKLOG, Blocker.VERSION, Blocker.ANSWER, Blocker.COSTLY_KEY)
        .toList()
        .forEach(open::wake);
  }

  /** The rules or the clock have changed, which bears on every verdict. */
  private void reconsider(OpenKey key) {
    for (Obligation owed : key.obligations) {
      // Work for a rule whose span has changed could answer for windows that are no longer its own.
      if (owed.background != null && !isUnchanged(owed.background.member)) {
        owed.ends = Span.hull(owed.cancelBackground(), owed.ends);
        owed.awaits = Blocker.TURN;
      }
    }
    open.wake(key);
  }

  private void resume(OpenKey key) {
    Span suspended = key.hull(owed -> owed.suspended);
    if (suspended != null) {
      key.obligations.forEach(owed -> owed.suspended = null);
      key.fresh = suspended.hull(key.fresh);
      open.wake(key);
    }
  }

  /** Whether a preparing rule has been activated, has left, or has got a watermark. */
  private boolean endsSuspension(EvaluationContext before, EvaluationContext later) {
    for (LaneRule rule : before.lane().members()) {
      if (rule.isPreparing()
          && (!isUnchanged(rule)
              || !before.forRule(rule).hasWatermark() && later.forRule(rule).hasWatermark())) {
        return true;
      }
    }
    return false;
  }

  private boolean isUnchanged(LaneRule rule) {
    LaneRule now = state.lane().member(rule.id());
    return now != null && now.spec().equals(rule.spec());
  }

  /** Wakes what waited for this move of the beat or a watermark, or for a request that is lost. */
  void onMoved(boolean hasReconnected) {
    open.table.wakeExpected(open::wake);
    if (hasReconnected) {
      for (Obligation owed : open.table.waitingFor(Blocker.ANSWER, Blocker.COSTLY_KEY).toList()) {
        open.table.checkTimer(owed, open::wake);
      }
    }
  }
}

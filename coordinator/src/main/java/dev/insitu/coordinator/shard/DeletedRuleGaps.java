package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Time;

/** Lets the costly verdicts of a deleted rule be given up, once gap records stand for them. */
final class DeletedRuleGaps {
  /** A deleted rule still answers for its windows. A gap stands for a verdict that takes longer. */
  private static final long DELETED_RULE_PATIENCE_MS = 10_000;

  private final LaneState state;
  private final ShardEnvironment environment;

  DeletedRuleGaps(LaneState state, ShardEnvironment environment) {
    this.state = state;
    this.environment = environment;
  }

  boolean mayGiveUp(OpenKey key, OpenKey.Background costly) {
    return isAbandoned(costly) && isCoveredByGaps(key, costly);
  }

  private boolean isAbandoned(OpenKey.Background costly) {
    return state.context().nowMs() - costly.sinceMs > DELETED_RULE_PATIENCE_MS
        && costly.member.untilMs() < Time.MAX_TIME
        && environment.alertLog().rules().stream()
            .noneMatch(known -> known.rule().name().equals(costly.ruleName()));
  }

  /**
   * Whether the log has a gap for these windows at each site that may take part. If not, it
   * proposes one. The bounds are rough, so that the rule's other keys mostly need no further gap.
   */
  private boolean isCoveredByGaps(OpenKey key, OpenKey.Background costly) {
    if (costly.gapTicket != null && !costly.gapTicket.isDone()) {
      return false;
    }
    long fromMs =
        state.owedFromMs(key.state, costly.ends.hull(costly.deferred)) & -Time.COARSE_GRAIN_MS;
    long untilMs = costly.member.untilMs();
    boolean covered = true;
    for (KeyState.Party party : key.state.parties()) {
      String site = party.site.name();
      if (party.contributes() && !environment.alertLog().hasGap(site, fromMs, untilMs)) {
        Command.Gap gap = new Command.Gap(site, fromMs, untilMs, state.context().nowMs());
        costly.gapTicket = environment.proposer().propose(gap);
        covered = false;
      }
    }
    return covered;
  }
}

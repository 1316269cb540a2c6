package dev.insitu.coordinator.supervisor;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.Command;

/**
 * Sites measure the events that a preparing version needs beyond those which its lane has. So if
 * the version in force is in that lane, the measure leaves out all that both need.
 */
final class ReplacementCost {
  /** A bound that is raised by no more than this spares few events. */
  private static final double SMALL_RAISE = 1.1;

  private static final double UNMEASURED = Command.RuleProgress.UNMEASURED;

  private ReplacementCost() {}

  /** The new version's events a second, or {@code UNMEASURED} if they can't be told. */
  static double of(LaneRule next, double added, LaneRule old, double ofOld) {
    if (ofOld == UNMEASURED) {
      return UNMEASURED;
    } else if (needsAboutAllThatDid(next, old)) {
      return ofOld + added;
    }
    // It is then right within a factor of two.
    return added >= ofOld ? added : UNMEASURED;
  }

  private static boolean needsAboutAllThatDid(LaneRule next, LaneRule old) {
    return next.rule().withinMs() >= old.rule().withinMs()
        && next.spec().ranges().equals(old.spec().ranges())
        && next.filters().stream()
            .allMatch(
                own ->
                    old.filters().stream()
                        .anyMatch(
                            its ->
                                own.subject().equals(its.subject())
                                    && own.budget() <= SMALL_RAISE * its.budget()));
  }
}

package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.cluster.Topology;
import java.util.Optional;
import java.util.Set;

/**
 * This coordinator's one source of truth on who is alive. Immutable.
 *
 * @param assignment the same object for as long as it does not change
 * @param standby the same of the standby team, which has no members if there is none. It stands
 *     while no location serves.
 * @param silent the sites that a majority of the locations have probed in vain
 * @param unreachable the sites that their gateways have given up
 * @param unheard the sites that some owner leaves out of its verdicts
 * @param heardBeat every other site has been heard at or after this beat
 * @param slackMs what to add to timeouts, because this location is short of processor time
 */
public record ClusterView(
    Assignment assignment,
    Assignment standby,
    Set<String> silent,
    Set<String> unreachable,
    Set<String> unheard,
    long heardBeat,
    long slackMs) {

  /** Whether this coordinator is a live member of the standby team. */
  public boolean isStandby() {
    return standby.active();
  }

  /**
   * The assignment that this coordinator works by. A promotion and a demotion both leave its shards
   * and its gateways as they were, but for those of a member that has come or gone.
   */
  public Assignment work() {
    return isStandby() ? standby : assignment;
  }

  /**
   * Of three teams, the voter of the one that is neither active nor the standby, while the
   * standby's is there.
   */
  public Optional<String> sparedVoter(Topology topology) {
    int active = assignment.activeLocation();
    int second = standby.activeLocation();
    return topology.teams().size() == 3
            && assignment.isServing()
            && standby.isServing()
            && active != second
            && topology.voters().contains(standby.lead())
        ? Optional.of(topology.teams().get(3 - active - second).members().get(0))
        : Optional.empty();
  }
}

package dev.insitu.coordinator.liveness;

import java.util.Set;

/**
 * This coordinator's one source of truth on who is alive. Immutable.
 *
 * @param assignment the same object for as long as it does not change
 * @param silent the sites that a majority of the locations have probed in vain
 * @param unreachable the sites that their gateways have given up
 * @param unheard the sites that some owner leaves out of its verdicts
 * @param heardBeat every other site has been heard at or after this beat
 * @param slackMs what to add to timeouts, because this location is short of processor time
 */
public record ClusterView(
    Assignment assignment,
    Set<String> silent,
    Set<String> unreachable,
    Set<String> unheard,
    long heardBeat,
    long slackMs) {}

package dev.insitu.coordinator.alertlog;

import dev.insitu.protocol.Message;
import dev.insitu.rules.Rule;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * An immutable copy of the {@link Rulebook}, for other threads to read.
 *
 * @param versions for each name that a rule has or had, its versions by number
 * @param catalogVersions for each version that a site may have, what {@link #readableSince} gives
 * @param lossFoundMs when a site last showed that the log had gone back in time
 */
public record RuleSet(
    Message.Catalog catalog,
    List<RuleVersion> current,
    HeldRules held,
    Map<String, Map<Integer, Rule>> versions,
    Map<Long, Long> catalogVersions,
    FoundingVotes votes,
    OptionalLong lossFoundMs) {

  /**
   * The first version of the catalog under which a site's reports can be read, given the version
   * that the site has. It is {@link Long#MAX_VALUE} if the log doesn't know that one.
   */
  public long readableSince(long siteVersion) {
    return catalogVersions.getOrDefault(siteVersion, Long.MAX_VALUE);
  }

  Map<Integer, Rule> versionsOf(String name) {
    return versions.getOrDefault(name, Map.of());
  }

  /**
   * How long after its end an alert still bears on windows. It stands for the hits of every version
   * of its rule within QUIET, and its evidence keeps windows pending for one WITHIN.
   */
  long longestReachMs(String name) {
    long reachMs = 0;
    for (Rule version : versionsOf(name).values()) {
      reachMs = Math.max(reachMs, Math.max(version.quietMs(), version.withinMs()));
    }
    return reachMs;
  }
}

package dev.insitu.coordinator.alertlog;

import dev.insitu.protocol.Message;
import java.util.List;
import java.util.OptionalLong;

/**
 * An immutable copy of the {@link Rulebook}, for other threads to read.
 *
 * @param history may already show later changes
 * @param lossFoundMs when a site last showed that the log had gone back in time
 */
public record RuleSet(
    Message.Catalog catalog,
    List<RuleVersion> current,
    HeldRules held,
    RuleHistory history,
    FoundingVotes votes,
    OptionalLong lossFoundMs) {

  /**
   * The first version of the catalog under which a site's reports can be read, given the version
   * that the site has. It is {@link Long#MAX_VALUE} if the log doesn't know that one.
   */
  public long readableSince(long siteVersion) {
    return siteVersion == catalog.version() ? siteVersion : history.readableSince(siteVersion);
  }
}

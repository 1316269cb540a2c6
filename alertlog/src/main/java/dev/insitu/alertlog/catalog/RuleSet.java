package dev.insitu.alertlog.catalog;

import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * An immutable copy of the {@link Rulebook}, for other threads to read.
 *
 * @param named by name, every rule that is in force, preparing or refused
 * @param current the version of each that was activated last
 * @param untilMs for each version that lanes hold, the first end that it no longer answers for
 * @param history may already show later changes
 * @param lossFoundMs when a site last showed that the log had gone back in time
 */
public record RuleSet(
    Message.Catalog catalog,
    Map<String, NamedRule> named,
    List<RuleVersion> current,
    HeldRules held,
    Map<RuleHistory.VersionId, Long> untilMs,
    RuleHistory history,
    FoundingVotes votes,
    OptionalLong lossFoundMs) {

  /** A deletion, with the version that it ended and the instant that the log chose for it. */
  public record Deleted(int version, long fromMs) {}

  /** A rule that does not exist has no versions. */
  public NamedRule rule(String name) {
    return named.getOrDefault(name, NamedRule.none(name));
  }

  public boolean awaitsItsSet(String name) {
    return history.awaitsItsSet(rule(name));
  }

  /** By name, for the rules of open sets, the {@link ChangeSet#failure} of those that have one. */
  public Map<String, String> failedSets(long abandonedMs) {
    Map<String, String> failures = new HashMap<>();
    Set<String> seen = new HashSet<>();
    for (NamedRule rule : named.values()) {
      if (rule.preparing() != null && !seen.contains(rule.name())) {
        for (ChangeSet set : ChangeSet.of(rule, named.values(), history).stream().toList()) {
          List<String> names = set.members().stream().map(it -> it.rule().name()).toList();
          seen.addAll(names);
          set.failure(abandonedMs).ifPresent(why -> names.forEach(it -> failures.put(it, why)));
        }
      }
    }
    return failures;
  }

  public Optional<Deleted> lastDeleted(String name) {
    return history.lastDeleted(name);
  }

  /**
   * Whether the alert's version was replaced or deleted before its window ended. The alert's
   * proposer may not have heard so in time.
   */
  public boolean isSuperseded(Command.Alert alert) {
    Long ownUntilMs = untilMs.get(new RuleHistory.VersionId(alert.rule(), alert.version()));
    if (ownUntilMs != null && ownUntilMs <= alert.endMs()) {
      return true;
    }
    NamedRule rule = named.get(alert.rule());
    RuleVersion last = rule == null ? null : rule.current();
    return last != null && last.version() != alert.version() && last.fromMs() <= alert.endMs();
  }

  /**
   * The first version of the catalog under which a site's reports can be read, given the version
   * that the site has. It is {@link Long#MAX_VALUE} if the log doesn't know that one.
   */
  public long readableSince(long siteVersion) {
    return siteVersion == catalog.version() ? siteVersion : history.readableSince(siteVersion);
  }

  /** When the latest change of this rule was asked for, or 0. */
  public long lastAskedMs(String name) {
    return history.lastAskedMs(name);
  }

  /** The same, but from level 15 a restore's put has the date of the change that it brings back. */
  public long lastHeardMs(String name) {
    return history.lastHeardMs(name);
  }

  /** Whether the log would ignore a change that was asked for at this instant. */
  public boolean isOvertaken(String name, long askedMs) {
    return history.isOvertaken(name, askedMs);
  }

  /** The highest number that a version of this rule has had, or 0. */
  public int lastVersion(String name) {
    return history.of(name).lastVersion();
  }

  /** Among the versions of a deleted rule that lanes still hold, the one that ended last. */
  public Optional<LaneSpec.Member> lastRetired(String name) {
    return catalog.lanes().stream()
        .flatMap(lane -> lane.members().stream())
        .filter(
            member ->
                history
                    .rule(name, member.version())
                    .filter(rule -> rule.text().equals(member.text()))
                    .isPresent())
        .max(Comparator.comparingLong(LaneSpec.Member::untilMs));
  }

  /** Whether the rule was put in a set that lacks a member, and so may never become live. */
  public boolean awaitsFurtherPuts(NamedRule rule) {
    return ChangeSet.of(rule, named.values(), history).flatMap(ChangeSet::incomplete).isPresent();
  }
}

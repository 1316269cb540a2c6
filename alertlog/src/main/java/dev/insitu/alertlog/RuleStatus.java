package dev.insitu.alertlog;

import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.alertlog.catalog.RuleSet;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.list.ActionTallies;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ActionTally;
import dev.insitu.rules.Action;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Shadow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A rule as its users see it at one instant.
 *
 * @param unreachable the sites that it covers and that can't be heard
 * @param live the version in force, whose {@code fromMs} is never in the future
 * @param next a later version that is preparing or was refused
 * @param refusal why that was refused, if it was
 * @param lagMs how far the version in force is behind, or 0
 */
public record RuleStatus(
    String name,
    List<String> unreachable,
    @Nullable Version live,
    @Nullable Version next,
    @Nullable String refusal,
    long lagMs,
    @Nullable Acting acting) {
  /** The THEN of the version that is shown, and what all versions of the rule have done. */
  public record Acting(Action action, ActionTally tally, long addedInLastHour) {}

  public RuleStatus(
      String name,
      List<String> unreachable,
      @Nullable Version live,
      @Nullable Version next,
      @Nullable String refusal,
      long lagMs) {
    this(name, unreachable, live, next, refusal, lagMs, null);
  }

  /** Each outranks those after it. */
  public enum State {
    PENDING,
    PREPARING,
    LAGGING,
    REFUSED,
    LIVE
  }

  /**
   * A version, and what the {@code RuleSupervisor} has last logged of it.
   *
   * @param countsFromMs negative unless it says FROM NOW and has a lane
   */
  public record Version(
      Rule rule, int number, long fromMs, Command.RuleProgress progress, long countsFromMs) {
    public Version(Rule rule, int number, long fromMs, Command.RuleProgress progress) {
      this(rule, number, fromMs, progress, -1);
    }
  }

  /** Of every rule that is in force, preparing or refused. */
  public static List<RuleStatus> ofAll(
      AlertLogStateMachine alertLog, Collection<String> unheard, long nowMs) {
    RuleSet rules = alertLog.ruleSet();
    List<Rule> outgoing = rules.held().outgoing(nowMs);
    return rules.named().values().stream()
        .map(rule -> of(rule, outgoing, alertLog, unheard, nowMs))
        .toList();
  }

  private static RuleStatus of(
      NamedRule rule,
      List<Rule> outgoing,
      AlertLogStateMachine alertLog,
      Collection<String> unheard,
      long nowMs) {
    // The version that a rule replaces stays in force for a moment, and may cover other sites.
    List<Rule> covering = new ArrayList<>();
    outgoing.stream().filter(old -> old.name().equals(rule.name())).forEach(covering::add);
    rule.running().forEach(version -> covering.add(version.rule()));
    if (covering.isEmpty()) {
      covering.add(Objects.requireNonNull(rule.candidate()).rule());
    }
    boolean starting = rule.current() != null && rule.current().fromMs() > nowMs;
    RuleVersion live = starting ? rule.replaced() : rule.current();
    return new RuleStatus(
        rule.name(),
        unheard.stream().filter(site -> covering.stream().anyMatch(it -> it.covers(site))).toList(),
        live == null || live.fromMs() > nowMs ? null : version(live, alertLog),
        version(starting && rule.preparing() == null ? rule.current() : rule.candidate(), alertLog),
        starting ? null : rule.refusal(),
        live == null || live.fromMs() > nowMs ? 0 : lagMs(rule, alertLog),
        acting(live == null ? covering.get(0) : live.rule(), alertLog.actionTallies(), nowMs));
  }

  private static @Nullable Acting acting(Rule rule, ActionTallies tallies, long nowMs) {
    if (rule.action().isEmpty() || Shadow.isShadow(rule.name())) {
      return null;
    }
    ActionTally tally = tallies.of(rule.name());
    return new Acting(rule.action().get(), tally, tallies.addedInLastHour(tally, nowMs));
  }

  /** From an activation on, the log keeps the progress of only the later versions. */
  private static long lagMs(NamedRule rule, AlertLogStateMachine alertLog) {
    return rule.running().stream()
        .mapToLong(version -> alertLog.progressOf(version).lagMs())
        .reduce(0, Math::max);
  }

  private static @Nullable Version version(
      @Nullable RuleVersion version, AlertLogStateMachine alertLog) {
    return version == null
        ? null
        : new Version(
            version.rule(),
            version.version(),
            version.fromMs(),
            alertLog.progressOf(version),
            version.rule().fromNow()
                ? LaneSpec.shown(alertLog.ruleSet().held().countsFromMs(version.rule()))
                : -1);
  }

  /** See {@link NamedRule#tag}. */
  public String tag() {
    Version newest = Objects.requireNonNull(next != null ? next : live);
    return RuleVersion.tag(newest.number(), newest.rule().text());
  }

  public State state() {
    if (!unreachable.isEmpty()) {
      return State.PENDING;
    } else if (next != null && refusal == null) {
      return State.PREPARING;
    } else if (lagMs() > 0) {
      return State.LAGGING;
    }
    return refusal != null ? State.REFUSED : State.LIVE;
  }
}

package dev.insitu.site;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.RuleWatermark;
import dev.insitu.rules.Rule;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rules that a member holds at one moment, and how far it has got with each. */
public final class HeldRules {
  private final Collection<LaneCache> lanes;
  private final AdmissionControl admission;
  private final long nowMs;

  HeldRules(Collection<LaneCache> lanes, AdmissionControl admission, long nowMs) {
    this.lanes = lanes;
    this.admission = admission;
    this.nowMs = nowMs;
  }

  /** With those that are about to be. */
  public List<Rule> inForce() {
    return versions().filter(member -> member.untilMs() > nowMs).map(LaneRule::rule).toList();
  }

  /** The names of the rules in force, and of those that are still held for late events. */
  public Set<String> names() {
    return versions().map(member -> member.rule().name()).collect(Collectors.toSet());
  }

  /** The rules whose held events this site has yet to go through, so that their alerts wait. */
  public List<String> lagging() {
    return behind().map(rule -> rule.rule().name()).toList();
  }

  /** Those of them that can't go on for want of memory. */
  public List<LaneRule> withoutRoom() {
    return behind().filter(rule -> !admission.hasRoomFor(rule)).toList();
  }

  /** How far each version has got that lags here, retired ones included. */
  public Map<LaneRule, RuleWatermark> backlogs() {
    Map<LaneRule, RuleWatermark> backlogs = new LinkedHashMap<>();
    states()
        .filter(rule -> rule.watermark().lags())
        .forEach(rule -> backlogs.put(rule.rule, rule.watermark()));
    return backlogs;
  }

  private Stream<LaneRule> behind() {
    return states()
        .filter(rule -> !rule.keepsUp() && rule.rule.untilMs() > nowMs)
        .map(rule -> rule.rule);
  }

  private Stream<LaneRule> versions() {
    return lanes.stream().flatMap(cache -> cache.lane().members().stream());
  }

  private Stream<RuleState> states() {
    return lanes.stream().flatMap(cache -> cache.rules().stream());
  }
}

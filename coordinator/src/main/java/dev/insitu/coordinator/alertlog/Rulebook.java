package dev.insitu.coordinator.alertlog;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.LaneSpec;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The cluster's rules and the lanes that filter for them, as the replicated log has them. */
final class Rulebook {
  private final List<Schema> streams;
  private final Map<String, RuleVersion> current = new LinkedHashMap<>();
  private final Map<String, List<Rule>> versions = new HashMap<>();
  private final Map<String, Long> changedMs = new HashMap<>();
  private final Map<Integer, LaneSpec> lanes = new TreeMap<>();
  private Plan plan = Plan.ADAPTIVE;
  private Message.Catalog catalog = new Message.Catalog(0, List.of());
  private int nextLane;

  Rulebook(List<Schema> streams) {
    this.streams = streams;
  }

  boolean isFounded() {
    return catalog.version() > 0;
  }

  Message.Catalog catalog() {
    return catalog;
  }

  RuleSet ruleSet() {
    Map<String, List<Rule>> histories = new HashMap<>();
    versions.forEach((name, history) -> histories.put(name, List.copyOf(history)));
    return new RuleSet(catalog, List.copyOf(current.values()), histories);
  }

  void found(Command.Found found) {
    if (isFounded()) {
      return;
    }
    plan = found.plan();
    List<List<Rule>> groups =
        Lane.group(found.rules().stream().map(text -> Script.parseRule(text, streams)).toList());
    groups.forEach(
        group -> open(group.stream().map(rule -> enter(rule, Time.DAWN)).toList(), Time.DAWN));
    publish();
  }

  /** A new rule gets a lane of its own, so that the others' filters run on undisturbed. */
  void put(Command.PutRule put) {
    Rule rule = Script.parseRule(put.text(), streams);
    RuleVersion old = current.get(rule.name());
    if (old == null || !old.rule().equals(rule)) {
      long fromMs = inTurn(rule.name(), put.fromMs());
      retire(rule.name(), fromMs);
      open(List.of(enter(rule, fromMs)), fromMs);
      publish();
    }
  }

  void delete(Command.DeleteRule delete) {
    if (current.containsKey(delete.name())) {
      retire(delete.name(), inTurn(delete.name(), delete.fromMs()));
      publish();
    }
  }

  void refilter(Command.Refilter change) {
    LaneSpec old = lanes.get(change.lane());
    if (old == null || old.untilMs() != Time.FOREVER || change.fromMs() <= old.fromMs()) {
      return;
    }
    List<LaneSpec.Member> members = new ArrayList<>();
    for (int i = 0; i < old.members().size(); i++) {
      LaneSpec.Member member = old.members().get(i);
      if (member.untilMs() > change.fromMs()) {
        members.add(
            new LaneSpec.Member(
                member.text(), member.version(), change.filters().get(i), member.untilMs()));
      }
    }
    lanes.put(
        old.id(), new LaneSpec(old.id(), old.plan(), old.fromMs(), change.fromMs(), old.members()));
    open(members, change.fromMs());
    publish();
  }

  /** Drops the lanes whose last window is no longer judged. */
  void expire(long nowMs) {
    if (lanes.values().removeIf(lane -> lane.untilMs() < nowMs - Time.KEPT_MS)) {
      publish();
    }
  }

  /** Changes may cross on their way to the log. None takes effect before the one ahead of it. */
  private long inTurn(String name, long fromMs) {
    return changedMs.merge(name, fromMs, Math::max);
  }

  private LaneSpec.Member enter(Rule rule, long fromMs) {
    List<Rule> history = versions.computeIfAbsent(rule.name(), name -> new ArrayList<>());
    history.add(rule);
    current.put(rule.name(), new RuleVersion(rule, history.size(), fromMs));
    return new LaneSpec.Member(rule.text(), history.size(), 0, Time.FOREVER);
  }

  private void open(List<LaneSpec.Member> members, long fromMs) {
    lanes.put(nextLane, new LaneSpec(nextLane, plan, fromMs, Time.FOREVER, members));
    nextLane++;
  }

  private void retire(String name, long untilMs) {
    RuleVersion old = current.remove(name);
    if (old == null) {
      return;
    }
    lanes.replaceAll(
        (id, lane) -> {
          List<LaneSpec.Member> members =
              lane.members().stream()
                  .map(
                      member ->
                          member.text().equals(old.rule().text())
                              ? new LaneSpec.Member(
                                  member.text(),
                                  member.version(),
                                  member.filter(),
                                  Math.min(member.untilMs(), untilMs))
                              : member)
                  .toList();
          long lastMs = members.stream().mapToLong(LaneSpec.Member::untilMs).max().orElseThrow();
          return new LaneSpec(
              id, lane.plan(), lane.fromMs(), Math.min(lane.untilMs(), lastMs), members);
        });
  }

  private void publish() {
    catalog = new Message.Catalog(catalog.version() + 1, List.copyOf(lanes.values()));
  }
}

package dev.insitu.coordinator.alertlog;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.LaneSpec;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.wire.ByteWriter;
import dev.insitu.protocol.wire.Plain;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * The cluster's streams, its rules and the lanes that filter for them, as the replicated log has
 * them. It depends on nothing but its commands.
 */
final class Rulebook {

  private final Map<String, Schema> streams = new LinkedHashMap<>();
  private final Map<String, RuleVersion> current = new LinkedHashMap<>();
  private final Map<String, NavigableMap<Integer, Rule>> versions = new HashMap<>();
  private final Map<String, Long> changedMs = new HashMap<>();
  private final Map<Integer, LaneSpec> lanes = new TreeMap<>();
  private final Map<Long, Long> readableSince = new HashMap<>(Map.of(0L, 0L));
  private Plan plan = Plan.ADAPTIVE;
  private Message.Catalog catalog = Message.Catalog.NONE;
  private FoundingVotes votes = FoundingVotes.NONE;
  private int nextLane;
  private long foundedMs;

  /** When the newest catalog that was taken back from a site had last been changed. */
  private long recoveredThroughMs = Time.DAWN;

  private OptionalLong lossFoundMs = OptionalLong.empty();

  OptionalLong lossFoundMs() {
    return lossFoundMs;
  }

  boolean isFounded() {
    return catalog.version() > 0;
  }

  Message.Catalog catalog() {
    return catalog;
  }

  RuleSet ruleSet() {
    Map<String, Map<Integer, Rule>> histories = new HashMap<>();
    versions.forEach((name, history) -> histories.put(name, Map.copyOf(history)));
    return new RuleSet(
        catalog,
        List.copyOf(current.values()),
        histories,
        Map.copyOf(readableSince),
        votes,
        lossFoundMs);
  }

  void found(Command.Found found) {
    if (isFounded()) {
      return;
    }
    votes = votes.with(found);
    if (!votes.hasQuorum(found)) {
      return;
    }
    plan = found.plan();
    foundedMs = found.atMs();
    found.streams().forEach(stream -> streams.put(stream.name(), stream));
    List<List<Rule>> groups =
        Lane.group(found.rules().stream().flatMap(text -> parse(text).stream()).toList());
    groups.forEach(
        group -> open(group.stream().map(rule -> enter(rule, Time.DAWN)).toList(), Time.DAWN));
    publish(foundedMs);
  }

  void put(Command.PutStream put) {
    Schema wanted = put.stream();
    Schema old = streams.get(wanted.name());
    if (isFounded()
        && (old == null
            || (SchemaEvolution.refusal(old, wanted).isEmpty()
                && wanted.version() > old.version()))) {
      streams.merge(wanted.name(), wanted, SchemaEvolution::widen);
      publish(put.atMs());
    }
  }

  /** A new rule gets a lane of its own, so that the others' filters run on undisturbed. */
  void put(Command.PutRule put) {
    Rule rule = parse(put.text()).orElse(null);
    if (rule == null) {
      return;
    }
    RuleVersion old = current.get(rule.name());
    if (old == null || !old.rule().text().equals(rule.text())) {
      long fromMs = inTurn(rule.name(), put.fromMs());
      retire(rule.name(), fromMs);
      open(List.of(enter(rule, fromMs)), fromMs);
      publish(fromMs);
    }
  }

  void delete(Command.DeleteRule delete) {
    if (current.containsKey(delete.name())) {
      long fromMs = inTurn(delete.name(), delete.fromMs());
      retire(delete.name(), fromMs);
      publish(fromMs);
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
    publish(catalog.changedMs());
  }

  /** Drops the lanes whose last window is no longer judged. */
  void expire(long nowMs) {
    if (lanes.values().removeIf(lane -> lane.untilMs() < nowMs - Time.KEPT_MS)) {
      publish(catalog.changedMs());
    }
  }

  /**
   * Takes back what the log has lost from a site's catalog. Afterwards no lane has the id of one of
   * that catalog's, so nothing that a site said under it can be taken for something else.
   */
  void recover(Command.Recover recover) {
    Message.Catalog lost = recover.catalog();
    if (!isFounded() || readableSince.containsKey(lost.version())) {
      return;
    }
    boolean newest = lost.changedMs() > recoveredThroughMs;
    if (newest && catalog.changedMs() == foundedMs) {
      // All that the log has came from rules files, and those never overrule the cluster.
      streams.clear();
    }
    lost.streams().forEach(stream -> streams.merge(stream.name(), stream, SchemaEvolution::widen));
    int firstFree = lost.lanes().stream().mapToInt(LaneSpec::id).max().orElse(-1) + 1;
    nextLane = Math.max(nextLane, firstFree);
    if (newest) {
      recoveredThroughMs = lost.changedMs();
      lossFoundMs = OptionalLong.of(recover.atMs());
      rebaseOnto(lost);
    } else if (lanes.keySet().stream().anyMatch(id -> id < firstFree)) {
      reopen(List.copyOf(lanes.values()));
    }
    publish(
        Math.max(catalog.version(), lost.version()),
        Math.max(recover.atMs(), lost.changedMs() + 1));
    readableSince.put(lost.version(), catalog.version());
  }

  /** Takes the lost catalog's rules, and then repeats the changes that were made after it. */
  private void rebaseOnto(Message.Catalog lost) {
    Map<String, RuleVersion> own = Map.copyOf(current);
    current.clear();
    reopen(
        lost.lanes().stream()
            .map(this::readopt)
            .filter(lane -> !lane.members().isEmpty())
            .toList());
    new TreeMap<>(changedMs)
        .forEach(
            (name, fromMs) -> {
              if (fromMs > lost.changedMs()) {
                retire(name, fromMs);
                RuleVersion later = own.get(name);
                if (later != null) {
                  current.put(name, later);
                  open(
                      List.of(
                          new LaneSpec.Member(
                              later.rule().text(), later.version(), 0, Time.FOREVER)),
                      fromMs);
                }
              }
            });
  }

  /**
   * A rule keeps its version, and so its alerts keep their ids, unless the number was used again.
   */
  private LaneSpec readopt(LaneSpec lane) {
    List<LaneSpec.Member> members = new ArrayList<>();
    for (LaneSpec.Member member : lane.members()) {
      for (Rule rule : parse(member.text()).stream().toList()) {
        NavigableMap<Integer, Rule> history = versionsOf(rule.name());
        int version = member.version();
        while (!history.computeIfAbsent(version, free -> rule).text().equals(rule.text())) {
          version++;
        }
        members.add(new LaneSpec.Member(rule.text(), version, member.filter(), member.untilMs()));
        if (member.untilMs() == Time.FOREVER) {
          current.putIfAbsent(rule.name(), new RuleVersion(rule, version, lane.fromMs()));
        }
      }
    }
    return new LaneSpec(lane.id(), lane.plan(), lane.fromMs(), lane.untilMs(), members);
  }

  /** Replaces all lanes with these, under new ids. */
  private void reopen(List<LaneSpec> specs) {
    lanes.clear();
    for (LaneSpec lane : specs) {
      lanes.put(
          nextLane,
          new LaneSpec(nextLane, lane.plan(), lane.fromMs(), lane.untilMs(), lane.members()));
      nextLane++;
    }
  }

  /** A rule was checked before it was proposed, but perhaps against streams that were then lost. */
  private Optional<Rule> parse(String text) {
    try {
      return Optional.of(Script.parseRule(text, List.copyOf(streams.values())));
    } catch (RuleException unfit) {
      return Optional.empty();
    }
  }

  private NavigableMap<Integer, Rule> versionsOf(String name) {
    return versions.computeIfAbsent(name, unseen -> new TreeMap<>());
  }

  /** Changes may cross on their way to the log. None takes effect before the one ahead of it. */
  private long inTurn(String name, long fromMs) {
    return changedMs.merge(name, fromMs, Math::max);
  }

  private LaneSpec.Member enter(Rule rule, long fromMs) {
    NavigableMap<Integer, Rule> history = versionsOf(rule.name());
    int version = history.isEmpty() ? 1 : history.lastKey() + 1;
    history.put(version, rule);
    current.put(rule.name(), new RuleVersion(rule, version, fromMs));
    return new LaneSpec.Member(rule.text(), version, 0, Time.FOREVER);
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

  private void publish(long atMs) {
    publish(catalog.version(), atMs);
  }

  private void publish(long afterVersion, long atMs) {
    long changed = Math.max(catalog.changedMs(), atMs);
    List<Schema> schemas = List.copyOf(streams.values());
    List<LaneSpec> specs = List.copyOf(lanes.values());
    ByteWriter content = new ByteWriter();
    Plain.writeCatalog(content, new Message.Catalog(afterVersion, changed, schemas, specs));
    CRC32C checksum = new CRC32C();
    checksum.update(content.toByteArray());
    long count = (afterVersion >>> Integer.SIZE) + 1;
    catalog =
        new Message.Catalog(count << Integer.SIZE | checksum.getValue(), changed, schemas, specs);
    readableSince.put(catalog.version(), catalog.version());
  }
}

package dev.insitu.coordinator.alertlog;

import dev.insitu.protocol.Command;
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
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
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

  /** For each lane, the id of the next member. */
  private final Map<Integer, Integer> nextMembers = new HashMap<>();

  /**
   * Spares parsing a lane's rules for each one that joins. Only their keys and windows are read.
   */
  private final Map<String, Rule> parsed = new HashMap<>();

  private Plan plan = Plan.ADAPTIVE;
  private Message.Catalog catalog = Message.Catalog.NONE;
  private FoundingVotes votes = FoundingVotes.NONE;
  private int nextLane;
  private long foundedMs;

  /** When the newest catalog that was taken back from a site had last been changed. */
  private long recoveredThroughMs = Time.MIN_TIME;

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
        held(),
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
    found.rules().stream()
        .flatMap(text -> parse(text).stream())
        .forEach(rule -> join(rule, enter(rule, Time.MIN_TIME), 0, Time.MIN_TIME));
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

  void put(Command.PutRule put) {
    Rule rule = parse(put.text()).orElse(null);
    if (rule == null) {
      return;
    }
    RuleVersion old = current.get(rule.name());
    boolean isNew = old == null || !old.rule().text().equals(rule.text());
    if (isNew && held().refusal(rule, put.fromMs()).isEmpty()) {
      long fromMs = inTurn(rule.name(), put.fromMs());
      retire(rule.name(), fromMs);
      join(rule, enter(rule, fromMs), 0, fromMs);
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
    LaneSpec lane = lanes.get(change.lane());
    for (LaneSpec.Member old : lane == null ? List.<LaneSpec.Member>of() : lane.members()) {
      if (old.id() == change.rule()
          && old.untilMs() == Time.MAX_TIME
          && old.fromMs() < change.fromMs()
          && held().refusal(ruleOf(old), Time.MIN_TIME).isEmpty()) {
        changeMembers(each -> each.equals(old) ? old.endingBy(change.fromMs()) : each);
        add(change.lane(), old.text(), old.version(), change.filter(), change.fromMs());
        publish(catalog.changedMs());
      }
    }
  }

  /** Drops the members, and then the lanes, whose last window is no longer judged. */
  void expire(long nowMs) {
    long floorMs = nowMs - Time.KEPT_MS;
    if (lanes.values().stream()
        .flatMap(lane -> lane.members().stream())
        .anyMatch(member -> member.untilMs() < floorMs)) {
      lanes.replaceAll(
          (id, lane) ->
              lane.with(
                  lane.members().stream().filter(member -> member.untilMs() >= floorMs).toList()));
      lanes.values().removeIf(lane -> lane.members().isEmpty());
      nextMembers.keySet().retainAll(lanes.keySet());
      parsed
          .keySet()
          .retainAll(
              held().all().stream().map(held -> held.rule().text()).collect(Collectors.toSet()));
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
    parsed.clear();
    boolean newest = lost.changedMs() > recoveredThroughMs;
    // Rules files never overrule the cluster, so all that came from them alone gives way.
    boolean onlyFiles = newest && catalog.changedMs() == foundedMs;
    if (onlyFiles) {
      streams.clear();
    }
    lost.streams().forEach(stream -> streams.merge(stream.name(), stream, SchemaEvolution::widen));
    if (onlyFiles) {
      lost.lanes().stream()
          .flatMap(lane -> lane.members().stream())
          .forEach(
              member ->
                  parse(member.text())
                      .ifPresent(rule -> versionsOf(rule.name()).put(member.version(), rule)));
    }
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
                  join(later.rule(), later.version(), 0, fromMs);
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
        members.add(
            new LaneSpec.Member(
                member.id(),
                rule.text(),
                version,
                member.filter(),
                member.fromMs(),
                member.untilMs()));
        if (member.untilMs() == Time.MAX_TIME) {
          current.putIfAbsent(rule.name(), new RuleVersion(rule, version, member.fromMs()));
        }
      }
    }
    return lane.with(members);
  }

  /** Replaces all lanes with these, under new ids. */
  private void reopen(List<LaneSpec> specs) {
    lanes.clear();
    nextMembers.clear();
    for (LaneSpec lane : specs) {
      lanes.put(nextLane, new LaneSpec(nextLane, lane.plan(), lane.members()));
      nextMembers.put(
          nextLane, lane.members().stream().mapToInt(LaneSpec.Member::id).max().orElseThrow() + 1);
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

  /** Makes a rule the current one of its name, and returns its version. */
  private int enter(Rule rule, long fromMs) {
    NavigableMap<Integer, Rule> history = versionsOf(rule.name());
    int version = history.isEmpty() ? 1 : history.lastKey() + 1;
    history.put(version, rule);
    current.put(rule.name(), new RuleVersion(rule, version, fromMs));
    return version;
  }

  /** Puts a rule into the lane of its key, so that it finds the sites' indexes and claims ready. */
  private void join(Rule rule, int version, int filter, long fromMs) {
    int id = held().laneFor(rule, fromMs).orElseGet(() -> nextLane++);
    parsed.put(rule.text(), rule);
    lanes.putIfAbsent(id, new LaneSpec(id, plan, List.of()));
    add(id, rule.text(), version, filter, fromMs);
  }

  private HeldRules held() {
    List<HeldRules.Held> all = new ArrayList<>();
    for (LaneSpec lane : lanes.values()) {
      for (LaneSpec.Member member : lane.members()) {
        all.add(new HeldRules.Held(lane.id(), ruleOf(member), member.untilMs()));
      }
    }
    return new HeldRules(all);
  }

  private Rule ruleOf(LaneSpec.Member member) {
    return parsed.computeIfAbsent(member.text(), text -> parse(text).orElseThrow());
  }

  private void add(int id, String text, int version, int filter, long fromMs) {
    LaneSpec lane = Objects.requireNonNull(lanes.get(id));
    List<LaneSpec.Member> members = new ArrayList<>(lane.members());
    members.add(
        new LaneSpec.Member(
            nextMembers.merge(id, 1, Integer::sum) - 1,
            text,
            version,
            filter,
            fromMs,
            Time.MAX_TIME));
    lanes.put(id, lane.with(List.copyOf(members)));
  }

  private void retire(String name, long untilMs) {
    RuleVersion old = current.remove(name);
    if (old != null) {
      changeMembers(
          member -> member.text().equals(old.rule().text()) ? member.endingBy(untilMs) : member);
    }
  }

  private void changeMembers(UnaryOperator<LaneSpec.Member> change) {
    lanes.replaceAll((id, lane) -> lane.with(lane.members().stream().map(change).toList()));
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

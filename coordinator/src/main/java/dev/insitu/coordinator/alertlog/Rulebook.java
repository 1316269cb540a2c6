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
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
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
  private final RuleHistory history;
  private final Map<Integer, LaneSpec> lanes = new TreeMap<>();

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

  /** Starts from what the store holds. */
  Rulebook(KeyValueStore store) {
    history = new RuleHistory(store);
    StoredRulebook.read(store).ifPresent(this::restore);
  }

  private void restore(StoredRulebook stored) {
    catalog = stored.catalog();
    catalog.streams().forEach(stream -> streams.put(stream.name(), stream));
    for (LaneSpec lane : catalog.lanes()) {
      nextMembers.put(lane.id(), stored.nextMembers().get(lanes.size()));
      lanes.put(lane.id(), lane);
    }
    for (StoredRulebook.InForce rule : stored.current()) {
      current.put(
          rule.name(),
          new RuleVersion(
              history.rule(rule.name(), rule.version()).orElseThrow(),
              rule.version(),
              rule.fromMs()));
    }
    nextLane = stored.nextLane();
    plan = stored.plan();
    foundedMs = stored.foundedMs();
    recoveredThroughMs = stored.recoveredThroughMs();
    lossFoundMs = stored.lossFoundMs();
  }

  /** Call it after each command that has changed the catalog. */
  void save(KeyValueStore.Batch batch) {
    history.flush(batch);
    new StoredRulebook(
            catalog,
            current.values().stream()
                .map(it -> new StoredRulebook.InForce(it.rule().name(), it.version(), it.fromMs()))
                .toList(),
            lanes.keySet().stream().map(nextMembers::get).toList(),
            nextLane,
            plan,
            foundedMs,
            recoveredThroughMs,
            lossFoundMs)
        .write(batch);
  }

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
    Set<RuleHistory.VersionId> ids =
        lanes.values().stream()
            .flatMap(lane -> lane.members().stream())
            .map(member -> new RuleHistory.VersionId(ruleOf(member).name(), member.version()))
            .collect(Collectors.toSet());
    return new RuleSet(
        catalog, List.copyOf(current.values()), held(), history.view(ids), votes, lossFoundMs);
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
        && StreamLimit.hasRoom(catalog.streams(), wanted)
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
      long fromMs = history.changeInTurn(rule.name(), put.fromMs());
      retire(rule.name(), fromMs);
      join(rule, enter(rule, fromMs), 0, fromMs);
      publish(fromMs);
    }
  }

  void delete(Command.DeleteRule delete) {
    if (current.containsKey(delete.name())) {
      long fromMs = history.changeInTurn(delete.name(), delete.fromMs());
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

  /**
   * Gives every lane a new id. Sites then index and report their events anew, and coordinators
   * forget what they were told, as they must when a site has forgotten what it said.
   */
  void reopenLanes() {
    if (isFounded()) {
      reopen(List.copyOf(lanes.values()));
      publish(catalog.changedMs());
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
    if (!isFounded() || history.readableSince(lost.version()) != Long.MAX_VALUE) {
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
                  parse(member.text()).ifPresent(rule -> history.put(rule, member.version())));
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
    history.putReadableSince(lost.version(), catalog.version());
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
    history
        .changedAfter(lost.changedMs())
        .forEach(
            (name, fromMs) -> {
              retire(name, fromMs);
              RuleVersion later = own.get(name);
              if (later != null) {
                current.put(name, later);
                join(later.rule(), later.version(), 0, fromMs);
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
        int version = member.version();
        while (!history.rule(rule.name(), version).orElse(rule).text().equals(rule.text())) {
          version++;
        }
        if (history.rule(rule.name(), version).isEmpty()) {
          history.put(rule, version);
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

  /** Makes a rule the current one of its name, and returns its version. */
  private int enter(Rule rule, long fromMs) {
    int version = history.of(rule.name()).lastVersion() + 1;
    history.put(rule, version);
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
    history.putReadableSince(catalog.version(), catalog.version());
  }
}

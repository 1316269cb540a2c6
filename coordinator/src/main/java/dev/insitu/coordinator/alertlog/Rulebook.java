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
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * The cluster's streams, its rules and the lanes that filter for them, as the replicated log has
 * them. It depends on nothing but its commands.
 *
 * <p>A version that is put joins its lane as a preparing member. It is then activated, and retires
 * the version before it, or else it leaves again without a trace in the lanes.
 */
final class Rulebook {
  /** Refusals count against no limit, so only those of the latest puts are kept. */
  static final int MAX_REFUSALS = 100;

  private final Map<String, Schema> streams = new LinkedHashMap<>();
  private final Map<String, NamedRule> rules = new LinkedHashMap<>();
  private final RuleHistory history;
  private final LaneTable lanes = new LaneTable();

  /**
   * Spares parsing a lane's rules for each one that joins. Only their keys and windows are read.
   */
  private final Map<String, Rule> parsed = new HashMap<>();

  private Plan plan = Plan.ADAPTIVE;
  private Message.Catalog catalog = Message.Catalog.NONE;
  private FoundingVotes votes = FoundingVotes.NONE;

  private long foundedMs;

  /** When the newest catalog that was taken back from a site had last been changed. */
  private long recoveredThroughMs = Time.MIN_TIME;

  private OptionalLong lossFoundMs = OptionalLong.empty();

  /** Starts from what the store holds. */
  Rulebook(KeyValueStore store) {
    history = new RuleHistory(store);
    StoredRulebook.read(store, history).ifPresent(this::restore);
  }

  private void restore(StoredRulebook stored) {
    catalog = stored.catalog();
    catalog.streams().forEach(stream -> streams.put(stream.name(), stream));
    lanes.restore(catalog.lanes(), stored.nextMembers(), stored.nextLane());
    stored.rules().forEach(this::keep);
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
            List.copyOf(rules.values()),
            lanes.nextMembers(),
            lanes.nextLane(),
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

  /** Whether this version is preparing, or is the current one. */
  boolean isRunning(String name, int version) {
    return named(name).running().stream().anyMatch(running -> running.version() == version);
  }

  RuleSet ruleSet() {
    Set<RuleHistory.VersionId> ids =
        lanes
            .members()
            .map(member -> new RuleHistory.VersionId(ruleOf(member).name(), member.version()))
            .collect(Collectors.toSet());
    return new RuleSet(
        catalog,
        Collections.unmodifiableMap(new LinkedHashMap<>(rules)),
        rules.values().stream().map(NamedRule::current).filter(Objects::nonNull).toList(),
        held(),
        history.view(ids),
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
        .forEach(rule -> putInForce(enter(rule, Time.MIN_TIME)));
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
    if (rule == null || named(rule.name()).isAlready(rule.text())) {
      return;
    }
    if (named(rule.name()).hasCurrent(rule.text())) {
      dropCandidate(rule.name());
      publish(put.atMs());
    } else if (held().overtaking(rule.name()).refusal(rule, put.atMs()).isEmpty()) {
      prepare(enter(rule, put.atMs()));
      publish(put.atMs());
    }
  }

  void activate(Command.ActivateRule activate) {
    String name = activate.name();
    RuleVersion next = named(name).preparing();
    if (next != null && next.version() == activate.version()) {
      long fromMs =
          history.changeInTurn(name, next.fromMs(), Math.max(next.fromMs(), activate.fromMs()));
      endCurrent(name, fromMs);
      lanes.change(isPreparing(next), member -> member.liveFrom(fromMs));
      keep(named(name).withCandidate(null).withCurrent(next.from(fromMs)));
      publish(fromMs);
    }
  }

  void refuse(Command.RefuseRule refuse) {
    NamedRule rule = named(refuse.name());
    RuleVersion next = rule.preparing();
    if (next != null && next.version() == refuse.version()) {
      lanes.remove(isPreparing(next));
      keep(rule.refused(refuse.reason()));
      forgetOldRefusals();
      publish(refuse.atMs());
    }
  }

  private void forgetOldRefusals() {
    rules.values().stream()
        .filter(rule -> rule.refusal() != null)
        .map(rule -> Objects.requireNonNull(rule.candidate()))
        .sorted(Comparator.comparingLong(RuleVersion::fromMs).reversed())
        .skip(MAX_REFUSALS)
        .toList()
        .forEach(old -> dropCandidate(old.rule().name()));
  }

  void delete(Command.DeleteRule delete) {
    if (rules.containsKey(delete.name())) {
      long fromMs =
          named(delete.name()).current() == null
              ? delete.fromMs()
              : history.changeInTurn(delete.name(), delete.fromMs(), delete.fromMs());
      remove(delete.name(), fromMs);
      publish(fromMs);
    }
  }

  /**
   * Drops the retired versions that a rule's gap stands for, and returns whether there were any.
   */
  boolean abandon(Command.Gap gap) {
    Predicate<LaneSpec.Member> covered =
        member -> member.untilMs() <= gap.untilMs() && ruleOf(member).name().equals(gap.rule());
    boolean any = lanes.members().anyMatch(covered);
    if (any) {
      lanes.remove(covered);
      publish(catalog.changedMs());
    }
    return any;
  }

  void refilter(Command.Refilter change) {
    LaneSpec.Member old = lanes.member(change.lane(), change.rule()).orElse(null);
    if (old != null
        && !old.preparing()
        && old.untilMs() == Time.MAX_TIME
        && old.fromMs() < change.fromMs()
        && held().refusal(ruleOf(old), Time.MIN_TIME).isEmpty()) {
      lanes.change(old::equals, member -> member.endingBy(change.fromMs()));
      RuleVersion successor = new RuleVersion(ruleOf(old), old.version(), change.fromMs());
      lanes.add(change.lane(), successor, change.filter(), false);
      publish(catalog.changedMs());
    }
  }

  /**
   * Gives every lane a new id. Sites then index and report their events anew, and coordinators
   * forget what they were told, as they must when a site has forgotten what it said.
   */
  void reopenLanes() {
    if (isFounded()) {
      lanes.reopen(lanes.all());
      publish(catalog.changedMs());
    }
  }

  /** Drops the members, and then the lanes, whose last window is no longer judged. */
  void expire(long nowMs) {
    long floorMs = nowMs - Time.KEPT_MS;
    if (lanes.members().anyMatch(member -> member.untilMs() < floorMs)) {
      lanes.remove(member -> member.untilMs() < floorMs);
      rules.replaceAll((name, rule) -> rule.forgetBefore(floorMs));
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
    lanes.skipTo(firstFree);
    if (newest) {
      recoveredThroughMs = lost.changedMs();
      lossFoundMs = OptionalLong.of(recover.atMs());
      rebaseOnto(lost);
    } else if (lanes.all().stream().anyMatch(lane -> lane.id() < firstFree)) {
      lanes.reopen(lanes.all());
    }
    publish(
        Math.max(catalog.version(), lost.version()),
        Math.max(recover.atMs(), lost.changedMs() + 1));
    history.putReadableSince(lost.version(), catalog.version());
  }

  /** Takes the lost catalog's rules, and then repeats the changes that were made after it. */
  private void rebaseOnto(Message.Catalog lost) {
    Map<String, NamedRule> own = new LinkedHashMap<>(rules);
    rules.clear();
    lanes.reopen(
        lost.lanes().stream()
            .map(this::readopt)
            .filter(lane -> !lane.members().isEmpty())
            .toList());
    history
        .changedAfter(lost.changedMs())
        .forEach(
            (name, fromMs) -> {
              remove(name, fromMs);
              RuleVersion later = own.getOrDefault(name, NamedRule.none(name)).current();
              if (later != null) {
                putInForce(later);
              }
            });
    for (NamedRule rule : own.values()) {
      RuleVersion later = rule.preparing();
      if (later != null && later.fromMs() > lost.changedMs()) {
        dropCandidate(rule.name());
        if (!named(rule.name()).hasCurrent(later.rule().text())) {
          prepare(later);
        }
      }
    }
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
        members.add(member.withVersion(version));
        NamedRule known = named(rule.name());
        RuleVersion adopted = new RuleVersion(rule, version, member.fromMs());
        if (member.preparing()) {
          keep(known.withCandidate(adopted));
        } else if (member.untilMs() == Time.MAX_TIME && known.current() == null) {
          keep(known.withCurrent(adopted));
        }
      }
    }
    return lane.with(members);
  }

  /** A rule was checked before it was proposed, but perhaps against streams that were then lost. */
  private Optional<Rule> parse(String text) {
    try {
      return Optional.of(Script.parseRule(text, List.copyOf(streams.values())));
    } catch (RuleException unfit) {
      return Optional.empty();
    }
  }

  /** Gives a rule the next version of its name. */
  private RuleVersion enter(Rule rule, long fromMs) {
    int version = history.of(rule.name()).lastVersion() + 1;
    history.put(rule, version);
    return new RuleVersion(rule, version, fromMs);
  }

  /** Only for a rule that has no current version. */
  private void putInForce(RuleVersion version) {
    join(version, false);
    keep(named(version.rule().name()).withCurrent(version));
  }

  private void prepare(RuleVersion version) {
    dropCandidate(version.rule().name());
    join(version, true);
    keep(named(version.rule().name()).withCandidate(version));
  }

  /** Puts a rule into the lane of its key, so that it finds the sites' indexes and claims ready. */
  private void join(RuleVersion version, boolean preparing) {
    int lane = held().laneFor(version.rule(), version.fromMs()).orElseGet(() -> lanes.open(plan));
    parsed.put(version.rule().text(), version.rule());
    lanes.add(lane, version, 0, preparing);
  }

  /** Cancels a preparation, or forgets a refusal. */
  private void dropCandidate(String name) {
    RuleVersion preparing = named(name).preparing();
    if (preparing != null) {
      lanes.remove(isPreparing(preparing));
    }
    keep(named(name).withCandidate(null));
  }

  private void endCurrent(String name, long untilMs) {
    NamedRule rule = named(name);
    lanes.change(member -> rule.hasCurrent(member.text()), member -> member.endingBy(untilMs));
  }

  private void remove(String name, long untilMs) {
    dropCandidate(name);
    endCurrent(name, untilMs);
    rules.remove(name);
  }

  private static Predicate<LaneSpec.Member> isPreparing(RuleVersion version) {
    return member -> member.preparing() && member.text().equals(version.rule().text());
  }

  private NamedRule named(String name) {
    return rules.getOrDefault(name, NamedRule.none(name));
  }

  private void keep(NamedRule rule) {
    if (rule.current() == null && rule.candidate() == null) {
      rules.remove(rule.name());
    } else {
      rules.put(rule.name(), rule);
    }
  }

  private HeldRules held() {
    List<HeldRules.Held> all = new ArrayList<>();
    for (LaneSpec lane : lanes.all()) {
      for (LaneSpec.Member member : lane.members()) {
        all.add(
            new HeldRules.Held(lane.id(), ruleOf(member), member.untilMs(), member.preparing()));
      }
    }
    return new HeldRules(all);
  }

  private Rule ruleOf(LaneSpec.Member member) {
    return parsed.computeIfAbsent(member.text(), text -> parse(text).orElseThrow());
  }

  private void publish(long atMs) {
    publish(catalog.version(), atMs);
  }

  private void publish(long afterVersion, long atMs) {
    long changed = Math.max(catalog.changedMs(), atMs);
    List<Schema> schemas = List.copyOf(streams.values());
    List<LaneSpec> specs = lanes.all();
    parsed
        .keySet()
        .retainAll(lanes.members().map(LaneSpec.Member::text).collect(Collectors.toSet()));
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

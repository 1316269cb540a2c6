package dev.insitu.alertlog.catalog;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.catalog.FilterChoice;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.protocol.proto.DeclareTable;
import dev.insitu.protocol.proto.SavedRule;
import dev.insitu.protocol.proto.SiteRemoval;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The cluster's streams, its rules and the lanes that filter for them, as the replicated log has
 * them. It depends on nothing but its commands.
 */
public final class Rulebook {
  /** Time for an activation to reach the other coordinators before it takes effect. */
  public static final long NOTICE_MS = 1_000;

  private final Map<String, Schema> streams = new LinkedHashMap<>();

  private final RuleHistory history;
  private final LaneTable lanes = new LaneTable();

  private final RuleTable rules;

  private Plan plan = Plan.ADAPTIVE;
  private Message.Catalog catalog = Message.Catalog.NONE;
  private CatalogExtras extras = CatalogExtras.getDefaultInstance();
  private FoundingVotes votes = FoundingVotes.NONE;

  private long foundedMs;

  /** A site's catalog is taken back only if it was changed after this. */
  private long recoveredThroughMs = Time.MIN_TIME;

  private OptionalLong lossFoundMs = OptionalLong.empty();

  /** Starts from what the store holds. */
  public Rulebook(KeyValueStore store) {
    history = new RuleHistory(store);
    rules =
        new RuleTable(
            history,
            lanes,
            this::parse,
            () -> plan,
            this::level,
            this::firstFilter,
            this::sureFoundedMs);
    StoredRulebook.read(store, history).ifPresent(this::restore);
  }

  /** A log that was lost may have been founded again, long after the sites began to save. */
  private long sureFoundedMs() {
    return lossFoundMs.isPresent() ? Time.MIN_TIME : foundedMs;
  }

  private void restore(StoredRulebook stored) {
    catalog = stored.catalog();
    extras = catalog.extras();
    catalog.streams().forEach(stream -> streams.put(stream.name(), stream));
    lanes.restore(catalog.lanes(), stored.nextMembers(), stored.nextLane());
    stored.rules().forEach(rules::keep);
    plan = stored.plan();
    foundedMs = stored.foundedMs();
    recoveredThroughMs = stored.recoveredThroughMs();
    lossFoundMs = stored.lossFoundMs();
  }

  /** Call it after each command that has changed the catalog. */
  public void save(KeyValueStore.Batch batch) {
    history.flush(batch);
    new StoredRulebook(
            catalog,
            List.copyOf(rules.all().values()),
            lanes.nextMembers(),
            lanes.nextLane(),
            plan,
            foundedMs,
            recoveredThroughMs,
            lossFoundMs)
        .write(batch);
  }

  /** Call it after a command that has left the catalog as it was. */
  public void saveHistory(KeyValueStore.Batch batch) {
    catalog.streams().forEach(stream -> streams.put(stream.name(), stream));
    history.flush(batch);
  }

  public void noteAlerted(KeyValueStore.Batch batch, Command.Alert alert) {
    history.noteAlerted(batch, alert.rule(), alert.version());
    // An event that is dated ahead puts off no change, since that would then lie in the future.
    history.noteAnswered(
        batch, alert.rule(), Math.min(alert.endMs(), alert.asOfMs() + Time.CLOCK_TOLERANCE_MS));
  }

  public OptionalLong lossFoundMs() {
    return lossFoundMs;
  }

  boolean isFounded() {
    return catalog.version() > 0;
  }

  public Message.Catalog catalog() {
    return catalog;
  }

  /** Whether this version is preparing, or is the current one. */
  public boolean isRunning(String name, int version) {
    return rules.named(name).running().stream().anyMatch(running -> running.version() == version);
  }

  public AnsweredWindows windows() {
    return new AnsweredWindows(rules, lanes);
  }

  public VersionChanges versions() {
    return new VersionChanges(rules, history, this::parse, this::publish);
  }

  public RuleSet ruleSet() {
    Map<RuleHistory.VersionId, Long> untilMs =
        lanes
            .members()
            .collect(
                Collectors.toUnmodifiableMap(
                    member ->
                        new RuleHistory.VersionId(rules.ruleOf(member).name(), member.version()),
                    LaneSpec.Member::untilMs,
                    Math::max));
    Map<String, NamedRule> named = rules.all();
    return new RuleSet(
        catalog,
        named,
        named.values().stream().map(NamedRule::current).filter(Objects::nonNull).toList(),
        rules.held(),
        untilMs,
        history.view(untilMs.keySet()),
        votes,
        lossFoundMs);
  }

  public void found(Command.Found found) {
    if (isFounded()) {
      return;
    }
    votes = votes.with(found);
    if (!votes.hasQuorum(found)) {
      return;
    }
    plan = found.plan();
    setLevel(found.level());
    allowFinerSums(found.finerSums());
    foundedMs = found.atMs();
    found.streams().forEach(stream -> streams.put(stream.name(), stream));
    extras =
        DeclaredTables.with(
            extras,
            found.rules().stream().filter(TableSchema::isText).map(Script::parseTable).toList());
    found.rules().stream()
        .filter(text -> !TableSchema.isText(text))
        .flatMap(text -> parse(text).stream())
        .forEach(rule -> rules.putInForce(rules.enter(rule, Time.MIN_TIME)));
    // The same files of the same founding come back after the restore of a copy.
    recoveredThroughMs = -foundedMs - 1;
    publish(-foundedMs);
  }

  public void put(Command.PutStream put) {
    Schema wanted = put.stream();
    Schema old = streams.get(wanted.name());
    Schema later =
        old == null
            ? wanted
            : SchemaEvolution.widen(old, wanted).withLateness(LatenessChange.of(old, put, level()));
    if (canTake(put) && !later.equals(old)) {
      streams.put(wanted.name(), later);
      if (old != null && !old.lateness().equals(later.lateness())) {
        rules.clearParsed();
      }
      publish(put.atMs());
    }
  }

  boolean canTake(Command.PutStream put) {
    Schema wanted = put.stream();
    Schema old = streams.get(wanted.name());
    return isFounded()
        && StreamLimit.hasRoom(catalog.streams(), wanted)
        && (old == null
            || SchemaEvolution.refusal(old, wanted)
                .or(() -> LatenessChange.refusal(old, put))
                .isEmpty())
        && (!level().allows(FeatureLevel.V16)
            || LatenessChange.refusal(rules.all().values(), catalog.streams(), wanted).isEmpty())
        && (!level().allows(FeatureLevel.V12)
            || CapturedWords.refusal(rules.held(), catalog.streams(), wanted).isEmpty());
  }

  public void declare(DeclareTable declare) {
    TableSchema wanted = Script.parseTable(declare.getText());
    CatalogExtras later = DeclaredTables.with(extras, List.of(wanted));
    if (canTake(wanted) && !later.equals(extras)) {
      extras = later;
      publish(declare.getAtMs());
    }
  }

  boolean canTake(TableSchema wanted) {
    return isFounded()
        && level().allows(FeatureLevel.V15)
        && DeclaredTables.refusal(catalog, wanted).isEmpty();
  }

  /** Adds a backup's version to the history. */
  public void remember(SavedRule saved) {
    history.restored().remember(saved, isRunning(saved.getName(), saved.getVersion()), level());
    if (level().allows(FeatureLevel.V16)) {
      // The events of its alerts have values in its hidden columns, even if it is not put again.
      List<Schema> before = List.copyOf(streams.values());
      if (parse(saved.getText()).isPresent() && !before.equals(List.copyOf(streams.values()))) {
        publish(catalog.changedMs());
      }
    }
  }

  /**
   * Drops the retired versions that a rule's gap stands for, and returns whether there were any.
   */
  public boolean abandon(Command.Gap gap) {
    Predicate<LaneSpec.Member> covered =
        member ->
            member.untilMs() <= gap.untilMs() && rules.ruleOf(member).name().equals(gap.rule());
    boolean any = lanes.members().anyMatch(covered);
    if (any) {
      lanes.remove(covered);
      publish(catalog.changedMs());
    }
    return any;
  }

  public void refilter(Command.Refilter change) {
    LaneSpec.Member old = lanes.member(change.lane(), change.rule()).orElse(null);
    if (old != null
        && !old.preparing()
        && old.untilMs() == Time.MAX_TIME
        && old.fromMs() < change.fromMs()
        && rules.held().refusal(rules.ruleOf(old), Time.MIN_TIME).isEmpty()) {
      lanes.change(old::equals, member -> member.endingBy(change.fromMs()));
      RuleVersion successor = new RuleVersion(rules.ruleOf(old), old.version(), change.fromMs());
      lanes.add(change.lane(), successor, change.filter(), change.ranges(), false);
      publish(catalog.changedMs());
    }
  }

  /**
   * Gives every lane a new id. Sites then index and report their events anew, and coordinators
   * forget what they were told, as they must when a site has forgotten what it said.
   */
  public void reopenLanes() {
    if (isFounded()) {
      lanes.reopen(lanes.all());
      publish(catalog.changedMs());
    }
  }

  public void raise(FeatureLevel level, boolean finerSums) {
    if (isFounded() && !catalog.level().allows(level)) {
      if (level.allows(FeatureLevel.V16) && !level().allows(FeatureLevel.V16)) {
        lanes.reopenIf(
            lane -> lane.members().stream().map(rules::ruleOf).anyMatch(Rulebook::wasMisread));
      }
      setLevel(level);
      allowFinerSums(finerSums);
      publish(catalog.changedMs());
    }
  }

  /**
   * Builds below level 16 took all bounds for each key for the same, and spelt some foreign numbers
   * as domestic ones. So what sites have said under such a rule may be false.
   */
  private static boolean wasMisread(Rule rule) {
    return Filter.hasBoundForEachKey(rule) || Script.functionsOfLevel15(rule).contains("E164");
  }

  /** The catalog has it only once the command in hand is published. */
  private FeatureLevel level() {
    return extras.getLevel() == 0 ? FeatureLevel.V8 : FeatureLevel.of(extras.getLevel());
  }

  private void setLevel(FeatureLevel level) {
    if (!level.allows(FeatureLevel.V13)) {
      lanes.dropGraces();
    }
    extras =
        level == FeatureLevel.V8
            ? CatalogExtras.getDefaultInstance()
            : extras.toBuilder().setLevel(level.number()).build();
    allowFinerSums(extras.getFinerSums());
  }

  private void allowFinerSums(boolean isWanted) {
    extras = extras.toBuilder().setFinerSums(isWanted && level().allows(FeatureLevel.V15)).build();
  }

  private FilterChoice firstFilter(Rule rule) {
    return extras.getFinerSums() ? FilterChoice.finest(rule) : FilterChoice.first(rule, level());
  }

  /**
   * A list has got its first version, which earlier events are tested against too. So the lanes
   * that test it begin anew, unless it is as empty as the list was before.
   */
  public void noteFilled(String list, boolean isEmpty) {
    CatalogExtras.Builder more = CatalogExtras.newBuilder().addFilledLists(list);
    boolean goesOn = isEmpty && level().allows(FeatureLevel.V16);
    addFilled((goesOn ? more.addBeganEmpty(list) : more).build(), !goesOn);
    publish(catalog.changedMs());
  }

  /** A site's archives go by how a list began, so lanes can't go on if that is news either. */
  private void addFilled(CatalogExtras more, boolean reopens) {
    SortedSet<String> filled = new TreeSet<>(extras.getFilledListsList());
    SortedSet<String> beganEmpty = new TreeSet<>(extras.getBeganEmptyList());
    for (String list : more.getFilledListsList()) {
      boolean isNews =
          more.getBeganEmptyList().contains(list) ? beganEmpty.add(list) : beganEmpty.remove(list);
      if ((filled.add(list) || isNews) && reopens) {
        lanes.reopenIf(lane -> rules.listsOf(lane).contains(list));
      }
    }
    extras =
        extras.toBuilder()
            .clearFilledLists()
            .addAllFilledLists(filled)
            .clearBeganEmpty()
            .addAllBeganEmpty(beganEmpty)
            .build();
  }

  /** Has the catalog tell when sites were removed, unless it knows of earlier instants. */
  public void noteRemovals(List<SiteRemoval> removals) {
    CatalogExtras before = extras;
    addRemovals(removals);
    if (!extras.equals(before)) {
      publish(catalog.changedMs());
    }
  }

  private void addRemovals(List<SiteRemoval> removals) {
    if (level().allows(FeatureLevel.V13)) {
      Map<String, SiteRemoval> first = new TreeMap<>();
      Stream.concat(extras.getRemovalsList().stream(), removals.stream())
          .sorted(Comparator.comparingLong(SiteRemoval::getAtMs))
          .forEach(removal -> first.putIfAbsent(removal.getSite(), removal));
      extras = extras.toBuilder().clearRemovals().addAllRemovals(first.values()).build();
    }
  }

  /** Gives the catalog a new version with the same content. */
  public void publishAgain() {
    if (isFounded()) {
      publish(catalog.changedMs());
    }
  }

  /** Drops the members, and then the lanes, whose last window is no longer judged. */
  public void expire(long nowMs) {
    long floorMs = nowMs - Time.KEPT_MS;
    if (lanes.removeEndedBefore(member -> floorMs - rules.extraLateMs(member, nowMs))) {
      rules.forgetBefore(
          floorMs - lanes.longestGraceMs() - Lateness.extraMs(streams.values(), nowMs));
      publish(catalog.changedMs());
    }
  }

  /**
   * Takes back what the log has lost from a site's catalog. Afterwards no lane has the id of one of
   * that catalog's, so nothing that a site said under it can be taken for something else.
   *
   * @param leastVersion the least number for the versions that were put since, unless they have
   *     alerted
   */
  public void recover(Command.Recover recover, int leastVersion) {
    Message.Catalog lost = recover.catalog();
    if (!isFounded() || history.readableSince(lost.version()) != Long.MAX_VALUE) {
      return;
    }
    rules.clearParsed();
    boolean wasEmptied = lossFoundMs.isEmpty() && lost.beganMs() < foundedMs;
    boolean newest = lost.changedMs() > recoveredThroughMs;
    // Rules files never overrule the cluster, so all that came from them alone gives way.
    boolean onlyFiles = newest && catalog.changedMs() == -foundedMs;
    if (onlyFiles) {
      streams.clear();
      extras = extras.toBuilder().clearTables().build();
    }
    setLevel(onlyFiles ? lost.level() : leastLevel(wasEmptied).max(lost.level()));
    allowFinerSums(extras.getFinerSums() || lost.extras().getFinerSums());
    lost.streams().forEach(stream -> streams.merge(stream.name(), stream, LatenessChange::merged));
    extras = DeclaredTables.with(extras, lost.tables());
    CatalogMerge merge = new CatalogMerge(catalog, history.stamps(), lost, newest);
    boolean merges = newest || merge.bringsLaterChange();
    if (merges) {
      for (LaneSpec lane : lost.lanes()) {
        for (LaneSpec.Member member : lane.members()) {
          // A lost version takes its number back, unless the ids of this log's alerts hold that.
          parse(member.text())
              .filter(rule -> onlyFiles || !history.hasAlerted(rule.name(), member.version()))
              .ifPresent(rule -> history.put(rule, member.version()));
        }
      }
    }

    int firstFree = lost.lanes().stream().mapToInt(LaneSpec::id).max().orElse(-1) + 1;
    lanes.skipTo(firstFree);
    // Another log that began after this one has used offsets of its own, whatever rules it had.
    if (merges || lost.beganMs() > catalog.beganMs()) {
      lossFoundMs = OptionalLong.of(recover.atMs());
    }
    if (merges) {
      recoveredThroughMs = Math.max(recoveredThroughMs, lost.changedMs());
      new RuleRebase(rules, history, lanes, this::parse).onto(merge, leastVersion, wasEmptied);
    } else if (lanes.all().stream().anyMatch(lane -> lane.id() < firstFree)) {
      lanes.reopen(lanes.all());
    }
    if (level().allows(FeatureLevel.V17)) {
      merge.forgotten().ifPresent(it -> extras = extras.toBuilder().setForgotten(it).build());
    }
    addFilled(lost.extras(), true);
    addRemovals(lost.extras().getRemovalsList());
    // The result is only just newer than its parts. Dated now, an old catalog that was taken back
    // would later overrule the changes that it never knew of.
    long changedMs = Math.max(lost.changedMs(), onlyFiles ? Time.MIN_TIME : catalog.changedMs());
    publish(Math.max(catalog.version(), lost.version()), changedMs + 1);
    history.putReadableSince(lost.version(), catalog.version());
  }

  /**
   * An emptied log was founded at the newest level, which the cluster may not have reached.
   * Whatever clients have put since needs no more than level 10.
   */
  private FeatureLevel leastLevel(boolean wasEmptied) {
    return wasEmptied && catalog.level().allows(FeatureLevel.V12)
        ? FeatureLevel.V10
        : catalog.level();
  }

  /** A rule was checked before it was proposed, but perhaps against streams that were then lost. */
  private Optional<Rule> parse(String text) {
    try {
      Rule rule = Script.parseRule(text, List.copyOf(streams.values()), tables());
      // Its hidden columns keep their places from now on, unless the command publishes nothing.
      rule.stream().sources().forEach(stream -> streams.put(stream.name(), stream));
      return Optional.of(rule);
    } catch (RuleException unfit) {
      return Optional.empty();
    }
  }

  private List<TableSchema> tables() {
    return extras.getTablesList().stream().map(Script::parseTable).toList();
  }

  private void publish(long atMs) {
    publish(catalog.version(), Math.max(catalog.changedMs(), atMs));
  }

  private void publish(long afterVersion, long changed) {
    if (streams.values().stream().anyMatch(stream -> !stream.lateness().isDeclaredUsual())) {
      rules.archiveLateLanes();
    }
    List<Schema> schemas = List.copyOf(streams.values());
    List<LaneSpec> specs = lanes.all();
    rules.trimParsed();
    if (extras.getLevel() > 0) {
      extras =
          extras.toBuilder()
              .clearStamps()
              .addAllStamps(
                  CatalogMerge.carried(
                      history.stamps(),
                      level().allows(FeatureLevel.V15) ? rules.all().keySet() : Set.of()))
              .build();
    }
    long wantedMs =
        rules.all().values().stream().mapToLong(NamedRule::wantedWindowMs).max().orElse(0);
    long beganMs = lossFoundMs.orElse(foundedMs);
    ByteWriter content = new ByteWriter();
    Plain.writeCatalog(
        content,
        new Message.Catalog(
            afterVersion,
            changed,
            beganMs,
            recoveredThroughMs,
            schemas,
            specs,
            wantedMs,
            "",
            extras));
    CRC32C checksum = new CRC32C();
    checksum.update(content.toByteArray());
    long count = (afterVersion >>> Integer.SIZE) + 1;
    catalog =
        new Message.Catalog(
            count << Integer.SIZE | checksum.getValue(),
            changed,
            beganMs,
            recoveredThroughMs,
            schemas,
            specs,
            wantedMs,
            "",
            extras);
    history.putReadableSince(catalog.version(), catalog.version());
  }
}

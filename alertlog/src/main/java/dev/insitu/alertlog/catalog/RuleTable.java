package dev.insitu.alertlog.catalog;

import dev.insitu.protocol.catalog.FilterChoice;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.Selection;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Rule;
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
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The versions of each rule of the {@link Rulebook}, which it keeps in step with the lanes.
 *
 * <p>A version that is put joins its lane as a preparing member. It is then activated, and retires
 * the version before it, or else it leaves again without a trace in the lanes.
 */
final class RuleTable {
  /** Refusals count against no limit, so only those of the latest puts are kept. */
  static final int MAX_REFUSALS = 100;

  private final Map<String, NamedRule> rules = new LinkedHashMap<>();
  private final RuleHistory history;
  private final LaneTable lanes;
  private final Function<String, Optional<Rule>> parser;
  private final Supplier<Plan> plan;
  private final Supplier<FeatureLevel> level;
  private final Function<Rule, FilterChoice> firstFilter;
  private final LongSupplier foundedMs;

  /**
   * Spares parsing a lane's rules for each one that joins. Only their keys, windows and lateness
   * are read.
   */
  private final Map<String, Rule> parsed = new HashMap<>();

  RuleTable(
      RuleHistory history,
      LaneTable lanes,
      Function<String, Optional<Rule>> parser,
      Supplier<Plan> plan,
      Supplier<FeatureLevel> level,
      Function<Rule, FilterChoice> firstFilter,
      LongSupplier foundedMs) {
    this.firstFilter = firstFilter;
    this.history = history;
    this.lanes = lanes;
    this.parser = parser;
    this.plan = plan;
    this.level = level;
    this.foundedMs = foundedMs;
  }

  /** A copy, by name and in the order in which the names came. */
  Map<String, NamedRule> all() {
    return Collections.unmodifiableMap(new LinkedHashMap<>(rules));
  }

  FeatureLevel level() {
    return level.get();
  }

  NamedRule named(String name) {
    return rules.getOrDefault(name, NamedRule.none(name));
  }

  HeldRules held() {
    List<HeldRules.Held> all = new ArrayList<>();
    for (LaneSpec lane : lanes.all()) {
      LaneSpec.Keep keep = lane.keep();
      HeldRules.Kept kept = keep == null ? null : keptBy(keep);
      for (LaneSpec.Member member : lane.members()) {
        all.add(
            new HeldRules.Held(
                lane.id(),
                ruleOf(member),
                member.untilMs(),
                member.preparing(),
                kept,
                lane.graceMs()));
      }
    }
    return new HeldRules(all, level.get(), foundedMs.getAsLong());
  }

  private HeldRules.Kept keptBy(LaneSpec.Keep keep) {
    return new HeldRules.Kept(ruleOf(keep.text()), keep.countsFromMs());
  }

  /** As {@link Lane#lists}. */
  Set<String> listsOf(LaneSpec lane) {
    LaneSpec.Keep keep = lane.keep();
    return (keep == null ? ruleOf(lane.members().get(0)) : ruleOf(keep.text())).lists();
  }

  Rule ruleOf(LaneSpec.Member member) {
    return ruleOf(member.text());
  }

  /** The short lanes of streams that are late begin anew, with an archive for their old events. */
  void archiveLateLanes() {
    lanes.reopenIf(
        lane ->
            lane.keep() == null
                && ruleOf(lane.members().get(0)).stream().lateMs() > Lateness.USUAL_MS,
        lane -> {
          String text = Selection.textOfAll(lane.members().stream().map(this::ruleOf).toList());
          return lane.keeping(new LaneSpec.Keep(text, Time.MIN_TIME));
        });
  }

  /** See {@link Lane#extraLateMs}. */
  long extraLateMs(LaneSpec.Member member, long nowMs) {
    return Lateness.extraMs(ruleOf(member).stream().sources(), nowMs);
  }

  private Rule ruleOf(String statement) {
    return parsed.computeIfAbsent(statement, text -> parser.apply(text).orElseThrow());
  }

  /** Gives a rule the next version of its name. */
  RuleVersion enter(Rule rule, long fromMs) {
    return enter(rule, fromMs, 1);
  }

  RuleVersion enter(Rule rule, long fromMs, int leastVersion) {
    int version = Math.max(leastVersion, history.of(rule.name()).lastVersion() + 1);
    history.put(rule, version);
    return new RuleVersion(rule, version, fromMs);
  }

  /** Only for a rule that has no current version. */
  void putInForce(RuleVersion version) {
    putInForce(version, Optional.empty());
  }

  void putInForce(RuleVersion version, Optional<LaneSpec.Keep> archived) {
    join(version, false, archived);
    keep(named(version.rule().name()).withCurrent(version));
  }

  void prepare(RuleVersion version) {
    prepare(version, Optional.empty());
  }

  void prepare(RuleVersion version, Optional<LaneSpec.Keep> archived) {
    dropCandidate(version.rule().name());
    join(version, true, archived);
    keep(named(version.rule().name()).withCandidate(version));
  }

  /** Returns the instant from which the version is live, unless it is not the one preparing. */
  OptionalLong activate(String name, int version, long wantedMs) {
    RuleVersion next = named(name).preparing();
    if (next == null || next.version() != version) {
      return OptionalLong.empty();
    }
    long fromMs =
        history.changeInTurn(
            name,
            history.restored().requestedMs(next, level.get()),
            Math.max(next.fromMs(), wantedMs));
    endCurrent(name, fromMs);
    lanes.change(isPreparing(next), member -> member.liveFrom(fromMs));
    keep(named(name).withCandidate(null).withCurrent(next.from(fromMs)));
    return OptionalLong.of(fromMs);
  }

  /**
   * A user has put a text that the rule has already. That must outdo an earlier change which a site
   * may yet bring back.
   */
  void confirm(String name, String text, long atMs, boolean awaitsSite) {
    for (RuleVersion version : named(name).running()) {
      boolean isRestored = history.restored().changedMs(name, version.version(), text).isPresent();
      if (level.get().allows(FeatureLevel.V13) && version.rule().text().equals(text)) {
        if (isRestored) {
          history.restored().noteChange(name, version.version(), text, atMs);
        }
        if ((isRestored || awaitsSite) && named(name).hasCurrent(text)) {
          history.changeInTurn(name, atMs, atMs);
        }
      }
    }
  }

  /** Returns whether the version was the one preparing. */
  boolean refuse(String name, int version, String reason) {
    RuleVersion next = named(name).preparing();
    if (next == null || next.version() != version) {
      return false;
    }
    lanes.remove(isPreparing(next));
    keep(named(name).refused(reason));
    forgetOldRefusals();
    return true;
  }

  /** Forgets the versions that were replaced before this instant. */
  void forgetBefore(long timeMs) {
    rules.replaceAll((name, rule) -> rule.forgetBefore(timeMs));
  }

  /** Forgets how the texts parse that no lane holds any more. */
  void trimParsed() {
    parsed
        .keySet()
        .retainAll(
            Stream.concat(
                    lanes.members().map(LaneSpec.Member::text),
                    lanes.all().stream()
                        .map(LaneSpec::keep)
                        .filter(Objects::nonNull)
                        .map(LaneSpec.Keep::text))
                .collect(Collectors.toSet()));
  }

  /** Call it before the streams are replaced. */
  void clearParsed() {
    parsed.clear();
  }

  /** Cancels a preparation, or forgets a refusal. */
  void dropCandidate(String name) {
    RuleVersion preparing = named(name).preparing();
    if (preparing != null) {
      lanes.remove(isPreparing(preparing));
    }
    RuleVersion candidate = named(name).candidate();
    if (candidate != null) {
      history.forget(name, candidate.version());
    }
    keep(named(name).withCandidate(null));
  }

  void remove(String name, long untilMs) {
    dropCandidate(name);
    endCurrent(name, untilMs);
    rules.remove(name);
  }

  /** Forgets all names, but leaves their lanes and their history alone. */
  void clear() {
    rules.clear();
  }

  void keep(NamedRule rule) {
    if (rule.current() == null && rule.candidate() == null) {
      rules.remove(rule.name());
    } else {
      rules.put(rule.name(), rule);
    }
  }

  /**
   * Puts a rule into the lane of its key, so that it finds the sites' indexes and claims ready.
   *
   * @param archived what sites already keep for this version, if a recovery makes it join again. It
   *     then counts the same events as before, from the same instant.
   */
  private void join(RuleVersion version, boolean preparing, Optional<LaneSpec.Keep> archived) {
    LaneChoice choice =
        archived
            .map(
                keep ->
                    LaneChoice.among(
                        held().all(), keptBy(keep), version.rule(), version.fromMs(), level.get()))
            .orElseGet(() -> LaneChoice.of(held(), version.rule(), version.fromMs()));
    long graceMs = LaneSpec.graceOf(version.rule(), level.get());
    int lane = choice.lane().orElseGet(() -> lanes.open(plan.get(), choice.keep(), graceMs));
    parsed.put(version.rule().text(), version.rule());
    lanes.add(lane, version, firstFilter.apply(version.rule()).number(), Map.of(), preparing);
  }

  private void endCurrent(String name, long untilMs) {
    NamedRule rule = named(name);
    lanes.change(member -> rule.hasCurrent(member.text()), member -> member.endingBy(untilMs));
    if (rule.current() != null && level.get().allows(FeatureLevel.V9)) {
      history.noteTenure(name, rule.current().version(), rule.current().fromMs(), untilMs);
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

  private static Predicate<LaneSpec.Member> isPreparing(RuleVersion version) {
    return member -> member.preparing() && member.text().equals(version.rule().text());
  }
}

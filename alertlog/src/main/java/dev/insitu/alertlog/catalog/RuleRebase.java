package dev.insitu.alertlog.catalog;

import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Gives a {@link RuleTable} the rules of a catalog that the log had lost, and that a site has
 * brought back. The table's own later changes are made again on top of them.
 */
final class RuleRebase {
  /** The span of ends for which a version answers, under any filter. */
  private record Tenure(Rule rule, int version, long fromMs, long untilMs) {}

  /**
   * What the long lanes archive for each of their versions.
   *
   * @param forgotten the rules that were in force all along, of which this log may have known
   *     nothing
   * @param deletedMs when this log has last deleted a rule of that name
   */
  private record Archived(
      List<LaneSpec> lanes, Optional<HeldRules> forgotten, ToLongFunction<String> deletedMs) {
    Optional<LaneSpec.Keep> of(Rule rule, int version) {
      return lanes.stream()
          .filter(
              lane ->
                  lane.members().stream()
                      .anyMatch(it -> it.version() == version && it.text().equals(rule.text())))
          .flatMap(lane -> Stream.ofNullable(lane.keep()))
          .findFirst()
          .map(own -> continued(rule, own).orElse(own));
    }

    /**
     * A FROM NOW rule gets the instant that it would have kept, had the log known its predecessor.
     */
    private Optional<LaneSpec.Keep> continued(Rule rule, LaneSpec.Keep own) {
      return forgotten
          .filter(held -> rule.fromNow())
          .map(held -> LaneChoice.of(held, rule, own.countsFromMs()).keep())
          .filter(earlier -> earlier.countsFromMs() < own.countsFromMs())
          .filter(earlier -> deletedMs.applyAsLong(rule.name()) <= earlier.countsFromMs());
    }
  }

  private final RuleTable table;
  private final RuleHistory history;
  private final LaneTable lanes;
  private final Function<String, Optional<Rule>> parser;

  RuleRebase(
      RuleTable table,
      RuleHistory history,
      LaneTable lanes,
      Function<String, Optional<Rule>> parser) {
    this.table = table;
    this.history = history;
    this.lanes = lanes;
    this.parser = parser;
  }

  /** Takes the lost catalog's rules, and then repeats the changes that it lacks. */
  void onto(CatalogMerge merge, int leastVersion, boolean wasEmptied) {
    Map<String, NamedRule> own = new LinkedHashMap<>(table.all());
    if (table.level().allows(FeatureLevel.V13)) {
      own.replaceAll((name, rule) -> isOutdone(rule, merge) ? rule.withCandidate(null) : rule);
    }
    List<Tenure> tenures = tenures();
    List<LaneSpec> ownLanes = table.level().allows(FeatureLevel.V12) ? lanes.all() : List.of();
    table.clear();
    lanes.reopen(readopt(merge.lost().lanes()));
    keepLiveFrom(own);
    boolean anyLog = table.level().allows(FeatureLevel.V13);
    Archived archived =
        new Archived(
            ownLanes,
            (wasEmptied || anyLog) && !ownLanes.isEmpty()
                ? Optional.of(table.held())
                : Optional.empty(),
            name ->
                history
                    .lastDeleted(name)
                    .filter(it -> anyLog)
                    .map(RuleSet.Deleted::fromMs)
                    .orElse(Time.MIN_TIME));
    List<Tenure> adopted = tenures();
    Set<String> names = new TreeSet<>(merge.ownStamps().keySet());
    names.addAll(own.keySet());
    names.addAll(table.all().keySet());
    for (String name : names) {
      long lastMs = history.of(name).changedMs();
      List<Tenure> ofName = tenures.stream().filter(it -> it.rule.name().equals(name)).toList();
      merge
          .lacksChangesAfter(name, showsChangeSince(adopted, name, lastMs))
          .ifPresent(afterMs -> repeat(name, ofName, archived, afterMs, lastMs, leastVersion));
    }
    merge.laterStamps().forEach(history::adopt);
    for (NamedRule rule : own.values()) {
      RuleVersion later = rule.preparing();
      if (later != null && later.fromMs() > merge.lost().changedMs()) {
        table.dropCandidate(rule.name());
        if (!table.named(rule.name()).hasCurrent(later.rule().text())) {
          table.prepare(
              reenter(later.rule(), later.version(), later.fromMs(), leastVersion),
              archived.of(later.rule(), later.version()));
        }
      }
    }
  }

  private boolean isOutdone(NamedRule rule, CatalogMerge merge) {
    RuleVersion next = rule.preparing();
    return next != null
        && merge.lostStamp(rule.name()).getRequestedMs()
            > history.restored().requestedMs(next, table.level());
  }

  private static boolean showsChangeSince(List<Tenure> tenures, String name, long timeMs) {
    return tenures.stream()
        .filter(it -> it.rule.name().equals(name))
        .anyMatch(it -> it.fromMs >= timeMs || it.untilMs >= timeMs && it.untilMs < Time.MAX_TIME);
  }

  /** A version whose filter was changed has been live for longer than its latest member. */
  private void keepLiveFrom(Map<String, NamedRule> own) {
    for (Tenure tenure : tenures()) {
      String name = tenure.rule.name();
      RuleVersion current = table.named(name).current();
      if (current != null && current.version() == tenure.version) {
        RuleVersion known = own.getOrDefault(name, NamedRule.none(name)).current();
        long knownMs =
            known != null
                    && known.version() == tenure.version
                    && known.rule().text().equals(tenure.rule.text())
                ? known.fromMs()
                : Time.MAX_TIME;
        table.keep(table.named(name).liveFrom(Math.min(knownMs, tenure.fromMs)));
      }
    }
  }

  /** The versions that the lanes hold and that have been live, in the order in which they were. */
  private List<Tenure> tenures() {
    Map<RuleHistory.VersionId, Tenure> found = new LinkedHashMap<>();
    for (LaneSpec.Member member : lanes.members().filter(it -> !it.preparing()).toList()) {
      for (Rule rule : parser.apply(member.text()).stream().toList()) {
        found.merge(
            new RuleHistory.VersionId(rule.name(), member.version()),
            new Tenure(rule, member.version(), member.fromMs(), member.untilMs()),
            (one, other) ->
                new Tenure(
                    rule,
                    one.version,
                    Math.min(one.fromMs, other.fromMs),
                    Math.max(one.untilMs, other.untilMs)));
      }
    }
    return found.values().stream().sorted(Comparator.comparingLong(Tenure::fromMs)).toList();
  }

  /** From a rule's first change after {@code afterMs} on, its own versions stay as they were. */
  private void repeat(
      String name,
      List<Tenure> tenures,
      Archived archived,
      long afterMs,
      long lastChangeMs,
      int leastVersion) {
    long firstChangeMs =
        tenures.stream()
            .flatMapToLong(it -> LongStream.of(it.fromMs, it.untilMs))
            .filter(timeMs -> timeMs > afterMs)
            .reduce(lastChangeMs, Math::min);
    table.remove(name, firstChangeMs);
    for (Tenure tenure : tenures) {
      if (tenure.untilMs > firstChangeMs) {
        // One that was only confirmed has begun before that.
        long fromMs =
            table.level().allows(FeatureLevel.V13)
                ? Math.max(tenure.fromMs, firstChangeMs)
                : tenure.fromMs;
        table.putInForce(
            reenter(tenure.rule, tenure.version, fromMs, leastVersion),
            archived.of(tenure.rule, tenure.version));
        if (tenure.untilMs != Time.MAX_TIME) {
          table.remove(name, tenure.untilMs);
        }
      }
    }
  }

  /** A version keeps its number, unless a lost one has taken it, or may yet. */
  private RuleVersion reenter(Rule rule, int version, long fromMs, int leastVersion) {
    if (isTaken(rule, version)
        || (version < leastVersion && !history.hasAlerted(rule.name(), version))) {
      return table.enter(rule, fromMs, leastVersion);
    }
    history.put(rule, version);
    return new RuleVersion(rule, version, fromMs);
  }

  private boolean isTaken(Rule rule, int version) {
    return !history.rule(rule.name(), version).orElse(rule).text().equals(rule.text());
  }

  /**
   * A rule keeps its version, and so its alerts keep their ids, unless the number was used again.
   * All such numbers are claimed first, so that a version which must move displaces no other.
   */
  private List<LaneSpec> readopt(List<LaneSpec> lost) {
    for (LaneSpec lane : lost) {
      for (LaneSpec.Member member : lane.members()) {
        parser
            .apply(member.text())
            .filter(rule -> history.rule(rule.name(), member.version()).isEmpty())
            .ifPresent(rule -> history.put(rule, member.version()));
      }
    }
    return lost.stream().map(this::readopt).filter(lane -> !lane.members().isEmpty()).toList();
  }

  private LaneSpec readopt(LaneSpec lane) {
    List<LaneSpec.Member> members = new ArrayList<>();
    for (LaneSpec.Member member : lane.members()) {
      for (Rule rule : parser.apply(member.text()).stream().toList()) {
        int version = member.version();
        while (isTaken(rule, version)) {
          version++;
        }
        if (history.rule(rule.name(), version).isEmpty()) {
          history.put(rule, version);
        }
        members.add(member.withVersion(version));
        NamedRule known = table.named(rule.name());
        RuleVersion adopted = new RuleVersion(rule, version, member.fromMs());
        if (member.preparing()) {
          table.keep(known.withCandidate(adopted));
        } else if (member.untilMs() == Time.MAX_TIME && known.current() == null) {
          table.keep(known.withCurrent(adopted));
        }
      }
    }
    return lane.with(members);
  }
}

package dev.insitu.protocol.catalog;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A {@link LaneSpec} with its rules compiled. Immutable. */
public final class Lane {
  /** A site's first claim on a key: room for a few events, and for several sites side by side. */
  public static final int STANDARD_CLAIM = WeightLevel.atMost(1.0 / 8);

  /** What the allowances of all sites may weigh together, for one rule, under the adaptive plan. */
  public static final double ALLOWANCES = 0.4;

  /** Among fewer, a pull of all sites costs little more than one of a busy key's own. */
  public static final int MANY_SITES = 64;

  private final LaneSpec spec;

  private final List<LaneRule> members;
  private final Map<Integer, LaneRule> byId = new HashMap<>();
  private final Map<Integer, LaneRule> runStarters = new HashMap<>();
  private final long withinMs;
  private final long untilMs;
  private final List<Schema> lateStreams;
  private final Set<String> lists;
  private final Projection allColumns;
  private final @Nullable Selection selection;
  private final @Nullable Projection archivedColumns;

  public Lane(LaneSpec spec, List<Schema> streams) {
    this(spec, streams, null);
  }

  /** Takes from an earlier form of the lane all that is compiled already. */
  public Lane(LaneSpec spec, List<Schema> streams, @Nullable Lane earlier) {
    this(spec, streams, earlier, membersByText(earlier == null ? List.of() : List.of(earlier)));
  }

  Lane(LaneSpec spec, List<Schema> streams, @Nullable Lane earlier, Map<String, LaneRule> byText) {
    this.spec = spec;
    Map<Integer, LaneRule> before =
        earlier != null && streams.containsAll(earlier.stream().sources())
            ? earlier.byId
            : Map.of();
    List<LaneRule> all = new ArrayList<>();
    for (LaneSpec.Member member : spec.members()) {
      LaneRule rule = before.get(member.id());
      if (rule == null || !rule.spec().equals(member)) {
        rule = compile(member, streams, byText.get(member.text()), all);
      }
      all.add(rule);
      byId.put(member.id(), rule);
    }
    this.members = List.copyOf(all);
    findRuns();
    this.withinMs = members.stream().mapToLong(LaneRule::withinMs).max().orElseThrow();
    this.untilMs = members.stream().mapToLong(LaneRule::untilMs).max().orElseThrow();
    this.lateStreams =
        stream().sources().stream().filter(it -> !it.lateness().equals(Lateness.USUAL)).toList();
    this.selection = spec.keep() == null ? null : select(spec.keep().text(), streams, earlier);
    this.lists = (selection == null ? anyRule() : selection.rule()).lists();
    BitSet columns = new BitSet();
    for (int position = 0; position < stream().columns().size(); position++) {
      Schema.Column column = stream().columns().get(position);
      ListTest test = column.test();
      columns.set(position, test == null ? !column.isVacant() : lists.containsAll(test.lists()));
    }
    this.allColumns = new Projection(anyRule().key().toSend(columns));
    this.archivedColumns = selection == null ? null : new Projection(selection.rule().columns());
  }

  private static Selection select(String text, List<Schema> streams, @Nullable Lane earlier) {
    Selection known = earlier == null ? null : earlier.selection;
    if (known != null
        && known.rule().text().equals(text)
        && streams.containsAll(known.rule().stream().sources())) {
      return known;
    }
    return Selection.of(Script.parseRule(text, streams));
  }

  private void findRuns() {
    record Run(LaneRule starter, long untilMs) {}
    Map<Long, Run> latest = new HashMap<>();
    for (LaneRule rule :
        members.stream().sorted(Comparator.comparingLong(LaneRule::fromMs)).toList()) {
      Run run =
          latest.merge(
              rule.relevance().digest(),
              new Run(rule, rule.untilMs()),
              (old, own) ->
                  old.untilMs() < rule.fromMs()
                      ? own
                      : new Run(old.starter(), Math.max(old.untilMs(), own.untilMs())));
      runStarters.put(rule.id(), run.starter());
    }
  }

  static Map<String, LaneRule> membersByText(Collection<Lane> lanes) {
    Map<String, LaneRule> byText = new HashMap<>();
    lanes.forEach(lane -> lane.members.forEach(rule -> byText.put(rule.spec().text(), rule)));
    return byText;
  }

  /** A member with the same text, if there was one, spares parsing and compiling. */
  private static LaneRule compile(
      LaneSpec.Member member,
      List<Schema> streams,
      @Nullable LaneRule twin,
      List<LaneRule> earlier) {
    Rule kept = twin == null ? null : twin.rule().onWider(streams).orElse(null);
    if (twin != null && kept != null) {
      return new LaneRule(member, kept, twin.compiled(), triedSinceMs(member, kept, earlier));
    }
    Rule parsed = Script.parseRule(member.text(), streams);
    return new LaneRule(
        member, parsed, new CompiledRule(parsed), triedSinceMs(member, parsed, earlier));
  }

  private static long triedSinceMs(LaneSpec.Member member, Rule rule, List<LaneRule> earlier) {
    return earlier.stream()
        .filter(other -> !other.isPreparing() && rule.retunes(other.rule()))
        .mapToLong(LaneRule::fromMs)
        .reduce(member.fromMs(), Math::min);
  }

  /** Deals rules into their lanes. */
  public static List<List<Rule>> group(List<Rule> rules) {
    List<List<Rule>> groups = new ArrayList<>();
    for (Rule rule : rules) {
      groups.stream()
          .filter(group -> canShare(rule, group.get(0)))
          .findFirst()
          .ifPresentOrElse(
              group -> group.add(rule), () -> groups.add(new ArrayList<>(List.of(rule))));
    }
    return groups;
  }

  /** Whether two rules that a cluster starts with belong in the same lane. */
  public static boolean canShare(Rule one, Rule other) {
    return Selection.isNeededBy(one)
        ? Selection.isNeededBy(other)
            && one.fromNow() == other.fromNow()
            && Selection.covers(one, other)
            && Selection.covers(other, one)
        : !Selection.isNeededBy(other) && haveSameKeys(one, other);
  }

  /**
   * What the rules of a lane have in common. They test the same lists, because a lane begins anew
   * when one of its lists is first filled. Only a long rule's later versions may test fewer.
   */
  public static boolean haveSameKeys(Rule one, Rule other) {
    return dealAlike(one, other) && one.lists().equals(other.lists());
  }

  /** Whether both have the same streams, key and sites. */
  public static boolean dealAlike(Rule one, Rule other) {
    return one.stream().name().equals(other.stream().name())
        && one.key().equals(other.key())
        && Set.copyOf(one.sites()).equals(Set.copyOf(other.sites()));
  }

  public LaneSpec spec() {
    return spec;
  }

  public int id() {
    return spec.id();
  }

  public Plan plan() {
    return spec.plan();
  }

  public List<LaneRule> members() {
    return members;
  }

  /** The member with this id, unless it has expired. */
  public @Nullable LaneRule member(int id) {
    return byId.get(id);
  }

  /**
   * The member since whose beginning the lane has read the same events as this one, without a
   * break. An edit that is taken back leaves a break.
   */
  public LaneRule starterOf(LaneRule rule) {
    return runStarters.getOrDefault(rule.id(), rule);
  }

  public Schema stream() {
    return anyRule().stream();
  }

  public boolean covers(String site) {
    return anyRule().covers(site);
  }

  public int keyColumn() {
    return anyRule().keyColumn();
  }

  public PartitionKey key() {
    return anyRule().key();
  }

  /** What people call the key: its column, or else its expressions. */
  public String keyName() {
    return key().describe(stream());
  }

  /** The streams are one of the lane's, or else the {@link Schema#label} of them all. */
  public boolean hasKeyNamed(String streams, String name) {
    return (stream().reads(streams) || stream().label().equals(streams))
        && (keyName().equals(name) || key().heldAs(stream()).equals(name));
  }

  public boolean hasKey(Event event) {
    return anyRule().hasKey(event);
  }

  /** Only for an event that {@link #hasKey}, as every relevant one does. */
  public String keyOf(Event event) {
    return anyRule().keyOf(event);
  }

  /** What sites archive, if it is a long lane. */
  public @Nullable Selection selection() {
    return selection;
  }

  /** Whether it has short rules of a late stream, and so archives all events once they are old. */
  public boolean isLate() {
    return selection != null && Selection.isOfAll(selection.rule());
  }

  /** Whether it has rules of over an hour or with FROM NOW, whose events are archived at once. */
  public boolean isLong() {
    return selection != null && !isLate();
  }

  /** The longest window among the rules. */
  public long withinMs() {
    return withinMs;
  }

  /**
   * For so much longer than {@link Time} says, its windows are evaluated and their events kept just
   * now: for a long SETTLE, and for the lateness of its streams.
   */
  public long graceMs(long nowMs) {
    return spec.graceMs() + extraLateMs(nowMs);
  }

  /** The part of that which is for the lateness. */
  public long extraLateMs(long nowMs) {
    return lateStreams.isEmpty() ? 0 : Lateness.extraMs(lateStreams, nowMs);
  }

  /**
   * The time of an event that expires when this window end does, in a stream with the usual
   * lateness. What sites owe is dated so, since all lanes share one debt.
   */
  public long asUsualMs(long endMs) {
    return eventAsUsualMs(endMs + spec.graceMs());
  }

  /** The same for an event, whatever its windows wait for. */
  public long eventAsUsualMs(long timeMs) {
    return timeMs >= Time.MAX_TIME ? timeMs : stream().asUsualMs(timeMs);
  }

  /** When the lateness of one of its streams was last changed, or 0. */
  public long latenessChangedMs() {
    return Lateness.changedMs(lateStreams);
  }

  /**
   * No window is evaluated that ends before the returned instant. It passes a window a minute
   * before the sites drop its events, also when hours of them expire at once.
   */
  public long horizonMs(long nowMs) {
    long graceMs = Math.min(graceMs(nowMs), graceMs(nowMs + Time.EARLIEST_MS));
    return nowMs - Time.EVALUATED_MS - Time.EARLIEST_MS - graceMs;
  }

  /** No window that is still evaluated holds an event from before the returned instant. */
  public long neededFromMs(long nowMs) {
    return nowMs - Time.KEPT_MS - graceMs(nowMs) - withinMs;
  }

  /** No rule needs an event dated and saved from this instant on. Finite once all are retired. */
  public long untilMs() {
    return untilMs;
  }

  /** The lists that its rules test, or its selection if it has one. */
  public Set<String> lists() {
    return lists;
  }

  /** Every column but the key, and but the tests of other lists, whose answers may yet change. */
  public Projection allColumns() {
    return allColumns;
  }

  /**
   * Those of a push's columns that are the same whenever its event is sent. An archived event still
   * names the others, but has lost their values.
   */
  public Projection lasting(Projection sent) {
    return archivedColumns == null ? sent : sent.within(archivedColumns);
  }

  /**
   * Those of a pushed event's columns that surely hold what was saved. An archived exhibit may get
   * its other columns back, but not the answers of other lanes' lists.
   */
  public Projection trusted(Event event, Projection sent, long nowMs) {
    if (archivedColumns == null || event.time() >= nowMs - Time.LATEST_MS) {
      return sent;
    }
    Projection present = Projection.of(event.values());
    return archivedColumns.covers(present) ? lasting(sent) : sent.within(allColumns.and(present));
  }

  /** What the allowances of all sites weigh together for one rule, at most. It is below 1. */
  public double allowances() {
    return switch (plan()) {
      case ADAPTIVE -> ALLOWANCES;
      case EVEN -> 0.999;
      case CENTRAL -> 0;
    };
  }

  /**
   * One site's part of the {@link #allowances}, or nothing if that would hold no event. No change
   * of the sites alters it.
   */
  public int allowance(LaneRule rule, Roster roster, String site) {
    return roster.hasShare(site) ? share(rule, roster) : WeightLevel.NONE;
  }

  /** The same as {@link #allowances()}, but nothing for a rule under which no site can have one. */
  public double allowances(LaneRule rule, Roster roster) {
    return rule.lightest() > 0 && share(rule, roster) == WeightLevel.NONE ? 0 : allowances();
  }

  /** Whether an allowance at this level is that of one site among many. */
  public static boolean isOneOfMany(int allowance) {
    return allowance > WeightLevel.NONE && WeightLevel.weight(allowance) <= ALLOWANCES / MANY_SITES;
  }

  private int share(LaneRule rule, Roster roster) {
    int named = anyRule().sites().size();
    int shares = named == 0 ? roster.shares() : Math.min(named, roster.shares());
    int level = WeightLevel.atMost(allowances() / shares * rule.share(rule.filterInUse()));
    return WeightLevel.weight(level) >= rule.lightest() ? level : WeightLevel.NONE;
  }

  /** The event that a site pushed, with its key back in place: a copy that others can share. */
  public Event restore(String site, String key, Statement.Push push) {
    Value[] values = push.values().toArray(Value[]::new);
    anyRule().key().restore(key, values);
    return new Event(push.timeMs(), site, List.of(values));
  }

  private Rule anyRule() {
    return members.get(0).rule();
  }
}

package dev.insitu.protocol;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A {@link LaneSpec} with its rules compiled: the one scale on which all sites weigh events. */
public final class Lane {
  /**
   * The filters that are not in use still add this much of their weight. It costs almost nothing,
   * and lets a low ceiling rule out a pattern whose pushed step is already there.
   */
  private static final double SIDE_SHARE = 1.0 / 32;

  /** What the allowances of all sites may weigh together under the adaptive plan. */
  private static final double ALLOWANCES = 0.25;

  private static final int MOST_RULES = 16;

  private final LaneSpec spec;
  private final List<Member> members;
  private final BitSet columns = new BitSet();
  private final long withinMs;
  private final double heaviest;

  /** One rule of the lane. It answers for the windows that end before {@code untilMs}. */
  public record Member(
      Rule rule, int version, long untilMs, Evaluator evaluator, List<Filter> filters, int inUse) {
    /** False only if the known events, and unseen ones under these ceilings, can't make a hit. */
    public boolean mayHit(List<Event> known, Map<String, Double> unseen, WorkBudget work) {
      if (!filters.get(inUse).mayHit(known, unseen, work)) {
        return false;
      }
      if (unseen.isEmpty() || filters.size() == 1) {
        return true;
      }
      Map<String, Double> scaled = new LinkedHashMap<>();
      unseen.forEach((site, weight) -> scaled.put(site, weight / SIDE_SHARE));
      for (int i = 0; i < filters.size(); i++) {
        if (i != inUse && !filters.get(i).mayHit(known, scaled, work)) {
          return false;
        }
      }
      return true;
    }

    private double share(int filter) {
      return filter == inUse ? 1 : SIDE_SHARE;
    }
  }

  public Lane(LaneSpec spec, List<Schema> streams) {
    this.spec = spec;
    this.members = spec.members().stream().map(member -> compile(member, streams)).toList();
    long longest = 0;
    double most = 0;
    for (Member member : members) {
      columns.or(member.evaluator().columns());
      longest = Math.max(longest, member.rule().withinMs());
      for (int i = 0; i < member.filters().size(); i++) {
        most = Math.max(most, member.filters().get(i).heaviest() * member.share(i));
      }
    }
    this.withinMs = longest;
    this.heaviest = most;
  }

  private Member compile(LaneSpec.Member member, List<Schema> streams) {
    Rule rule = Script.parseRule(member.text(), streams);
    return new Member(
        rule,
        member.version(),
        Math.min(member.untilMs(), spec.untilMs()),
        Evaluator.of(rule),
        Filter.of(rule),
        member.filter());
  }

  /** Deals rules into lanes, each to the first that it can share. */
  public static List<List<Rule>> group(List<Rule> rules) {
    List<List<Rule>> groups = new ArrayList<>();
    for (Rule rule : rules) {
      groups.stream()
          .filter(
              group ->
                  group.size() < MOST_RULES
                      && group.stream().allMatch(other -> canShare(rule, other)))
          .findFirst()
          .ifPresentOrElse(
              group -> group.add(rule), () -> groups.add(new ArrayList<>(List.of(rule))));
    }
    return groups;
  }

  /** Whether two rules are alike enough to gain from sharing a lane. */
  public static boolean canShare(Rule one, Rule other) {
    return one.stream().equals(other.stream())
        && one.keyColumn() == other.keyColumn()
        && one.sites().equals(other.sites())
        && Math.max(one.withinMs(), other.withinMs())
            <= 2 * Math.min(one.withinMs(), other.withinMs());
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

  public List<Member> members() {
    return members;
  }

  public Schema stream() {
    return anyRule().stream();
  }

  public boolean covers(String site) {
    return anyRule().covers(site);
  }

  public boolean hasKey(Event event) {
    return anyRule().hasKey(event);
  }

  /** Only for an event that {@link #hasKey}, as every relevant one does. */
  public String keyOf(Event event) {
    return anyRule().keyOf(event);
  }

  /** The longest window among the rules. Ceilings apply to windows of this length. */
  public long withinMs() {
    return withinMs;
  }

  /** The most that one event can weigh. */
  public double heaviest() {
    return heaviest;
  }

  /** One bit for each member that the event is relevant to. */
  public int relevance(Event event) {
    if (event.time() <= spec.fromMs() - withinMs || event.time() >= spec.untilMs()) {
      return 0;
    }
    int bits = 0;
    for (int i = 0; i < members.size(); i++) {
      if (members.get(i).evaluator().isRelevant(event)) {
        bits |= 1 << i;
      }
    }
    return bits;
  }

  /** The most that the event weighs to any rule, so that a sum of these bounds each rule's own. */
  public double weight(Event event, int relevance) {
    double weight = 0;
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get(i);
      for (int f = 0; (relevance >> i & 1) != 0 && f < member.filters().size(); f++) {
        weight = Math.max(weight, member.filters().get(f).weight(event) * member.share(f));
      }
    }
    return weight;
  }

  /** What the allowances of all sites weigh together, at most. It is always below 1. */
  public double allowances() {
    return switch (plan()) {
      case ADAPTIVE -> ALLOWANCES;
      case EVEN -> 0.999;
      case CENTRAL -> 0;
    };
  }

  /** One site's part of the {@link #allowances}. No change of the sites alters it. */
  public int allowance(Roster roster, String site) {
    int named = anyRule().sites().size();
    int shares = named == 0 ? roster.shares() : Math.min(named, roster.shares());
    return roster.hasShare(site) ? Level.atMost(allowances() / shares) : Level.NONE;
  }

  /**
   * Whether a site starts with this allowance. One that holds only a sliver of a heavy event spares
   * few claims, yet makes every pull a broadcast; it is taken up later if the traffic shows that it
   * pays.
   */
  public boolean startsSilent(int allowance) {
    return plan() != Plan.ADAPTIVE || Level.weight(allowance) >= heaviest / 128;
  }

  /** A site's first claim on a key: room for a few events, and for several sites side by side. */
  public int firstClaim() {
    return Level.atMost(Math.min(1.0 / 8, 8 * heaviest));
  }

  /** The event's values as they cross a link. */
  public List<Value> strip(Event event, boolean exhibit) {
    Value[] values = new Value[event.values().size()];
    for (int i = 0; i < values.length; i++) {
      values[i] =
          i != anyRule().keyColumn() && (exhibit || columns.get(i))
              ? event.values().get(i)
              : Value.ABSENT;
    }
    return List.of(values);
  }

  /** The event that a site pushed, with its key back in place: a copy that others can share. */
  public Event restore(String site, String key, Statement.Push push) {
    int keyColumn = anyRule().keyColumn();
    Value[] values = push.values().toArray(Value[]::new);
    values[keyColumn] =
        stream().columns().get(keyColumn).type() == Schema.Type.INT
            ? new Value.Int(Long.parseLong(key))
            : new Value.Text(key);
    return new Event(push.timeMs(), site, List.of(values));
  }

  private Rule anyRule() {
    return members.get(0).rule();
  }
}

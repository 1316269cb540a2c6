package dev.insitu.site.lane;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.site.filter.EventWeigher;
import dev.insitu.site.log.SiteState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * While its site is cut off, a pushed event holds the windows of each rule that may read it, to go
 * by the columns that it came with. So it takes along the values by which other rules reject it:
 * numbers and missing values if those will do, and else short texts and choices. The answers of
 * lists are such values too, and a rule on several streams reads the event as a row of its own.
 * Where no such values will do, the site names the rule in its {@link NamedRejections}.
 */
final class RejectingColumns {
  /** Each column that is tried costs a test of the event. */
  private static final int MOST_TRIED = 4;

  /** A longer text would fill the line with every push, for the sake of a rare cut. */
  private static final int MOST_TEXT_CHARS = 64;

  /** An outcome's probability takes about as much as a text of this length. */
  private static final int OUTCOME_CHARS = 8;

  /** The values that it may take along, the cheaper first. */
  private static final List<Predicate<Value>> KINDS =
      List.of(
          value -> !(value instanceof Value.Text || value instanceof Value.Choice),
          value -> value instanceof Value.Text && charsOf(value) <= MOST_TEXT_CHARS,
          value -> value instanceof Value.Choice && charsOf(value) <= MOST_TEXT_CHARS);

  private final SiteState site;
  private final Schema stream;
  private final Event event;
  private final Projection given;

  /** Columns of the stream, like all that this class keeps. */
  private Projection known;

  /** The digests of the rules that only other values would reject it for, by their windows. */
  private final Map<Boolean, Set<Long>> namedByKeptLong = new TreeMap<>();

  private RejectingColumns(SiteState site, Schema stream, Event event, Projection given) {
    this.site = site;
    this.stream = stream;
    this.event = event;
    this.given = given;
    this.known = given;
  }

  /** Takes and returns columns of a row of the lane. */
  static Projection addTo(
      Projection sent, Event row, LongSupplier publicSeq, Lane own, SiteState site) {
    Schema rows = own.stream();
    Join join = rows.join();
    Schema stream = join == null ? rows : join.sourceOf(row).orElseThrow();
    Projection given = sent.and(new Projection(own.key().columns())).ofSource(rows, stream);
    RejectingColumns all =
        new RejectingColumns(site, stream, join == null ? row : join.viewOf(stream, row), given);
    // What it takes along may be the key of further rules, whose windows it would then hold.
    for (Projection before = null; !all.known.equals(before); ) {
      before = all.known;
      all.namedByKeptLong.clear();
      site.lanes().forEach(all::addFor);
    }
    all.namedByKeptLong.forEach(
        (keptLong, rules) ->
            site.rejections().add(List.copyOf(rules), keptLong, row.time(), publicSeq.getAsLong()));
    if (given.covers(all.known)) {
      return sent;
    }
    BitSet added = new BitSet();
    all.known.columns().stream()
        .filter(column -> !given.columns().get(column))
        .forEach(column -> added.set(all.positionIn(rows, column)));
    return sent.and(new Projection(added));
  }

  private void addFor(LaneCache cache) {
    Lane lane = cache.lane();
    Schema rows = lane.stream();
    if (lane.plan() == Plan.CENTRAL || !rows.reads(stream.name())) {
      return;
    }
    Event row = rows.rowOf(stream.name(), event);
    Projection inRow = known.inRowOf(rows, stream.name());
    if (!inRow.covers(new Projection(lane.key().columns())) || !lane.hasKey(row)) {
      return;
    }
    EventWeigher.Weights tests = cache.weigher().weightsOfOne();
    boolean isOrdinary = RuleState.isOrdinary(row);
    // By condition, the columns of the last rule that added nothing to those that are known now.
    Projection[] inVain = new Projection[cache.weigher().conditions()];
    for (RuleState state : cache.rules()) {
      LaneRule rule = state.rule;
      int condition = cache.weigher().conditionOf(state);
      if (!rule.reads(row.time())
          || inRow.covers(rule.columns())
          || rule.columns().equals(inVain[condition])
          || isOrdinary
              && state.ordinaryUnits <= RuleState.COSTLY_UNITS
              && tests.passes(condition, row)) {
        continue;
      }
      Projection more = rejecting(rule, lane, row);
      if (known.covers(more)) {
        inVain[condition] = rule.columns();
      } else {
        known = known.and(more);
        inRow = known.inRowOf(rows, stream.name());
        Arrays.fill(inVain, null);
      }
    }
  }

  /** There are none if the known ones reject it already, or if no others would. */
  private Projection rejecting(LaneRule rule, Lane lane, Event row) {
    Schema rows = lane.stream();
    WorkBudget work = WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE);
    BitSet more = new BitSet();
    Projection added = new Projection(more);
    BooleanSupplier mayPass =
        () -> rule.mayPassTests(row, known.and(added).inRowOf(rows, stream.name()), work);
    if (!mayPass.getAsBoolean()) {
      return added;
    }
    BitSet read = rule.columns().ofSource(rows, stream).columns();
    for (Predicate<Value> kind : KINDS) {
      int before = more.cardinality();
      read.stream()
          .filter(column -> !known.columns().get(column) && mayGo(column))
          .filter(column -> kind.test(event.values().get(column)))
          .limit(MOST_TRIED)
          .forEach(more::set);
      if (more.cardinality() > before && !mayPass.getAsBoolean()) {
        for (int column : more.stream().toArray()) {
          more.clear(column);
          more.set(column, mayPass.getAsBoolean());
        }
        return added;
      }
    }
    if (site.catalog().level().allows(FeatureLevel.V17)
        && rejectsByOthers(rule, rows, row, more, work)) {
      namedByKeptLong
          .computeIfAbsent(lane.withinMs() > Time.SURE_WINDOW_MS, unused -> new TreeSet<>())
          .add(rule.relevance().digest());
    }
    more.clear();
    return added;
  }

  /** It goes by no missing value, since an archived event may only have lost that. */
  private boolean rejectsByOthers(
      LaneRule rule, Schema rows, Event row, BitSet tried, WorkBudget work) {
    BitSet present = new BitSet();
    rule.columns().ofSource(rows, stream).columns().stream()
        .filter(column -> mayGo(column) && !(event.values().get(column) instanceof Value.Absent))
        .forEach(present::set);
    Projection all = new Projection(present);
    return !known.and(new Projection(tried)).covers(all)
        && !rule.mayPassTests(row, given.and(all).inRowOf(rows, stream.name()), work);
  }

  /** The log keeps what is sent, so a list's answer may go only if it will never change. */
  private boolean mayGo(int column) {
    if (column >= Math.min(stream.columns().size(), event.values().size())) {
      return false;
    }
    ListTest test = stream.columns().get(column).test();
    return test == null
        || site.catalog().level().allows(FeatureLevel.V15) && site.lists().areFinal(test.lists());
  }

  private int positionIn(Schema rows, int column) {
    Join join = rows.join();
    return join == null ? column : join.position(stream.name(), column);
  }

  private static int charsOf(Value value) {
    if (value instanceof Value.Choice choice) {
      return choice.outcomes().stream().mapToInt(it -> OUTCOME_CHARS + charsOf(it.value())).sum();
    }
    return value instanceof Value.Text text ? text.text().length() : 0;
  }
}

package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.alertlog.AlertFilter;
import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertPage;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.alertlog.SentMarks;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.Overlap;
import dev.insitu.protocol.Relevance;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The events of unheard sites that a shard knows only from the alert log. An owner that takes over
 * during a cut can't ask the site for what the last owner was sent, yet must hold the same windows
 * back. The site's marks say which those are.
 *
 * <p>Marks have no values, which the probability known so far needs. So an alert's evidence counts
 * as known too, and an owner writes a lost site's recent events, and those that keep a window
 * pending, to the log.
 */
final class RecoveredEvents {
  /** Beyond so many events of a key, one in every few seconds will do to hold its windows back. */
  private static final int MOST_RECORDED = 1024;

  private static final int MOST_CACHED_OVERLAPS = 4096;

  private record Subject(String rule, int version, String key) {
    @Override
    public int hashCode() {
      return Objects.hash(rule, version, KeyedHash.of(key));
    }
  }

  /** Its units are those of {@link PushedEvent#units}. */
  private record Unlogged(AlertProposer.Ticket ticket, int units) {}

  /** The evidence at unheard sites in a key's alerts before an offset of the log. */
  private static final class Shown {
    final Set<Event> events = new LinkedHashSet<>();
    long untilOffset;
  }

  private record Digests(long sentFor, long readBy) {}

  private final ShardEnvironment environment;
  private final AlertLogStateMachine alertLog;
  private final Collection<LaneState> lanes;
  private final Map<Command.Known, Unlogged> unlogged = new LinkedHashMap<>();
  private final Map<Subject, Shown> shown = new HashMap<>();
  private final Map<Digests, Overlap> overlaps = new HashMap<>();
  private long unloggedUnits;

  RecoveredEvents(ShardEnvironment environment, Collection<LaneState> lanes) {
    this.lanes = lanes;
    this.environment = environment;
    this.alertLog = environment.alertLog();
  }

  EventMarker newMarker(LaneState lane) {
    return new EventMarker(lane, environment);
  }

  /** The marks of unheard sites on the key that meet a span, whether or not they are logged yet. */
  List<Command.Mark> marksOf(
      EvaluationContext context, LaneRule rule, String key, Span span, Supplier<KeyState> state) {
    if (context.unheard().isEmpty()) {
      return List.of();
    }
    List<Command.Mark> marks = marksUnder(rule.relevance().digest(), context, rule, key, span);
    inheritedMarks(context, rule, key, span).stream()
        .collect(
            Collectors.groupingBy(
                mark -> mark.relevance().digest(), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(inherited -> marks.addAll(afterTesting(inherited, context, rule, state, span)));
    return marks;
  }

  /**
   * Events that were sent before a rule came have marks only for the tests of other rules. Those
   * count if the rule reads all such events. If it may read some, they count until the site has
   * been heard with the rule in force.
   */
  private List<Command.Mark> inheritedMarks(
      EvaluationContext context, LaneRule rule, String key, Span span) {
    Relevance own = rule.relevance();
    long sinceMs =
        Objects.requireNonNullElse(context.lane().firstReaderOf(own.digest()), rule).fromMs();
    if (span.firstMs() > sinceMs + Time.EARLIEST_MS || sinceMs == Time.MIN_TIME) {
      return List.of();
    }
    Set<Long> digests = new TreeSet<>();
    environment.proposer().marks().of(key).forEach(mark -> digests.add(mark.relevance().digest()));
    Set<String> leftBefore = new HashSet<>();
    Map<String, Long> laggards = alertLog.checkpointOf(Shards.of(key)).laggards();
    for (String site : context.unheardNames()) {
      digests.addAll(alertLog.marks().digestsOf(key, site, span.firstMs(), span.lastMs()));
      // A site that is back stays a laggard until it has caught up.
      long beat = Math.min(alertLog.heardBeat(site), laggards.getOrDefault(site, Long.MAX_VALUE));
      if (beat < sinceMs / context.beatMs()) {
        leftBefore.add(site);
      }
    }
    List<Command.Mark> marks = new ArrayList<>(0);
    for (long digest : digests) {
      Overlap overlap =
          own.differsOnlyInTests(digest) ? overlapOf(digest, rule, context.lane()) : Overlap.NONE;
      if (overlap == Overlap.ALL || (overlap == Overlap.UNKNOWN && !leftBefore.isEmpty())) {
        marksUnder(digest, context, rule, key, span).stream()
            .filter(mark -> overlap == Overlap.ALL || leftBefore.contains(mark.site()))
            .forEach(marks::add);
      }
    }
    return marks;
  }

  private Overlap overlapOf(long digest, LaneRule rule, Lane lane) {
    LaneState other = otherLaneReading(digest, lane);
    LaneRule sentFor = (other == null ? lane : other.lane()).firstReaderOf(digest);
    if (overlaps.size() > MOST_CACHED_OVERLAPS) {
      overlaps.clear();
    }
    return sentFor == null
        ? Overlap.UNKNOWN
        : overlaps.computeIfAbsent(
            new Digests(digest, rule.relevance().digest()),
            unused -> Overlap.of(sentFor.rule(), rule.rule()));
  }

  /** The lane that made the marks with this digest, if its rules are at other sites than these. */
  private @Nullable LaneState otherLaneReading(long digest, Lane own) {
    return own.firstReaderOf(digest) != null
        ? null
        : lanes.stream()
            .filter(other -> other.lane().firstReaderOf(digest) != null)
            .findFirst()
            .orElse(null);
  }

  /**
   * What is left of a key's inherited marks with one digest, where their events can be tested. An
   * alert's evidence can't stand for a mark, because it is only a choice of the events.
   */
  private List<Command.Mark> afterTesting(
      List<Command.Mark> inherited,
      EvaluationContext context,
      LaneRule rule,
      Supplier<KeyState> state,
      Span span) {
    String key = inherited.get(0).key();
    long gapMs = rule.relevance().gapMs();
    Span around = new Span(span.firstMs() - gapMs, span.lastMs() + gapMs);
    LaneState other = otherLaneReading(inherited.get(0).relevance().digest(), context.lane());
    KeyState sentTo = other == null ? state.get() : other.peek(key);
    if (other != null && sentTo.isPaged()) {
      return inherited;
    }
    List<PushedEvent> known = new ArrayList<>(sentTo.eventsOf(context.unheard(), around));
    // An evaluation tests the events of its own lane's state, but may miss any of the others.
    int evaluated = other == null ? known.size() : 0;
    if (other == null) {
      known.addAll(logged(context, key));
    }
    if (known.size() - evaluated >= MOST_RECORDED) {
      // They are too many to test here, and the log may have left some out.
      known.subList(evaluated, known.size()).clear();
    }
    Map<String, NavigableMap<Long, Boolean>> testable = new HashMap<>();
    List<Command.Mark> read = new ArrayList<>();
    for (int i = 0; i < known.size(); i++) {
      PushedEvent pushed = known.get(i);
      String site = pushed.site().name();
      long timeMs = pushed.timeMs();
      boolean hasColumns = pushed.columns().covers(rule.columns());
      testable
          .computeIfAbsent(site, unused -> new TreeMap<>())
          .merge(timeMs, hasColumns, Boolean::logicalAnd);
      if (i >= evaluated
          && hasColumns
          && span.contains(new Span(timeMs, timeMs))
          && rule.evaluator().isRelevant(pushed.event())) {
        read.add(new Command.Mark(rule.relevance(), key, site, timeMs, timeMs));
      }
    }
    List<Command.Mark> left = new ArrayList<>(Command.Mark.joined(read));
    inherited.stream()
        .filter(mark -> !isMadeOf(mark, testable.get(mark.site()), span))
        .forEach(left::add);
    return left;
  }

  /** The key's events at unheard sites that an owner has written to the log. */
  private List<PushedEvent> logged(EvaluationContext context, String key) {
    List<PushedEvent> events = new ArrayList<>();
    for (Command.Known known : alertLog.knownEvents().of(context.lane().id(), key)) {
      SiteId site = unheardSiteOf(known.event(), context);
      if (site != null) {
        events.add(
            new PushedEvent(
                known.event(), site, PushedEvent.NEVER, Statement.Push.NO_SEQ, known.columns()));
      }
    }
    return events;
  }

  /**
   * Whether these are the events of a mark in a span. They then tell more than the mark does.
   *
   * @param times for each instant with known events, whether they all have the rule's columns
   */
  private static boolean isMadeOf(
      Command.Mark mark, @Nullable NavigableMap<Long, Boolean> times, Span span) {
    if (times == null) {
      return false;
    }
    Command.Mark part = mark.within(span.firstMs(), span.lastMs());
    for (long endMs : new long[] {part.firstMs(), part.lastMs()}) {
      boolean isEvent =
          (endMs == mark.firstMs() || endMs == mark.lastMs()) && !SentMarks.isEdgeOfPeriod(endMs);
      long reachMs = isEvent ? 0 : mark.relevance().gapMs();
      if (!times.subMap(endMs - reachMs, true, endMs + reachMs, true).containsValue(true)) {
        return false;
      }
    }
    return !times.subMap(part.firstMs(), true, part.lastMs(), true).containsValue(false);
  }

  /** What the marks with one digest prove to a rule with a window of this length. */
  private List<Command.Mark> marksUnder(
      long digest, EvaluationContext context, LaneRule rule, String key, Span span) {
    List<Command.Mark> marks =
        marksOf(context, new Relevance(digest, rule.relevance().gapMs()), key, span);
    // The marks from before this version can't show that so short a window falls between events.
    Span early = span.within(Time.MIN_TIME, rule.fromMs() + Time.EARLIEST_MS);
    if (rule.withinMs() < Relevance.GAP_AHEAD_MS && !early.isEmpty()) {
      Relevance ahead = new Relevance(digest, Relevance.GAP_AHEAD_MS);
      marksOf(context, ahead, key, early)
          .forEach(mark -> marks.add(mark.within(Time.MIN_TIME, rule.fromMs() + Time.EARLIEST_MS)));
    }
    return marks;
  }

  private List<Command.Mark> marksOf(
      EvaluationContext context, Relevance relevance, String key, Span span) {
    List<Command.Mark> marks =
        SentMarks.bearingOn(
            relevance, environment.proposer().marks().of(key), span.firstMs(), span.lastMs());
    marks.removeIf(mark -> !context.unheardNames().contains(mark.site()));
    for (SiteId site : context.unheard()) {
      marks.addAll(
          alertLog.marks().bearingOn(relevance, key, site.name(), span.firstMs(), span.lastMs()));
    }
    return marks;
  }

  /** Call it when the unheard sites change. */
  void forgetEvidence() {
    shown.clear();
  }

  /** The events of the key in a span that the log places at unheard sites, and the state lacks. */
  List<PushedEvent> of(EvaluationContext context, KeyState state, Span span) {
    if (context.unheard().isEmpty()) {
      return List.of();
    }
    Lane lane = context.lane();
    List<Command.Known> told = new ArrayList<>(alertLog.knownEvents().of(lane.id(), state.key));
    for (LaneRule member : lane.members()) {
      for (Event event : shown(context, member, state.key)) {
        told.add(
            new Command.Known(
                lane.id(), state.key, event, lane.allColumns().upTo(event.values().size())));
      }
    }
    // An event may have been pushed again with more columns, and then counts for more rules.
    told.sort(Comparator.comparingInt(known -> -known.columns().columns().cardinality()));
    List<PushedEvent> lacking = new ArrayList<>();
    Set<List<?>> places = new HashSet<>();
    for (Command.Known known : told) {
      Event event = known.event();
      SiteId site = unheardSiteOf(event, context);
      // Events are told apart by site and instant alone. To miss a twin only understates a window,
      // which its mark still holds.
      if (site != null
          && span.contains(new Span(event.time(), event.time()))
          && places.add(List.of(site, event.time()))
          && PushedEvent.between(state.events(), event.time(), event.time()).stream()
              .noneMatch(
                  pushed ->
                      pushed.site().equals(site)
                          && (pushed.seq() >= 0 || pushed.columns().covers(known.columns())))) {
        lacking.add(
            new PushedEvent(
                event, site, PushedEvent.NEVER, Statement.Push.NO_SEQ, known.columns()));
      }
    }
    return lacking;
  }

  /** Sees that the log has the key's events at unheard sites in a span. */
  void record(EvaluationContext context, KeyState state, Span span) {
    Map<SiteId, Long> lastGrainMs = new HashMap<>();
    int count = 0;
    for (PushedEvent pushed : state.eventsOf(context.unheard(), span)) {
      Long grainMs = Time.floor(pushed.timeMs());
      if (++count <= MOST_RECORDED || !grainMs.equals(lastGrainMs.put(pushed.site(), grainMs))) {
        Command.Known known =
            new Command.Known(context.lane().id(), state.key, pushed.event(), pushed.columns());
        if (!unlogged.containsKey(known) && !alertLog.knownEvents().has(known)) {
          unlogged.put(known, new Unlogged(environment.proposer().propose(known), pushed.units()));
          unloggedUnits += pushed.units();
        }
      }
    }
  }

  int unlogged() {
    return unlogged.size();
  }

  /** As how many ordinary events those count in memory. */
  long unloggedUnits() {
    return unloggedUnits;
  }

  /** Proposes again what did not reach the log, as long as its site is unheard. */
  void retry(Set<String> unheard) {
    unlogged
        .keySet()
        .removeIf(
            known -> !unheard.contains(known.event().site()) || alertLog.knownEvents().has(known));
    unlogged.replaceAll(
        (known, last) ->
            last.ticket().isDone()
                ? new Unlogged(environment.proposer().propose(known), last.units())
                : last);
    unloggedUnits = unlogged.values().stream().mapToLong(Unlogged::units).sum();
  }

  private @Nullable SiteId unheardSiteOf(Event event, EvaluationContext context) {
    SiteId site = environment.sites().named(event.site());
    return site == null || context.hears(site) ? null : site;
  }

  private Set<Event> shown(EvaluationContext context, LaneRule member, String key) {
    Rule rule = member.rule();
    if (alertLog.alertedEnds(rule.name(), key).isEmpty()) {
      return Set.of();
    }
    Shown own =
        shown.computeIfAbsent(
            new Subject(rule.name(), member.version(), key), unused -> new Shown());
    AlertFilter recent =
        new AlertFilter(
            rule.name(), key, context.nowMs() - Time.KEPT_MS - rule.withinMs(), Time.MAX_TIME);
    for (long end = alertLog.records().nextOffset(); own.untilOffset < end; ) {
      AlertPage page = alertLog.records().read(recent, own.untilOffset, Integer.MAX_VALUE);
      page.items().stream()
          .map(item -> (Command.Alert) item.record())
          .filter(alert -> alert.version() == member.version())
          .flatMap(alert -> alert.evidence().stream())
          .map(Command.Exhibit::event)
          .filter(event -> unheardSiteOf(event, context) != null)
          // A very large event may be shown without the columns of its key.
          .filter(event -> event.values().size() >= rule.key().columns().length())
          .forEach(own.events::add);
      own.untilOffset = page.next();
    }
    return own.events;
  }
}

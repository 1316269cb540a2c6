package dev.insitu.coordinator.marks;

import dev.insitu.coordinator.alerts.AlertFilter;
import dev.insitu.coordinator.alerts.AlertPage;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.coordinator.log.AlertProposer;
import dev.insitu.coordinator.shard.LaneState;
import dev.insitu.coordinator.shard.ShardBatch;
import dev.insitu.coordinator.shard.ShardEnvironment;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Overlap;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Statement;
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
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
public final class RecoveredEvents {
  /** Beyond so many events of a key, one in every few seconds will do to hold its windows back. */
  private static final int MOST_RECORDED = 1024;

  /** With more members than this, a rule is compared only with those that have marks on a key. */
  private static final int FEW_MEMBERS = 16;

  private record Subject(String rule, int version, String key) {
    @Override
    public int hashCode() {
      return Objects.hash(rule, version, KeyedHash.of(key));
    }
  }

  /** Its units are those of {@link PushedEvent#units}. */
  private record Unlogged(Command.Known known, AlertProposer.Ticket ticket, int units) {}

  /** The evidence at unheard sites in a key's alerts before an offset of the log. */
  private static final class Shown {
    final Set<Event> events = new LinkedHashSet<>();
    long untilOffset;
  }

  private final ShardEnvironment environment;
  private final AlertLogStateMachine alertLog;
  private final Collection<LaneState> lanes;

  /** By the event without its proof. */
  private final Map<Command.Known, Unlogged> unlogged = new LinkedHashMap<>();

  private final Map<Subject, Shown> shown = new HashMap<>();

  /** The digests of the other tests on a rule's key of which it reads every event. */
  private final Map<LaneRule, Set<Long>> implying = new HashMap<>();

  private final Map<LaneState, List<MarkTarget>> targets = new HashMap<>();

  /** How many lanes there were when the targets were found. */
  private int targetedLanes;

  /** By site, the last beat in which statements came out of turn, or trailed its loss. */
  private final Map<SiteId, Long> doubtedBeats = new HashMap<>();

  private long unloggedUnits;

  public RecoveredEvents(ShardEnvironment environment, Collection<LaneState> lanes) {
    this.lanes = lanes;
    this.environment = environment;
    this.alertLog = environment.alertLog();
  }

  /** Call it when a lane opens, or its members change. */
  public void onLaneChanged() {
    implying.clear();
    targets.clear();
  }

  public EventMarker newMarker(LaneState lane) {
    return new EventMarker(lane, () -> targetsOf(lane), environment);
  }

  private List<MarkTarget> targetsOf(LaneState source) {
    if (targetedLanes != lanes.size()) {
      targetedLanes = lanes.size();
      targets.clear();
    }
    return targets.computeIfAbsent(
        source,
        unused -> MarkTarget.allOf(source.lane(), lanes.stream().map(LaneState::lane).toList()));
  }

  /**
   * Statements that come out of turn are in no state. Those that trail a site's loss are in no
   * proof, and close no beat that would tell a successor so. The key's proofs are then withdrawn.
   */
  public void onStatements(
      EvaluationContext context, ShardBatch.Statements from, String key, Supplier<KeyState> state) {
    SiteId site = from.site();
    boolean trails =
        (from.kind() == ShardBatch.Kind.NEWS || from.kind() == ShardBatch.Kind.ANSWERS)
            && !context.hears(site)
            && context.positionOf(site).closedBeat() <= lostBeatOf(site, context);
    if (from.kind() != ShardBatch.Kind.OUT_OF_TURN && !trails) {
      return;
    }
    long beat = context.nowMs() / context.beatMs();
    doubtedBeats.put(site, beat);
    if (!context.hears(site)) {
      int lane = context.lane().id();
      Stream<Command.Known> proposed =
          state.get().eventsOf(Set.of(site), Span.from(Time.MIN_TIME)).stream()
              .map(pushed -> new Command.Known(lane, key, pushed.event(), pushed.columns()))
              .filter(unlogged::containsKey);
      Stream.concat(alertLog.knownEvents().of(lane, key, List.of(site.name())).stream(), proposed)
          .filter(known -> known.event().site().equals(site.name()))
          .findFirst()
          .ifPresent(known -> propose(known.with(Command.Known.Proof.withdrawingUntil(beat))));
    }
  }

  private static long lostBeatOf(SiteId site, EvaluationContext context) {
    return context.positionOf(site).changedMs() / context.beatMs();
  }

  /** False only if no unheard site is known to have sent an event of the key. It reads no store. */
  public boolean mayHaveEvents(EvaluationContext context, String key) {
    // A mark leaves the proposer only once the log has it, so that is asked first.
    return !context.unheard().isEmpty()
        && (hasUnloggedMark(context, key) || alertLog.sentKeys().mayHave(key, context.unheard()));
  }

  private boolean hasUnloggedMark(EvaluationContext context, String key) {
    for (Command.Mark mark : environment.proposer().marks().of(key)) {
      if (isUnheard(mark.site(), context)) {
        return true;
      }
    }
    return false;
  }

  private boolean isUnheard(String name, EvaluationContext context) {
    SiteId site = environment.sites().named(name);
    return site != null && !context.hears(site);
  }

  private Collection<Command.Known> knownEventsOf(EvaluationContext context, String key) {
    List<String> sites = alertLog.sentKeys().sitesOf(key, context.unheard());
    return alertLog.knownEvents().of(context.lane().id(), key, sites);
  }

  /** The marks of unheard sites on the key that meet a span, whether or not they are logged yet. */
  public List<Command.Mark> marksOf(
      EvaluationContext context, LaneRule rule, String key, Span span, Supplier<KeyState> state) {
    if (!mayHaveEvents(context, key)) {
      return List.of();
    }
    List<Command.Mark> marks = marksUnder(rule.relevance().digest(), context, rule, key, span);
    marks.addAll(sharedMarks(context, rule, key, span));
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
    long sinceMs = context.lane().starterOf(rule).fromMs();
    if (span.firstMs() > sinceMs + Time.EARLIEST_MS || sinceMs == Time.MIN_TIME) {
      return List.of();
    }
    Set<String> leftBefore = new HashSet<>();
    Map<String, Long> laggards = alertLog.checkpointOf(Shards.of(key)).laggards();
    for (String site : context.unheardNames()) {
      // A site that is back stays a laggard until it has caught up.
      long beat = Math.min(alertLog.heardBeat(site), laggards.getOrDefault(site, Long.MAX_VALUE));
      if (beat < sinceMs / context.beatMs()) {
        leftBefore.add(site);
      }
    }
    List<Command.Mark> marks = new ArrayList<>(0);
    for (long digest : digestsOf(context, key, span)) {
      Overlap overlap =
          own.differsOnlyInTests(digest) ? overlapOf(digest, rule, context.lane()) : Overlap.NONE;
      if (overlap == Overlap.ALL || (overlap == Overlap.UNKNOWN && !leftBefore.isEmpty())) {
        marksUnder(digest, context, rule, key, span).stream()
            .filter(mark -> overlap == Overlap.ALL || leftBefore.contains(mark.site()))
            .filter(mark -> !Relevance.namesNoTests(digest) || lacksEventsOf(mark, context))
            .forEach(marks::add);
      }
    }
    return marks;
  }

  /** An owner that has a site's events has tested them for each new rule itself. */
  private boolean lacksEventsOf(Command.Mark mark, EvaluationContext context) {
    return context.lacksReports(
        Objects.requireNonNull(environment.sites().named(mark.site())), mark.key());
  }

  /** The digests under which unheard sites may have marks on the key in a span. */
  private Set<Long> digestsOf(EvaluationContext context, String key, Span span) {
    Set<Long> digests = new TreeSet<>();
    environment.proposer().marks().of(key).forEach(mark -> digests.add(mark.relevance().digest()));
    for (String site : alertLog.sentKeys().sitesOf(key, context.unheard())) {
      digests.addAll(alertLog.marks().digestsOf(key, site, span.firstMs(), span.lastMs()));
    }
    return digests;
  }

  /** A violation is marked only for its own rule. It counts for those that read all such events. */
  private List<Command.Mark> sharedMarks(
      EvaluationContext context, LaneRule rule, String key, Span span) {
    Set<Long> related =
        lanes.stream().mapToInt(lane -> lane.lane().members().size()).sum() <= FEW_MEMBERS
            ? implying.computeIfAbsent(rule, own -> implyingDigests(own, any -> true))
            : implyingDigests(rule, digestsOf(context, key, span)::contains);
    return related.stream()
        .flatMap(digest -> marksUnder(digest, context, rule, key, span).stream())
        .toList();
  }

  private Set<Long> implyingDigests(LaneRule rule, LongPredicate matters) {
    return lanes.stream()
        .flatMap(lane -> lane.lane().members().stream())
        .filter(member -> rule.relevance().differsOnlyInTests(member.relevance().digest()))
        .filter(member -> matters.test(member.relevance().digest()))
        .filter(member -> environment.overlaps().of(member, rule) == Overlap.ALL)
        .map(member -> member.relevance().digest())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Marks for those of the events in a span that the rule is known to read. */
  private static List<Command.Mark> marksOfRead(
      List<PushedEvent> events, LaneRule rule, String key, Span span) {
    List<Command.Mark> read = new ArrayList<>();
    for (PushedEvent pushed : events) {
      long timeMs = pushed.timeMs();
      if (pushed.columns().covers(rule.columns())
          && span.contains(new Span(timeMs, timeMs))
          && rule.evaluator().isRelevant(pushed.event())) {
        read.add(new Command.Mark(rule.relevance(), key, pushed.site().name(), timeMs, timeMs));
      }
    }
    return Command.Mark.joined(read);
  }

  private Overlap overlapOf(long digest, LaneRule rule, Lane lane) {
    LaneState other = otherLaneReading(digest, lane);
    LaneRule sentFor = (other == null ? lane : other.lane()).firstReaderOf(digest);
    return sentFor == null ? Overlap.UNKNOWN : environment.overlaps().of(sentFor, rule);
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
   * What is left of a key's inherited marks with one digest, where their events can be tested. A
   * mark gives way only to events that are proved to be all of its own. An alert's evidence never
   * is, because it is only a choice of the events.
   */
  private List<Command.Mark> afterTesting(
      List<Command.Mark> inherited,
      EvaluationContext context,
      LaneRule rule,
      Supplier<KeyState> state,
      Span span) {
    String key = inherited.get(0).key();
    long digest = inherited.get(0).relevance().digest();
    LaneState other = otherLaneReading(digest, context.lane());
    KeyState sentTo = other == null ? state.get() : other.peek(key);
    List<LaneRule> members = (other == null ? context.lane() : other.lane()).members();
    List<LaneRule> readers =
        members.stream().filter(member -> member.relevance().digest() == digest).toList();
    List<PushedEvent> held =
        sentTo.isPaged() ? List.of() : sentTo.eventsOf(context.unheard(), span);
    Collection<Command.Known> logged = other == null ? knownEventsOf(context, key) : List.of();
    // An evaluation tests the events of its own lane's state, but may miss any of the others.
    List<PushedEvent> untested = other == null ? atUnheardSites(logged, context) : held;
    boolean tooMany = untested.size() >= MOST_RECORDED;
    List<Command.Mark> left =
        new ArrayList<>(marksOfRead(tooMany ? List.of() : untested, rule, key, span));
    for (Command.Mark mark : inherited) {
      SiteId site = Objects.requireNonNull(environment.sites().named(mark.site()));
      // Of a mark for longer windows only an end is left, which stands for the events before it.
      boolean isEnd = mark.relevance().gapMs() > rule.relevance().gapMs();
      Span part = span.within(isEnd ? Time.MIN_TIME : mark.firstMs(), mark.lastMs());
      Steps unseen = unseenOf(site, context, sentTo, readers.isEmpty() ? members : readers);
      boolean isHeld =
          (other == null || !tooMany)
              && unseen.highest(part.firstMs(), part.lastMs()) == WeightLevel.NONE
              && fits(mark, part, held, rule);
      if (!isHeld && (tooMany || !isLogged(site, part, logged, context, rule))) {
        left.add(mark);
      }
    }
    return left;
  }

  /**
   * Is {@link WeightLevel#NONE} wherever the state lists every event that the site has sent, or has
   * named as a violation of one of these rules. A violation lies under a claim until it is pulled.
   */
  private Steps unseenOf(
      SiteId site, EvaluationContext context, KeyState state, List<LaneRule> rules) {
    if (state.isPaged()
        || context.lacksReports(site, state.key)
        || context.positionOf(site).closedBeat()
            <= doubtedBeats.getOrDefault(site, Long.MIN_VALUE)) {
      return Steps.UNLIMITED;
    }
    for (KeyState.Party party : state.parties()) {
      if (party.site.equals(site)) {
        Steps unseen = Steps.NONE;
        for (LaneRule rule : rules) {
          unseen = unseen.max(party.terms().of(rule.id()).ceiling(Steps.NONE));
        }
        return party.isMissing(Time.MIN_TIME)
            ? unseen.set(Time.MIN_TIME, party.knownFromMs(), WeightLevel.UNLIMITED)
            : unseen;
      }
    }
    return Steps.UNLIMITED;
  }

  /**
   * Whether the events in a part of a mark have the rule's columns, and include the mark's ends.
   */
  private static boolean fits(Command.Mark mark, Span part, List<PushedEvent> held, LaneRule rule) {
    List<PushedEvent> own =
        PushedEvent.between(held, part.firstMs(), part.lastMs()).stream()
            .filter(pushed -> pushed.site().name().equals(mark.site()))
            .toList();
    return own.stream().allMatch(pushed -> pushed.columns().covers(rule.columns()))
        && LongStream.of(mark.firstMs(), mark.lastMs())
            .filter(endMs -> part.contains(new Span(endMs, endMs)))
            .filter(endMs -> !SentMarks.isEdgeOfPeriod(endMs))
            .noneMatch(endMs -> PushedEvent.between(own, endMs, endMs).isEmpty());
  }

  /**
   * Whether the log has all that the site has sent in a span, with the rule's columns. The proof of
   * each event leads to the one before it.
   */
  private boolean isLogged(
      SiteId site,
      Span span,
      Collection<Command.Known> logged,
      EvaluationContext context,
      LaneRule rule) {
    long heardBeat =
        logged.stream()
            .filter(known -> known.event().site().equals(site.name()) && known.proof().count() > 0)
            .mapToLong(known -> known.proof().lostBeat())
            .reduce(
                Math.max(alertLog.heardBeat(site.name()), context.positionOf(site).closedBeat()),
                Math::max);
    NavigableMap<Long, List<Command.Known>> byTime =
        logged.stream()
            .filter(known -> known.event().site().equals(site.name()))
            .collect(
                Collectors.groupingBy(
                    known -> known.event().time(), TreeMap::new, Collectors.toList()));
    for (Long timeMs = byTime.ceilingKey(span.lastMs()); timeMs != null; ) {
      List<Command.Known> current =
          byTime.getOrDefault(timeMs, List.of()).stream()
              .filter(known -> known.proof().count() > 0 && known.proof().lostBeat() >= heardBeat)
              .toList();
      if (current.isEmpty()) {
        return false;
      }
      Command.Known.Proof proof = current.get(0).proof();
      if (current.size() != proof.count()
          || proof.fromMs() > timeMs
          || !current.stream()
              .allMatch(it -> it.proof().equals(proof) && it.columns().covers(rule.columns()))) {
        return false;
      } else if (proof.fromMs() <= span.firstMs()) {
        return true;
      }
      timeMs = proof.fromMs() - 1;
    }
    return false;
  }

  private List<PushedEvent> atUnheardSites(
      Collection<Command.Known> logged, EvaluationContext context) {
    List<PushedEvent> events = new ArrayList<>();
    for (Command.Known known : logged) {
      SiteId site = unheardSiteOf(known.event(), context);
      if (site != null) {
        events.add(
            new PushedEvent(
                known.event(), site, PushedEvent.NEVER, Statement.Push.NO_SEQ, known.columns()));
      }
    }
    return events;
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
    marks.removeIf(mark -> !isUnheard(mark.site(), context));
    for (String site : alertLog.sentKeys().sitesOf(key, context.unheard())) {
      marks.addAll(alertLog.marks().bearingOn(relevance, key, site, span.firstMs(), span.lastMs()));
    }
    return marks;
  }

  /** Call it when the unheard sites change. */
  public void forgetEvidence() {
    shown.clear();
  }

  /** The events of the key in a span that the log places at unheard sites, and the state lacks. */
  public List<PushedEvent> of(EvaluationContext context, KeyState state, Span span) {
    if (!mayHaveEvents(context, state.key)) {
      return List.of();
    }
    Lane lane = context.lane();
    List<Command.Known> told = new ArrayList<>(knownEventsOf(context, state.key));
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
  public void record(EvaluationContext context, KeyState state, Span span) {
    Map<SiteId, Long> lastGrainMs = new HashMap<>();
    Map<SiteId, Map<Long, Command.Known.Proof>> proofs = new HashMap<>();
    int count = 0;
    List<PushedEvent> events = state.eventsOf(context.unheard(), span);
    for (PushedEvent pushed : events) {
      Long grainMs = Time.floor(pushed.timeMs());
      if (++count <= MOST_RECORDED || !grainMs.equals(lastGrainMs.put(pushed.site(), grainMs))) {
        // A flood is never tested in the log, and so needs no proof.
        Command.Known.Proof proof =
            events.size() >= MOST_RECORDED
                ? Command.Known.Proof.NONE
                : proofs
                    .computeIfAbsent(pushed.site(), site -> proofsOf(site, context, state, span))
                    .getOrDefault(pushed.timeMs(), Command.Known.Proof.NONE);
        Command.Known known =
            new Command.Known(
                context.lane().id(), state.key, pushed.event(), pushed.columns(), proof);
        if (!unlogged.containsKey(known.withoutProof())) {
          propose(known);
        }
      }
    }
  }

  private void propose(Command.Known known) {
    if (!alertLog.knownEvents().has(known)) {
      int units = PushedEvent.unitsOf(known.event().values());
      Unlogged sent = new Unlogged(known, environment.proposer().propose(known), units);
      unloggedUnits += unlogged.put(known.withoutProof(), sent) == null ? units : 0;
    }
  }

  /** By the instants of the site's events in a span. They do not depend on where that begins. */
  private Map<Long, Command.Known.Proof> proofsOf(
      SiteId site, EvaluationContext context, KeyState state, Span span) {
    Steps unseen = unseenOf(site, context, state, context.lane().members());
    if (unseen.equals(Steps.UNLIMITED)) {
      return Map.of();
    }
    long fromMs = Time.MIN_TIME;
    NavigableMap<Long, Set<List<?>>> byTime = new TreeMap<>();
    for (PushedEvent pushed : state.eventsOf(Set.of(site), new Span(fromMs, span.lastMs()))) {
      if (pushed.timeMs() < span.firstMs()) {
        fromMs = pushed.timeMs() + 1;
      } else {
        byTime
            .computeIfAbsent(pushed.timeMs(), unused -> new HashSet<>())
            .add(List.of(pushed.event(), pushed.columns()));
      }
    }
    long lostBeat = lostBeatOf(site, context);
    Map<Long, Command.Known.Proof> proofs = new HashMap<>();
    for (Map.Entry<Long, Set<List<?>>> instant : byTime.entrySet()) {
      long timeMs = instant.getKey();
      if (unseen.at(timeMs) == WeightLevel.NONE) {
        fromMs = Math.max(fromMs, unseen.start(unseen.stepAt(timeMs)));
        proofs.put(timeMs, new Command.Known.Proof(fromMs, instant.getValue().size(), lostBeat));
      }
      fromMs = timeMs + 1;
    }
    return proofs;
  }

  public int unlogged() {
    return unlogged.size();
  }

  /** As how many ordinary events those count in memory. */
  public long unloggedUnits() {
    return unloggedUnits;
  }

  /** Proposes again what did not reach the log, as long as its site is unheard. */
  public void retry(Set<String> unheard) {
    unlogged
        .values()
        .removeIf(
            sent ->
                !unheard.contains(sent.known().event().site())
                    || sent.ticket().isDone() && alertLog.knownEvents().has(sent.known()));
    unlogged.replaceAll(
        (unused, last) ->
            last.ticket().isDone()
                ? new Unlogged(
                    last.known(), environment.proposer().propose(last.known()), last.units())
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

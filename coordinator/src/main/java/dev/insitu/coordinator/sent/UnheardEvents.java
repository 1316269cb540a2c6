package dev.insitu.coordinator.sent;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.sent.Format8Rows;
import dev.insitu.alertlog.sent.Keying;
import dev.insitu.alertlog.sent.SentIndex;
import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.coordinator.evaluation.Allowances;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Overlap;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.protocol.message.SiteCommands.Checkpoint;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log tells one lane of one shard about the events of unheard sites. An owner that takes
 * over during a cut can't ask the site, yet must hold the same windows back as the last one. The
 * log has the events themselves, so it does not matter which rule or key they were sent for.
 */
public final class UnheardEvents {
  /** The traces of a few keys with more rows than this are kept, and only read on. */
  private static final int MANY_ROWS = 16;

  private static final int MOST_LONG_TRACES = 16;

  /** By its site's clock, an event was saved at most so many beats after the one of its row. */
  private static final int SKEW_BEATS = 2;

  public Keying keying;
  private final int shard;
  private final AlertLogStateMachine alertLog;
  private final SentLog log;
  private final SiteIds sites;
  private final Consumer<KeySnapshot> audit;
  private final Object2ObjectLinkedOpenHashMap<String, KeyTrace> longTraces =
      new Object2ObjectLinkedOpenHashMap<>(0);

  /** By site, the beat of the last stand-in that may be holding a window. */
  private final Map<String, Long> standInBeats = new HashMap<>(0);

  /** The sites whose events this log has lacked when they were asked for, from an instant on. */
  private final Map<String, Long> missedFromMs = new HashMap<>(0);

  private @Nullable KeyTrace lastTrace;
  private final IndexView view;

  public UnheardEvents(int shard, Lane lane, ShardEnvironment environment) {
    this.shard = shard;
    this.keying = new Keying(lane.stream(), lane.key());
    this.alertLog = environment.alertLog();
    this.log = alertLog.sent();
    this.sites = environment.sites();
    this.audit = environment.audit();
    this.view = new IndexView(shard, keying, log);
  }

  /** Call it when the lane's members change, or its streams gain columns. */
  public void onChanged(Lane lane) {
    keying = new Keying(lane.stream(), lane.key());
    forgetTraces();
  }

  private void forgetTraces() {
    longTraces.clear();
    lastTrace = null;
  }

  /** About the heap that this shard's view of the log's index takes. */
  public long heapBytes() {
    return view.heapBytes();
  }

  /** Call it about once a second. */
  public void tick(EvaluationContext context) {
    if (!view.keep(context.unheard())) {
      forgetTraces();
    }
  }

  /** Returns true once when stand-ins or missing events that may have held windows no longer do. */
  public boolean takeLapse() {
    boolean haveCome =
        missedFromMs.entrySet().removeIf(it -> !log.unfetched.reach(it.getKey(), it.getValue()));
    return standInBeats.entrySet().removeIf(it -> hasLoggedAll(it.getKey(), it.getValue()))
        || haveCome;
  }

  /** Whether the log has all that the site had sent by a beat, as no checkpoint passes the rest. */
  private boolean hasLoggedAll(String site, long beat) {
    Checkpoint checkpoint = alertLog.checkpointOf(shard);
    return beat + SKEW_BEATS
        < Math.min(checkpoint.beat(), checkpoint.laggards().getOrDefault(site, Long.MAX_VALUE));
  }

  /** What the state and the log together know of a key in a span. */
  public KeySnapshot snapshot(KeyState state, LaneRule rule, Span span, EvaluationContext context) {
    long position = log.position();
    boolean missesEvents = missesEvents(rule, span, context);
    KeyTrace trace = traceOf(state.key, span, context);
    List<PushedEvent> recovered =
        trace == null ? List.of() : lacking(trace, state, rule, span, context);
    KeySnapshot known = KeySnapshot.of(state, rule, span, recovered, context);
    audit.accept(known);
    List<Mark> marks =
        trace == null
            ? List.of()
            : marksOf(trace, rule, span, context, mark -> isRefuted(mark, trace, known, span));
    return known
        .withMarks(marks, position, sites)
        .waitingForAll(missesEvents || waitsForAllSites(rule, span, context));
  }

  /** Whether this log has yet to fetch events that an unheard site may have sent in the span. */
  private boolean missesEvents(LaneRule rule, Span span, EvaluationContext context) {
    boolean misses = false;
    for (SiteId site : log.unfetched.areNone() ? Set.<SiteId>of() : context.unheard()) {
      if (log.unfetched.reach(site.name(), span.firstMs()) && rule.rule().covers(site.name())) {
        missedFromMs.merge(site.name(), span.firstMs(), Math::max);
        log.leftOut.note(site.name());
        misses = true;
      }
    }
    return misses;
  }

  /**
   * Whether the site has held a mark's events against a ceiling of nothing. It has then sent all
   * that are relevant with the rule's columns, and those hold their windows themselves.
   */
  private boolean isRefuted(Mark mark, KeyTrace trace, KeySnapshot known, Span span) {
    EvaluationContext context = known.context();
    Allowances allowances = context.allowances();
    SiteId site = sites.named(mark.site());
    Mark part = mark.within(span.firstMs(), span.lastMs());
    return site != null
        && known.ceilingOf(site).highest(part.firstMs(), part.lastMs()) == WeightLevel.NONE
        && !context.lacksReports(site, shard)
        && allowances.of(known.rule(), site) != null
        && !allowances.watermarkOf(known.rule(), site).lags()
        && allowances.keptFromMs(known.rule()).getOrDefault(site, Time.MIN_TIME) <= part.firstMs()
        && trace.doubtfulBeats.getOrDefault(mark.site(), Time.MAX_TIME) + SKEW_BEATS
            <= context.positionOf(site).closedBeat();
  }

  /**
   * Whether no alert on these events may leave out a site. That is also so if an unheard site has
   * sent events among them whose keys nothing tells: a coordinator had no room for them, this one
   * has yet to fetch them, or 0.1.0 had marked them before the rule came.
   */
  public boolean waitsForAllSites(LaneRule rule, Span span, EvaluationContext context) {
    if (rule.rule().waitsForAllSites() || context.unheard().isEmpty()) {
      return rule.rule().waitsForAllSites();
    } else if (missesEvents(rule, span, context)) {
      return true;
    }
    follow(context.unheard(), span.firstMs());
    for (SentIndex.StandIn standIn : view.ofAnyKey()) {
      Mark mark = standIn.mark();
      if (mark.meets(span.firstMs(), span.lastMs())
          && rule.rule().covers(mark.site())
          && unheardSite(mark.site(), context) != null
          && !hasLoggedAll(mark.site(), standIn.beat())) {
        standInBeats.merge(mark.site(), standIn.beat(), Math::max);
        return true;
      }
    }
    Span earlier =
        span.within(Time.MIN_TIME, context.lane().starterOf(rule).fromMs() + Time.EARLIEST_MS);
    return !earlier.isEmpty()
        && view.hasUntold(earlier, site -> unheardSite(site, context) != null);
  }

  /** Whether an unheard site has sent an event of the key in this span that the rule may read. */
  public boolean isMarked(String key, LaneRule rule, Span span, EvaluationContext context) {
    KeyTrace trace = traceOf(key, span, context);
    return trace != null && !marksOf(trace, rule, span, context, mark -> false).isEmpty();
  }

  /** False if the key {@link #isMarked} under no rule. */
  public boolean knowsOf(String key, Span span, EvaluationContext context) {
    return traceOf(key, span, context) != null;
  }

  private @Nullable KeyTrace traceOf(String key, Span span, EvaluationContext context) {
    if (context.unheard().isEmpty()) {
      return null;
    }
    follow(context.unheard(), span.firstMs());
    long hash = Shards.hash(key);
    List<IndexView.Followed> chunks = view.chunksWith(SentIndex.tagOf(hash));
    if (chunks.isEmpty()) {
      return null;
    }
    KeyTrace trace =
        lastTrace != null && lastTrace.key.equals(key) ? lastTrace : longTraces.get(key);
    long firstBeat = context.lane().spec().countsFromMs() / context.beatMs() - SKEW_BEATS;
    trace = trace != null ? trace : new KeyTrace(key, context.lane(), keying, log, firstBeat);
    trace.readOn(chunks, hash, log);
    trace.standIns.removeIf(it -> hasLoggedAll(it.mark().site(), it.beat()));
    trace.standIns.forEach(it -> standInBeats.merge(it.mark().site(), it.beat(), Math::max));
    lastTrace = trace;
    if (trace.rows() > MANY_ROWS) {
      longTraces.putAndMoveToLast(key, trace);
    }
    if (longTraces.size() > MOST_LONG_TRACES) {
      longTraces.removeFirst();
    }
    return trace;
  }

  private void follow(Set<SiteId> unheard, long fromMs) {
    if (!view.follow(unheard, fromMs)) {
      forgetTraces();
    }
  }

  private List<Mark> marksOf(
      KeyTrace trace,
      LaneRule rule,
      Span span,
      EvaluationContext context,
      Predicate<Mark> isRefuted) {
    Predicate<Mark> isInSpan = mark -> mark.meets(span.firstMs(), span.lastMs());
    Predicate<Mark> isOfRule = mark -> mark.relevance().equals(rule.relevance());
    Stream<Mark> withoutEvents =
        Stream.concat(trace.logged.stream(), trace.standIns.stream().map(SentIndex.StandIn::mark))
            .flatMap(mark -> counted(mark, rule, context));
    Stream<Mark> doubtful =
        Stream.concat(trace.doubtful().stream().filter(isOfRule), withoutEvents);
    return Stream.concat(
            trace.tested.stream().filter(isOfRule.and(isInSpan)),
            doubtful.filter(isInSpan.and(isRefuted.negate())))
        .filter(mark -> unheardSite(mark.site(), context) != null)
        .toList();
  }

  /** The parts of a logged mark that hold a rule's windows. */
  private Stream<Mark> counted(Mark mark, LaneRule rule, EvaluationContext context) {
    long lastMs = countsUntilMs(mark, rule, context);
    return Format8Rows.provenBy(mark, rule.relevance().gapMs())
        .filter(part -> part.firstMs() <= lastMs)
        .map(part -> part.within(part.firstMs(), lastMs));
  }

  /**
   * A mark for other tests counts if the texts prove that the rule reads all such events. If they
   * prove nothing, it counts only as far as it may have been sent before the rule came.
   */
  private long countsUntilMs(Mark mark, LaneRule rule, EvaluationContext context) {
    long digest = mark.relevance().digest();
    if (digest == rule.relevance().digest() || Relevance.namesNoTests(digest)) {
      return Time.MAX_TIME;
    }
    Overlap overlap = log.overlaps.of(digest, rule);
    if (overlap != Overlap.UNKNOWN) {
      return overlap == Overlap.ALL ? Time.MAX_TIME : Time.MIN_TIME;
    }
    // Violations have fine marks. A site that was heard with the rule in force has tested those for
    // it.
    long cameMs = context.lane().starterOf(rule).fromMs();
    boolean mayBeAhead =
        mark.relevance().gapMs() <= Relevance.FINE_GAP_MS
            && heardBeat(mark.site()) < cameMs / context.beatMs();
    return cameMs + (mayBeAhead ? Time.EARLIEST_MS : Time.CLOCK_TOLERANCE_MS);
  }

  /** A site that is back stays a laggard until it has caught up. */
  private long heardBeat(String site) {
    return Math.min(
        alertLog.heardBeat(site),
        alertLog.checkpointOf(shard).laggards().getOrDefault(site, Long.MAX_VALUE));
  }

  /** The rule's events at unheard sites that the log has, and the state lacks. */
  private List<PushedEvent> lacking(
      KeyTrace trace, KeyState state, LaneRule rule, Span span, EvaluationContext context) {
    record Place(SiteId site, long timeMs) {}
    Map<Place, List<SentEvent>> logged = new LinkedHashMap<>();
    trace.events.forEach(
        (sent, copies) -> {
          long timeMs = sent.event().time();
          SiteId site = unheardSite(sent.event().site(), context);
          if (site != null
              && span.contains(new Span(timeMs, timeMs))
              && sent.columns().covers(rule.columns())) {
            logged
                .computeIfAbsent(new Place(site, timeMs), unused -> new ArrayList<>(1))
                .add(sent.times(copies));
          }
        });
    List<PushedEvent> lacking = new ArrayList<>();
    logged.forEach(
        (place, runs) -> {
          List<PushedEvent> held =
              PushedEvent.between(state.events(), place.timeMs(), place.timeMs()).stream()
                  .filter(
                      it -> it.site().equals(place.site()) && it.columns().covers(rule.columns()))
                  .toList();
          for (SentEvent sent : LoggedInstant.notAmong(runs, held)) {
            lacking.add(
                new PushedEvent(
                    sent.event(),
                    place.site(),
                    PushedEvent.NEVER,
                    sent.seq(),
                    false,
                    sent.columns()));
          }
        });
    return lacking;
  }

  private @Nullable SiteId unheardSite(String name, EvaluationContext context) {
    SiteId site = sites.named(name);
    return site == null || context.hears(site) ? null : site;
  }
}

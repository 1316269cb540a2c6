package dev.insitu.coordinator.supervisor;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.publish.Proposer;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CopiedEventAges;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that the log tells of every span in which matches grew too old to evaluate.
 *
 * <p>While a site is away, any window that changes may need it. The oldest such window is kept in
 * the log, since the coordinator that sees the site return may not be the one that saw it leave. So
 * is the beat up to which each site is settled.
 *
 * <p>All times of events and windows here are dated {@linkplain Lane#asUsualMs as if their lateness
 * were the usual one}, and so may lie in the future. The log dates a gap's record back.
 */
public final class GapTracker {
  private static final long MINUTE_MS = 60_000;

  /** A site that has been unheard for so long has its debt logged. */
  private static final long LONG_AWAY_MS = MINUTE_MS / 4;

  /** Sites are settled up to so long ago. By then the log has the debts of all owners. */
  private static final long SETTLED_AFTER_MS = MINUTE_MS / 2;

  private static final class Debt {
    long fromMs = Time.MAX_TIME;

    /** What the log has. It is kept apart, so that it ends when the log drops it. */
    long loggedFromMs = Time.MAX_TIME;

    /**
     * The oldest pending window. If it is at the horizon already, a brief absence loses nothing
     * more.
     */
    long pendingFromMs = Time.MAX_TIME;

    Command.@Nullable Gap gap;
    AlertProposer.@Nullable Ticket ticket;

    long oldestMs() {
      return Math.min(fromMs, loggedFromMs);
    }
  }

  private final Topology topology;
  private final AlertLogStateMachine alertLog;
  private final Proposer proposer;
  private final SiteStreams streams;

  /** For each site, the oldest window that may be undecided, until the site has caught up. */
  private final Map<SiteStream, Debt> debts = new LinkedHashMap<>();

  /**
   * By the beat in which reports came, the oldest event that they accounted for. It has those of
   * this minute and the one before, unless the checkpoints show them to be decided.
   */
  private final NavigableMap<Long, Long> oldestUndecided = new TreeMap<>();

  /** For each site, the beat of its last return after which it was complete and owed no gap. */
  private final Map<SiteStream, Long> returnBeats = new HashMap<>();

  /** The {@link #decidedBeat} when the sites were last settled. */
  private long settledAfterBeat = Long.MIN_VALUE;

  private long minute;
  private long settledMs = Time.MIN_TIME;

  /** By the minute in which reports came, the oldest event that they accounted for. */
  private final NavigableMap<Long, Long> oldestByMinute = new TreeMap<>();

  /** The events that were reported before this beat may be missing from those. */
  private long knownSinceBeat = Long.MIN_VALUE;

  public GapTracker(
      Topology topology, AlertLogStateMachine alertLog, Proposer proposer, SiteStreams streams) {
    this.topology = topology;
    this.alertLog = alertLog;
    this.proposer = proposer;
    this.streams = streams;
  }

  /** Notes that a shard's windows from this instant on wait for the site. */
  public void onWaiting(SiteId site, long fromMs, long nowMs) {
    SiteStream stream = streams.of(site);
    note(site, stream.heard ? fromMs : Math.max(fromMs, nowMs - Time.EVALUATED_MS));
    Debt debt = Objects.requireNonNull(debts.get(stream));
    debt.pendingFromMs = Math.min(debt.pendingFromMs, fromMs);
  }

  /**
   * The same for windows that only ceilings may have opened. A claim reaches back much further than
   * its events, and no match is undecided that ends before all events reported since the key
   * opened. A known event counts too, unless its window has long been judged.
   */
  public void onPending(ShardOutput.Pending pending, long nowMs) {
    long eventMs = oldestSince(pending.sinceBeat(), pending.site(), nowMs);
    if (pending.knownEventMs() < eventMs) {
      eventMs = Math.min(eventMs, Math.max(pending.knownEventMs(), judgedUntilMs(pending, nowMs)));
    }
    onWaiting(pending.site(), Math.max(pending.fromMs(), eventMs), nowMs);
  }

  /**
   * Old events are sent again for a pull or an alert's evidence, which reopens their windows. Those
   * that end before this instant had all their events, and were due, before the key opened and
   * while all sites were still settled.
   */
  private long judgedUntilMs(ShardOutput.Pending pending, long nowMs) {
    long beat = Math.min(pending.sinceBeat(), alertLog.settledBeatOfAll());
    return Math.min(
        oldestSince(beat, pending.site(), nowMs), topology.timeOf(beat) - pending.settleMs());
  }

  /** No event that was reported since this beat, and that still waits for the site, is older. */
  private long oldestSince(long sinceBeat, SiteId site, long nowMs) {
    // Without a checkpoint, a replay is since the beginning of time. But nothing was reported
    // before the log began, or else its loss has a gap of its own.
    long beat = Math.max(sinceBeat, topology.beatOf(alertLog.catalog().beganMs()));
    if (beat < topology.beatOf(Lateness.heldFromMs(alertLog.catalog().streams(), nowMs))
        || beat > topology.beatOf(nowMs)) {
      return Time.MIN_TIME;
    }
    // A site's clock may be ahead of this one, but a gateway lets it close only the next beat.
    long firstMinute = Math.floorDiv(topology.timeOf(beat) - Timeouts.PATIENCE_MS, MINUTE_MS);
    long toldMs =
        oldestByMinute.tailMap(firstMinute).values().stream()
            .reduce(Math::min)
            .orElse(Time.MIN_TIME);
    return beat < knownSinceBeat ? Math.min(toldMs, oldestSettled(beat, site)) : toldMs;
  }

  /**
   * No scan tells of settled events. But those of a key that is still open were waiting for an
   * unheard site when they were settled, so the last owner has put them into that site's debt. That
   * is this site, or one that has not been settled since the key opened. If the log has dropped
   * that debt, they were at most as late as a site takes them.
   */
  private long oldestSettled(long beat, SiteId site) {
    return streams.all().stream()
        .map(stream -> stream.site.name())
        .filter(name -> name.equals(site.name()) || alertLog.settledBeat(name) <= beat)
        .mapToLong(alertLog::owedFromMs)
        .filter(owedMs -> owedMs < Time.MAX_TIME)
        .min()
        .orElse(topology.timeOf(beat) - Time.LATEST_MS - MINUTE_MS);
  }

  /**
   * Notes the keys that the checkpoints of these shards list, and whose windows have expired since.
   * Their events may be settled, so no scan tells of them, and it is not known which sites took
   * part. A checkpoint that waits for a site has that site's gap to stand for them.
   */
  public void onAcquired(long shards, long nowMs) {
    if (shards != Shards.NONE) {
      streams.all().forEach(this::forgetSettled);
    }
    for (Command.Checkpoint start : checkpointsOf(shards)) {
      for (Command.Checkpoint.OpenKey key : start.openKeys()) {
        long listedMs = topology.timeOf(start.beat());
        long fromMs = alertLog.ruleSet().held().asUsualMs(key.lane(), key.fromMs());
        long firstMs = Math.max(fromMs, listedMs - Time.EVALUATED_MS);
        // Ends that begin at the horizon were opened from the beginning of time, not by an event.
        long eventMs = fromMs == firstMs ? firstMs : listedMs - Time.LATEST_MS;
        if (start.laggards().isEmpty() && isTooOld(eventMs, nowMs)) {
          streams.all().forEach(stream -> note(stream.site, firstMs));
        }
      }
    }
  }

  private void note(SiteId site, long fromMs) {
    Debt debt = debtOf(streams.of(site));
    debt.fromMs = Math.min(debt.fromMs, fromMs);
  }

  /** What a coordinator must know of the reports so far, if it copies a shard and scans nothing. */
  public CopiedEventAges ages() {
    CopiedEventAges.Builder ages = CopiedEventAges.newBuilder();
    debts.forEach(
        (stream, debt) ->
            ages.putOwedFromMs(stream.site.seat(), debt.fromMs)
                .putPendingFromMs(stream.site.seat(), debt.pendingFromMs));
    return ages.putAllOldestByMinute(oldestByMinute)
        .putAllOldestUndecidedByBeat(oldestUndecided)
        .setKnownSinceBeat(knownSinceBeat)
        .build();
  }

  public void inherit(CopiedEventAges ages) {
    ages.getOldestByMinuteMap().forEach((at, ms) -> oldestByMinute.merge(at, ms, Math::min));
    ages.getOldestUndecidedByBeatMap()
        .forEach((at, ms) -> oldestUndecided.merge(at, ms, Math::min));
    knownSinceBeat = Math.max(knownSinceBeat, ages.getKnownSinceBeat());
    // A site's removal has written its gap.
    for (SiteStream stream : streams.all()) {
      int seat = stream.site.seat();
      if (ages.containsOwedFromMs(seat)) {
        note(stream.site, ages.getOwedFromMsOrThrow(seat));
        Debt debt = debtOf(stream);
        debt.pendingFromMs = Math.min(debt.pendingFromMs, ages.getPendingFromMsOrThrow(seat));
      }
    }
  }

  private Debt debtOf(SiteStream stream) {
    return debts.computeIfAbsent(stream, unused -> new Debt());
  }

  /** Drops the debts, because another location now keeps them. */
  public void clear() {
    debts.clear();
    returnBeats.clear();
    oldestByMinute.clear();
    oldestUndecided.clear();
  }

  /**
   * Call it about once a second while this coordinator is active. The lead also settles the sites.
   */
  public void poll(boolean lead, ShardDispatcher shards, long nowMs) {
    if (Math.floorDiv(nowMs, MINUTE_MS) != minute) {
      minute = Math.floorDiv(nowMs, MINUTE_MS);
      long keptMs = Time.KEPT_MS + Lateness.extraMs(alertLog.catalog().streams(), nowMs);
      oldestByMinute.headMap(minute - keptMs / MINUTE_MS).clear();
    }
    oldestUndecided
        .headMap(Math.max(decidedBeat(Map.of()), topology.beatOf((minute - 1) * MINUTE_MS)))
        .clear();
    long oldestMs = oldestUndecided.values().stream().reduce(Time.MAX_TIME, Math::min);
    // What waits for a shard's turn grows old just as what waits for a site does.
    boolean stuck = shards.delayMs(nowMs) > MINUTE_MS / 2;
    Set<SiteStream> known = knownWhileUnheard(shards, nowMs);
    for (SiteStream stream : streams.all()) {
      if (stuck || isAway(stream) && !known.contains(stream)) {
        note(stream.site, oldestMs);
      } else if (isAway(stream)) {
        note(stream.site, Math.max(oldestMs, stream.changedMs - MINUTE_MS));
      }
      // A site may also have come back while this coordinator only stood by.
      long owedMs = alertLog.owedFromMs(stream.site.name());
      if (owedMs < Time.MAX_TIME || debts.containsKey(stream)) {
        debtOf(stream).loggedFromMs = owedMs;
      }
    }
    passOnDebts(nowMs);
    debts.entrySet().removeIf(entry -> pay(entry.getKey(), entry.getValue(), nowMs) && !stuck);
    streams.all().stream()
        .filter(stream -> !debts.containsKey(stream))
        .forEach(stream -> returnBeats.put(stream, topology.beatOf(stream.changedMs)));
    if (lead && !awaitsADebt(nowMs)) {
      long decidedBeat = decidedBeat(withLoggedDebts(known, nowMs));
      Set<SiteStream> leftAgain = leftAgain(known, decidedBeat, nowMs);
      if (Math.abs(nowMs - settledMs) >= MINUTE_MS
          || endsADebt(decidedBeat)
          || !leftAgain.isEmpty()) {
        settledMs = nowMs;
        settledAfterBeat = decidedBeat;
        settle(shards, leftAgain, nowMs);
        returnBeats.keySet().removeAll(leftAgain);
      }
    }
  }

  /**
   * The unheard sites of which this owner has every ceiling. A window that needs one of them is
   * then reported as pending. For any other absent site, all that is undecided counts as waiting.
   */
  private Set<SiteStream> knownWhileUnheard(ShardDispatcher shards, long nowMs) {
    Set<SiteStream> known = new HashSet<>();
    streams.all().stream()
        .filter(stream -> !stream.heard && stream.isComplete() && !stream.hasUnfinishedScans())
        .forEach(known::add);
    for (EvaluationContext context :
        known.isEmpty() ? List.<EvaluationContext>of() : shards.contexts(nowMs)) {
      for (LaneRule rule : context.lane().members()) {
        known.removeIf(
            stream ->
                context.lane().covers(stream.site.name())
                    && (context.lagsAnywhere(rule)
                        || context.allowances().isUnchecked(rule, stream.site)));
      }
    }
    return known;
  }

  /** With the last beat of each. */
  private static Map<String, Long> withLoggedDebts(Set<SiteStream> known, long nowMs) {
    return known.stream()
        .filter(stream -> nowMs - stream.changedMs >= SETTLED_AFTER_MS)
        .collect(Collectors.toMap(stream -> stream.site.name(), stream -> stream.closedBeat));
  }

  /**
   * Only a site's debt tells the next owner how old the settled events are that wait for it. So the
   * others are not settled just after it has left, unless sites keep leaving.
   */
  private boolean awaitsADebt(long nowMs) {
    return Math.abs(nowMs - alertLog.settledMs()) < MINUTE_MS + 2 * SETTLED_AFTER_MS
        && streams.all().stream()
            .anyMatch(
                stream ->
                    !stream.heard && alertLog.owedFromMs(stream.site.name()) == Time.MAX_TIME);
  }

  /**
   * The checkpoints show that nothing waits of all that was reported before this beat, except for
   * what waits for these sites since the beats in which they left.
   */
  private long decidedBeat(Map<String, Long> apartFrom) {
    long beat = Long.MAX_VALUE;
    for (Command.Checkpoint checkpoint : checkpointsOf(Shards.ALL)) {
      beat = Math.min(beat, checkpoint.beat());
      for (Map.Entry<String, Long> laggard : checkpoint.laggards().entrySet()) {
        if (laggard.getValue() < apartFrom.getOrDefault(laggard.getKey(), Long.MAX_VALUE)) {
          beat = Math.min(beat, laggard.getValue());
        }
      }
      for (Command.Checkpoint.OpenKey key : checkpoint.openKeys()) {
        beat = Math.min(beat, key.sinceBeat());
      }
    }
    return beat;
  }

  /**
   * A site that has just been worked off is settled at once, lest a further cut add to its last.
   */
  private boolean endsADebt(long decidedBeat) {
    return streams.all().stream()
        .filter(stream -> isHeldAgainst(stream.site.name()) && !debts.containsKey(stream))
        .map(stream -> topology.beatOf(stream.changedMs))
        .anyMatch(returnBeat -> settledAfterBeat <= returnBeat && returnBeat < decidedBeat);
  }

  /**
   * The sites that were cut off again before the checkpoints showed their last backlog to be
   * decided. They are settled once the owners log the debts of the new cut, and before the other
   * sites' events since then are settled.
   */
  private Set<SiteStream> leftAgain(Set<SiteStream> known, long decidedBeat, long nowMs) {
    return known.stream()
        .filter(stream -> returnBeats.getOrDefault(stream, Long.MAX_VALUE) < decidedBeat)
        .filter(stream -> isLongAway(stream, nowMs))
        .filter(stream -> nowMs - stream.changedMs < SETTLED_AFTER_MS - Time.NOTICE_MS)
        .filter(
            stream ->
                topology.timeOf(alertLog.settledBeat(stream.site.name()))
                    < stream.changedMs - 3 * MINUTE_MS)
        .collect(Collectors.toSet());
  }

  /** Whether the log has a debt of the site, or has not settled it for some minutes. */
  private boolean isHeldAgainst(String site) {
    return alertLog.owedFromMs(site) < Time.MAX_TIME
        || topology.timeOf(alertLog.settledBeat(site)) < alertLog.settledMs() - 5 * MINUTE_MS;
  }

  /**
   * Some windows that waited for a site are reopened only by the replay that its return begins. So
   * they go on to wait for each site that has yet to do its part of that replay.
   */
  private void passOnDebts(long nowMs) {
    long owedMs =
        streams.all().stream()
            .filter(stream -> stream.heard && stream.isComplete())
            .mapToLong(stream -> alertLog.owedFromMs(stream.site.name()))
            .reduce(Time.MAX_TIME, Math::min);
    for (SiteStream stream : streams.all()) {
      if (owedMs < Time.MAX_TIME && !stream.replay.isDone()) {
        note(stream.site, Math.max(owedMs, nowMs - Time.EVALUATED_MS));
      }
    }
  }

  /** Notes the oldest event that a scan accounts for, which is all that is not settled. */
  public void onScanned(SiteStream stream, int lateMinutes, long nowMs) {
    forgetSettled(stream);
    note(stream, lateMinutes, nowMs);
  }

  private void forgetSettled(SiteStream stream) {
    knownSinceBeat = Math.max(knownSinceBeat, alertLog.settledBeat(stream.site.name()));
  }

  /**
   * Notes the oldest event that the site's latest reports account for. A stretch without any may be
   * a gateway's own, which knows no lateness, so it is dated here as the site would have dated it.
   */
  public void onReports(SiteStream stream, Message.Reports reports, long nowMs) {
    long extraMs =
        reports.next() > reports.first() ? 0 : leastExtraMs(topology.timeOf(reports.closedBeat()));
    int lateMinutes = extraMs > 0 ? (int) -(extraMs / MINUTE_MS) : reports.lateMinutes();
    note(stream, lateMinutes, nowMs);
  }

  /** By how much the lateness of every rule exceeds the hour, for an event with this time. */
  private long leastExtraMs(long timeMs) {
    return alertLog.ruleSet().held().all().stream()
        .mapToLong(held -> held.rule().stream().asUsualMs(timeMs) - timeMs)
        .min()
        .orElse(0);
  }

  private void note(SiteStream stream, int lateMinutes, long nowMs) {
    String site = stream.site.name();
    // A site that was never settled, and whose first events have expired, reports no lower bound.
    long firstMs = Math.max(alertLog.firstOpenMs(site), alertLog.begunMs(site) - Time.EVALUATED_MS);
    long saidMs = topology.timeOf(stream.closedBeat) - (lateMinutes + 1L) * MINUTE_MS;
    long eventMs = Math.max(redated(site, saidMs), firstMs);
    oldestByMinute.merge(Math.floorDiv(nowMs, MINUTE_MS), eventMs, Math::min);
    if (stream.closedBeat > alertLog.settledBeat(site)) {
      oldestUndecided.merge(
          Math.max(stream.closedBeat, topology.beatOf(nowMs)),
          Math.max(eventMs, nowMs - Time.EVALUATED_MS),
          Math::min);
      if (!stream.heard || isTooOld(eventMs, nowMs)) {
        note(stream.site, eventMs);
      }
    }
  }

  /** A site dates its events by the latenesses that it knows, and may have missed a lowering. */
  private long redated(String site, long saidMs) {
    long knownMs = topology.timeOf(alertLog.settledBeat(site));
    long untilMs = saidMs + Lateness.USUAL_MS;
    for (Schema declared : alertLog.catalog().streams()) {
      untilMs =
          Math.min(
              untilMs, declared.lateness().heldAtLeastUntilMs(saidMs + Lateness.USUAL_MS, knownMs));
    }
    return untilMs - Lateness.USUAL_MS;
  }

  /**
   * Whatever is open half a minute after its beat was closed waits for an unheard site. A site is
   * settled no further than its lagging rules and the checkpoints of all shards, whoever owns them,
   * so that a new owner finds what they have let expire.
   */
  private void settle(ShardDispatcher shards, Set<SiteStream> leftAgain, long nowMs) {
    long beat = topology.beatOf(nowMs - SETTLED_AFTER_MS);
    Map<String, Long> laggards = new TreeMap<>();
    Map<String, Long> firstOpenBeats = new TreeMap<>();
    List<EvaluationContext> contexts = shards.contexts(nowMs);
    List<Command.Checkpoint> checkpoints = checkpointsOf(Shards.ALL);
    long checkpointedBeat = checkpointedBeat();
    Set<String> awaited = new HashSet<>();
    checkpoints.forEach(checkpoint -> awaited.addAll(checkpoint.laggards().keySet()));
    for (SiteStream stream : streams.all()) {
      long settledBeat = alertLog.settledBeat(stream.site.name());
      long laggingBeat = laggingBeat(contexts, stream.site);
      long reachedBeat =
          laggingBeat < topology.beatOf(nowMs)
              ? Math.min(checkpointedBeat, beat - (topology.beatOf(nowMs) - laggingBeat))
              : checkpointedBeat;
      if (leftAgain.contains(stream)) {
        laggards.put(stream.site.name(), Math.min(beat, settledAfterBeat));
      } else if (isAway(stream)
          || awaited.contains(stream.site.name())
          || stream.closedBeat < beat
          || debts.containsKey(stream)
          || (settledBeat < beat
              && nowMs - stream.changedMs < SETTLED_AFTER_MS
              && settledAfterBeat <= topology.beatOf(stream.changedMs))) {
        // The record replaces the last one, so it repeats all that was known of the site.
        laggards.put(stream.site.name(), settledBeat);
        long firstOpenMs = alertLog.firstOpenMs(stream.site.name());
        if (firstOpenMs > Time.MIN_TIME) {
          firstOpenBeats.put(stream.site.name(), topology.beatOf(firstOpenMs));
        }
      } else if (reachedBeat < beat) {
        // The log drops the debt of an absence only when the site moves on, if but by a beat.
        boolean isWorkedOff =
            alertLog.owedFromMs(stream.site.name()) < Time.MAX_TIME
                && Math.min(beat, checkpointedBeat)
                    > Math.max(settledBeat, topology.beatOf(stream.changedMs));
        laggards.put(
            stream.site.name(), Math.max(settledBeat + (isWorkedOff ? 1 : 0), reachedBeat));
        // What was saved earlier matters only to the rules that lag, and so only from their start.
        long unjudgedMs =
            topology.timeOf(Math.min(beat, checkpointedBeat)) - Time.LATEST_MS - 2 * MINUTE_MS;
        long firstOpenMs = Math.min(unjudgedMs, laggingFromMs(contexts, stream.site));
        if (laggingBeat < Long.MAX_VALUE && firstOpenMs > Time.MIN_TIME / 2) {
          firstOpenBeats.put(stream.site.name(), topology.beatOf(firstOpenMs) - 1);
        }
      }
    }
    proposer.propose(new Command.Settled(beat, laggards, firstOpenBeats));
  }

  private long checkpointedBeat() {
    return checkpointsOf(Shards.ALL).stream()
        .mapToLong(Command.Checkpoint::beat)
        .min()
        .orElseThrow();
  }

  private List<Command.Checkpoint> checkpointsOf(long shards) {
    List<Command.Checkpoint> checkpoints = new ArrayList<>();
    Shards.forEach(shards, shard -> checkpoints.add(alertLog.checkpointOf(shard)));
    return checkpoints;
  }

  /**
   * The least beat that a live rule of this site has reached where it lags, or the most there is. A
   * rule that lags at any site holds up its matches at all.
   */
  private static long laggingBeat(List<EvaluationContext> contexts, SiteId site) {
    long beat = Long.MAX_VALUE;
    for (EvaluationContext context : contexts) {
      for (LaneRule rule : context.lane().members()) {
        if (!rule.isPreparing() && context.lane().covers(site.name())) {
          beat = Math.min(beat, context.allowances().laggingBeat(rule, context.unheard()));
        }
      }
    }
    return beat;
  }

  /** The first end that a rule of this site answers for which lags anywhere. */
  private static long laggingFromMs(List<EvaluationContext> contexts, SiteId site) {
    return contexts.stream()
        .filter(context -> context.lane().covers(site.name()))
        .map(context -> context.endsOfLaggingRules(Span.from(Time.MIN_TIME)))
        .filter(Objects::nonNull)
        .mapToLong(Span::firstMs)
        .reduce(Time.MAX_TIME, Math::min);
  }

  /** Returns whether the site is back, and the log has all that it should of its absence. */
  private boolean pay(SiteStream stream, Debt debt, long nowMs) {
    String site = stream.site.name();
    Command due = null;
    if (isAway(stream)) {
      boolean longAway = isLongAway(stream, nowMs);
      if (longAway) {
        note(stream.site, debt.pendingFromMs);
      }
      due =
          longAway && debt.fromMs < alertLog.owedFromMs(site)
              ? new Command.Owed(site, minuteOf(debt.fromMs))
              : null;
    } else if (!isTooOld(debt.oldestMs(), nowMs)) {
      return true;
    } else {
      // Further windows expire while a gap waits for the log.
      if (debt.gap == null
          || debt.oldestMs() < debt.gap.fromMs()
          || isTooOld(debt.gap.untilMs(), nowMs)) {
        debt.gap = new Command.Gap(site, debt.oldestMs(), minute * MINUTE_MS - Time.AWAY_MS, nowMs);
      }
      if (alertLog.hasGap(site, debt.gap.fromMs(), debt.gap.untilMs())) {
        return true;
      }
      due = debt.gap;
    }
    if (due != null && (debt.ticket == null || debt.ticket.isDone())) {
      debt.ticket = proposer.propose(due);
    }
    return false;
  }

  /** The log takes 0 for the beginning of time, so no later instant is rounded down to that. */
  private static long minuteOf(long timeMs) {
    long minuteMs = Math.floorDiv(timeMs, MINUTE_MS) * MINUTE_MS;
    return minuteMs == 0 ? timeMs : minuteMs;
  }

  private static boolean isAway(SiteStream stream) {
    return !stream.heard || !stream.isComplete() || !stream.replay.isDone();
  }

  private static boolean isLongAway(SiteStream stream, long nowMs) {
    return !stream.heard && nowMs - stream.changedMs > LONG_AWAY_MS;
  }

  private static boolean isTooOld(long timeMs, long nowMs) {
    return timeMs < nowMs - Time.EVALUATED_MS - MINUTE_MS / 2;
  }
}

package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.pull.PullRound;
import dev.insitu.coordinator.pull.RequestRound;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.BackgroundWork;
import dev.insitu.coordinator.work.Blocker;
import dev.insitu.coordinator.work.SortedQueue;
import dev.insitu.coordinator.work.WorkClass;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that one key owes under one rule, and what they wait for. Until a key has been
 * weighed, one obligation stands for {@linkplain #ALL_RULES all rules}.
 */
public final class Obligation {
  public static final int ALL_RULES = -1;

  /** As a {@link #wakeBeat}: the next move of the clock's beat or of any watermark. */
  public static final long NEXT_MOVE = Long.MIN_VALUE;

  private static final int BYTES = 200;

  /** An evaluation that has overrun its budget. */
  public static final class Background {
    public final LaneRule member;
    public final Span ends;
    public final long sinceMs;
    public final BackgroundWork work = new BackgroundWork();

    /** The ends that have been opened since it began, and that its result does not decide. */
    public @Nullable Span deferred;

    /** The last gap that was proposed in place of its verdict. */
    public AlertProposer.@Nullable Ticket gapTicket;

    public Background(LaneRule member, Span ends, long sinceMs) {
      this.member = member;
      this.ends = ends;
      this.sinceMs = sinceMs;
    }

    public String ruleName() {
      return member.rule().name();
    }

    /** Has those of these ends that its member answers for evaluated again once it is done. */
    public void defer(@Nullable Span more) {
      Span own = more == null ? null : more.within(member.fromMs(), member.untilMs() - 1);
      if (own != null && !own.isEmpty()) {
        deferred = own.hull(deferred);
      }
    }
  }

  public final OpenKey key;

  /** The id of the lane's member, since several versions of a rule share its name. */
  public final int rule;

  /** The ends that are in progress. */
  public @Nullable Span ends;

  /** The ends that only an unheard site can decide. */
  public @Nullable Span pending;

  /** The ends that only the activation of the rule, or its first watermark, can decide. */
  public @Nullable Span suspended;

  /** What its last evaluation left it waiting for. */
  public Blocker awaits = Blocker.TURN;

  /** It is woken when its rule's watermark has reached this beat. */
  public long wakeBeat = OpenKey.NO_BEAT;

  /** Since when it has had ends in progress without a break, or {@link Time#MAX_TIME}. */
  public long sinceMs = Time.MAX_TIME;

  /**
   * Since when it has been part of its rule's backlog, or {@link Time#MAX_TIME}. It joins that
   * while the rule lags, and stays until it is decided or on time. So a backlog stays out of the
   * other rules' way, and shows as a lag, also once the sites have caught up.
   */
  public long behindSinceMs = Time.MAX_TIME;

  /** Whether the key's weight has left its ends in doubt, and nothing has happened since. */
  public boolean isWeighed;

  /** Whether it goes on without the sites that are left out for its rule. */
  public boolean goesOn;

  /** The slow sites that it then leaves out too. */
  public Set<SiteId> goesOnWithout = Set.of();

  /**
   * The slow sites that take part in all of its windows, so that no try without the others can get
   * further before these have reached its beat. Null if that is not known.
   */
  public @Nullable Set<SiteId> awaitedSlow;

  /** The sites that were slow at its last evaluation, if that tried to do without them. */
  Set<SiteId> triedWithout = Set.of();

  /** Whether such a try has just ended in the background, and in vain. */
  boolean needsSlowSites;

  /** Of a large key, its {@link SlowSites#watermarks} when its last evaluation began. */
  public List<Long> evaluatedAt = List.of();

  /** Tells under which rules and unheard sites its pending ends were listed. It is 0 if never. */
  public int listedEpoch;

  public @Nullable PullRound pull;

  /** The pull that is to follow that one, when the sites' lines have room for it. */
  public PullPacer.@Nullable Queued queuedPull;

  /** For its newest ends, while those overtake the others. */
  public @Nullable PullRound newestPull;

  public @Nullable Background background;

  /** From the first until the last instant at which its next alert has lacked exhibits. */
  private @Nullable Span lackedExhibits;

  /** That of its next turn, while it is due. */
  WorkClass workClass = WorkClass.LIVE;

  // Its places in the indexes of the table.
  SortedQueue.@Nullable Place<Obligation> byBlocker;
  SortedQueue.@Nullable Place<Obligation> byTurn;
  SortedQueue.@Nullable Place<Obligation> byBeat;
  SortedQueue.@Nullable Place<Obligation> byTimer;
  SortedQueue.@Nullable Place<Obligation> byLag;
  SortedQueue.@Nullable Place<Obligation> byLine;

  Obligation(OpenKey key, int rule) {
    this.key = key;
    this.rule = rule;
  }

  /** About what it takes, with its places in the queues and its rounds of pulls. */
  long heapBytes() {
    return BYTES
        + (pull == null ? 0 : pull.heapBytes())
        + (newestPull == null ? 0 : newestPull.heapBytes())
        + (queuedPull == null ? 0 : BYTES / 2);
  }

  /** Whether it waits for its turn. */
  public boolean isDue() {
    return byTurn != null;
  }

  public Blocker blocker() {
    return isDue() && awaits != Blocker.COSTLY_KEY ? Blocker.TURN : awaits;
  }

  public boolean isInProgress() {
    return ends != null || background != null;
  }

  boolean isDecided() {
    return !isInProgress() && pending == null && suspended == null;
  }

  /** Whether it has had ends in progress for longer than a verdict should take. */
  public boolean isOverdue(long nowMs) {
    return sinceMs < nowMs - Timeouts.ALERT_DEADLINE_MS / 2;
  }

  /** A hot key always waits for something, but it keeps up if its first open end moves on. */
  long owedSinceMs() {
    return background != null
        ? background.sinceMs
        : Math.max(sinceMs, ends == null ? Time.MIN_TIME : ends.firstMs());
  }

  /** Whether it belongs to a rule's backlog or preparation, which must not delay live verdicts. */
  public boolean isPostponed(EvaluationContext context) {
    return highestClass(context) != WorkClass.LIVE;
  }

  /** The first class in whose turns it may be evaluated. */
  WorkClass highestClass(EvaluationContext context) {
    LaneRule member = rule == ALL_RULES || goesOn ? null : context.lane().member(rule);
    if (member != null && member.isPreparing()) {
      return WorkClass.UPKEEP;
    }
    boolean isBehind = behindSinceMs < Time.MAX_TIME && key.origin != OpenKey.Origin.SHORT_REPORT;
    return member != null && (isBehind || context.lags(member))
        ? WorkClass.OVERDUE
        : WorkClass.LIVE;
  }

  public boolean mayRunAs(WorkClass turn, EvaluationContext context) {
    WorkClass highest = highestClass(context);
    return highest == WorkClass.LIVE
        || (highest.compareTo(turn) <= 0 && !context.allowances().isHeld(rule));
  }

  public boolean hasUrgentPull() {
    return queuedPull != null || pull != null && pull.plan.urgent();
  }

  /** Whether an alert that can still be on time may depend on it. */
  boolean isLive(EvaluationContext context) {
    return key.hasNews() && !isPostponed(context);
  }

  /** Call it before its pull is planned anew, or if it needs none. */
  public void leaveLine() {
    queuedPull = null;
    byLine = SortedQueue.move(byLine, null, 0, this);
  }

  /** Hands over the ends that an evaluation is to decide, and forgets what they waited for. */
  public @Nullable Span takeUndecided() {
    Span all = Span.hull(ends, pending);
    ends = null;
    pending = null;
    wakeBeat = OpenKey.NO_BEAT;
    return all;
  }

  public void joinBacklog(LaneRule member, long lagsSinceMs) {
    behindSinceMs = Math.min(behindSinceMs, Math.max(lagsSinceMs, member.fromMs()));
  }

  /** Stops the work in the background, and returns the ends that it leaves undecided. */
  public @Nullable Span cancelBackground() {
    Background costly = background;
    if (costly == null) {
      return null;
    }
    costly.work.cancel();
    background = null;
    return costly.ends.hull(costly.deferred);
  }

  /** When it must be evaluated again if nothing else wakes it, or {@link Time#MAX_TIME}. */
  long wakeAtMs(EvaluationContext context) {
    long nowMs = context.nowMs();
    if (ends == null || background != null) {
      return Time.MAX_TIME;
    } else if (wakeBeat == NEXT_MOVE) {
      return nowMs;
    }
    // Only an evaluation has the gap record written for ends that expire.
    long expiryMs =
        wakeBeat == OpenKey.NO_BEAT
            ? Time.MAX_TIME
            : ends.firstMs() + nowMs - context.horizonMs() + 1;
    RequestRound round = key.fetch != null ? key.fetch : pull == null ? null : pull.requests;
    if (round == null || key.fetch == null && queuedPull != null) {
      return expiryMs;
    } else if (round.isUnderWay(context)) {
      return Math.min(expiryMs, Math.max(nowMs + 1, round.timeoutMs(context)));
    }
    return key.fetch == null && round.isAnswered() && key.backlog.isDormant(nowMs)
        ? nowMs + 1
        : nowMs;
  }

  /** Whether nothing but the answers to its urgent pull can decide these new ends and its own. */
  public boolean awaitsAnswers(@Nullable Span fresh, EvaluationContext context) {
    if (pull == null
        || queuedPull != null
        || !pull.plan.urgent()
        || !pull.settlesAll
        || !pull.requests.isUnderWay(context)) {
      return false;
    }
    Span pulled = pull.plan.events();
    return fresh == null
        || fresh.firstMs() >= Time.floor(pulled.firstMs()) && fresh.firstMs() <= pulled.lastMs();
  }

  /**
   * Notes whether the latest decision has held an alert back for its evidence. The wait begins anew
   * while an asked site's reports are behind, as no answer can pass them. A site that stays behind
   * is left out.
   */
  public void noteExhibits(Decision decision, EvaluationContext context) {
    long nowMs = context.nowMs();
    boolean behind =
        decision.exhibits().stream()
            .anyMatch(
                event ->
                    context.positionOf(event.site()).closedBeat() < nowMs / context.beatMs() - 2);
    lackedExhibits = behind || !decision.alerts().isEmpty() ? null : lackOfExhibits(nowMs);
    if (!decision.exhibits().isEmpty()) {
      lackedExhibits = new Span(nowMs, nowMs).hull(lackedExhibits);
    }
  }

  /**
   * An alert that shows too little is better than none, so a site that can't help is not awaited.
   */
  public boolean mayAwaitExhibits(long nowMs) {
    Span lack = lackOfExhibits(nowMs);
    return lack == null || lack.lastMs() - lack.firstMs() < Timeouts.ALERT_DEADLINE_MS;
  }

  /** A lack from before some other wait, such as for a site's return, does not count. */
  private @Nullable Span lackOfExhibits(long nowMs) {
    Span lack = lackedExhibits;
    return lack != null && nowMs - lack.lastMs() < 5 * Timeouts.ALERT_DEADLINE_MS ? lack : null;
  }
}

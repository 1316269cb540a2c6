package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.log.AlertProposer;
import dev.insitu.coordinator.pull.LargeKeyTransfer;
import dev.insitu.coordinator.pull.PullRound;
import dev.insitu.coordinator.pull.RequestRound;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A key with windows that are not decided yet, and what is being done about them. */
public final class OpenKey {
  /**
   * An alert on its way into the log. Until its ticket is done, it stands like one that is there.
   */
  public record Proposed(String rule, long endMs, AlertProposer.Ticket ticket) {}

  /** The evaluation of some ends under one member of the lane, which has overrun its budget. */
  public static final class Background {
    public final LaneRule member;
    public final Span ends;
    public final long sinceMs;
    final BackgroundWork work = new BackgroundWork();

    /** The ends that new statements have borne on since it began. */
    public @Nullable Span deferred;

    /** The last gap that was proposed in place of its verdict. */
    public AlertProposer.@Nullable Ticket gapTicket;

    Background(LaneRule member, Span ends, long sinceMs) {
      this.member = member;
      this.ends = ends;
      this.sinceMs = sinceMs;
    }

    String ruleName() {
      return member.rule().name();
    }

    /** Has those of these ends that its member answers for evaluated again once it is done. */
    void defer(@Nullable Span more) {
      Span own = more == null ? null : more.within(member.fromMs(), member.untilMs() - 1);
      if (own != null && !own.isEmpty()) {
        deferred = own.hull(deferred);
      }
    }
  }

  public static final long NO_BEAT = Long.MAX_VALUE;

  public final KeyState state;
  public final LargeKeyTransfer backlog;
  public final OpenRules rules = new OpenRules();
  public final List<Proposed> proposed = new ArrayList<>(0);

  /** The sites whose lookup or snapshot of the key has come since it was opened. */
  public final List<SiteId> loaded = new ArrayList<>(0);

  /** By the id of the lane's member, since several versions of a rule share its name. */
  public final Map<Integer, Background> background = new LinkedHashMap<>(0);

  /** The ids of the members under which it may have {@code ListedWindows}. */
  public final Set<Integer> listedRules = new LinkedHashSet<>(0);

  /** The ends of the windows that new statements bear on. */
  public @Nullable Span fresh;

  /** The ends that were left waiting for a fetch, a pull, the watermark or the log. */
  public @Nullable Span waiting;

  /** The ends that were left waiting for unheard sites. */
  public @Nullable Span pending;

  /**
   * The ends at which a preparing rule would raise an alert, or wait for an unheard site or for its
   * first watermark. No deadline depends on them, so no beat wakes the key for them.
   */
  @Nullable Span suspended;

  /**
   * The ends that pulled events bear on. They were ruled out, but the sites now have room for more
   * under their ceilings. Looking at them can take further rounds, so they wait for the others.
   */
  @Nullable Span recheck;

  long recheckSinceMs;

  /** A replay of the sites' mentions from this beat on would reopen all of its undecided ends. */
  long sinceBeat = NO_BEAT;

  /** False if only a replay or a rescan has opened it, so that no deadline depends on it. */
  public boolean urgent;

  /** Whether it is open only for windows that are listed as pending already. */
  public boolean isOnlyListed;

  public boolean awaitsLookup;

  /** Whether its verdict was put off by parking, and has been in progress ever since. */
  boolean wasPutOff;

  /** Whether the unheard sites or the rules have changed since its pending ends were evaluated. */
  boolean hasStalePending;

  /** Whether it was held up by an earlier version of one of its rules, in another lane. */
  boolean awaitsOtherLane;

  /** Whether all news of the key since it was opened has come in long reports. */
  boolean onlyInBulk = true;

  /** When it last had no end that waited for this coordinator. */
  long unblockedMs;

  /** When it last had no such end that was about to expire. */
  long safeFromExpiryMs;

  /** Whether some end waits for something other than the round of requests. */
  boolean needsBeat;

  /** Whether it was last evaluated without a watermark, when nothing can be ruled out for good. */
  boolean needsWatermark;

  /**
   * By the id of a rule that lags, the beat that its watermark must reach. It is {@link #NO_BEAT}
   * while the rule waits for an idle worker.
   */
  final Map<Integer, Long> awaitedBeats = new LinkedHashMap<>(0);

  /** The last round of pulls of each rule that has one, by its id. */
  public final Map<Integer, PullRound> pulls = new LinkedHashMap<>(0);

  /** When each request for an exhibit that may still be answered was sent. */
  public final Map<Request.Exhibit, Long> exhibitsAskedMs = new HashMap<>(0);

  /** By rule, from the first until the last instant at which its next alert has lacked exhibits. */
  final Map<Integer, Span> lackedExhibits = new HashMap<>(0);

  /** The fetch that is under way. */
  public @Nullable RequestRound fetch;

  /** The seat of the site that pays for its being open, or -1. */
  int chargedSeat = -1;

  OpenKey(KeyState state) {
    this.state = state;
    this.backlog = new LargeKeyTransfer(state);
  }

  /** Whether a deadline may depend on it. */
  public boolean isUrgent() {
    return urgent;
  }

  /** Whether an evaluation has left ends in progress. */
  boolean isWaiting() {
    return waiting != null;
  }

  /** Hands over the ends that an evaluation is to decide, and forgets what they waited for. */
  @Nullable Span takeUndecided() {
    Span ends = Span.hull(fresh, Span.hull(waiting, pending));
    fresh = null;
    waiting = null;
    pending = null;
    needsBeat = false;
    needsWatermark = false;
    awaitedBeats.clear();
    forgetAnsweredProposals();
    return ends;
  }

  /** An evaluation in the background may count on an alert that was lost, so it is done again. */
  private void forgetAnsweredProposals() {
    for (Iterator<Proposed> each = proposed.iterator(); each.hasNext(); ) {
      Proposed alert = each.next();
      if (alert.ticket().isDone()) {
        each.remove();
        for (Background costly : background.values()) {
          if (costly.ruleName().equals(alert.rule())) {
            costly.defer(costly.ends);
          }
        }
      }
    }
  }

  /** Has the suspended ends evaluated at the key's next turn, and returns whether there are any. */
  boolean resume() {
    boolean any = suspended != null;
    fresh = Span.hull(fresh, suspended);
    suspended = null;
    return any;
  }

  /** Stops the background work of these members. Its ends are evaluated at the key's next turn. */
  void cancelBackground(Predicate<LaneRule> chosen) {
    for (Background costly : background.values()) {
      if (chosen.test(costly.member)) {
        waiting = costly.ends.hull(costly.deferred).hull(waiting);
        rules.add(costly.member);
      }
    }
    abandonBackground(costly -> chosen.test(costly.member));
  }

  /** Stops this background work and forgets its ends. Returns whether there was any. */
  boolean abandonBackground(Predicate<Background> chosen) {
    boolean any = false;
    for (Iterator<Background> each = background.values().iterator(); each.hasNext(); ) {
      Background costly = each.next();
      if (chosen.test(costly)) {
        costly.work.cancel();
        each.remove();
        any = true;
      }
    }
    return any;
  }

  /** The first end that is not decided, or {@link Time#MAX_TIME}. */
  public long openFromMs() {
    Span idle = Span.hull(pending, suspended);
    return Math.min(inProgressFromMs(), idle == null ? Time.MAX_TIME : idle.firstMs());
  }

  /** The same, but for the ends that only wait for unheard sites or are suspended. */
  long inProgressFromMs() {
    Span open = Span.hull(Span.hull(fresh, recheck), waiting);
    for (Background costly : background.values()) {
      open = costly.ends.hull(costly.deferred).hull(open);
    }
    return open == null ? Time.MAX_TIME : open.firstMs();
  }

  /** Whether some of the ends in progress may be this rule's, and not only those of other rules. */
  boolean mayBeUndecided(LaneRule rule) {
    if (fresh != null || background.containsKey(rule.id())) {
      return true;
    }
    return waiting != null
        && (needsBeat
            || awaitsLookup
            || fetch != null
            || awaitedBeats.containsKey(rule.id())
            || pulls.containsKey(rule.id())
            || awaitedBeats.isEmpty() && pulls.isEmpty());
  }

  /** Whether any rule may have ends to decide, and not only those in {@link #rules}. */
  public boolean hasNews() {
    return fresh != null || recheck != null || rules.ids().isEmpty();
  }

  /** Whether it waits for its turn, or for the answers to an urgent pull. */
  boolean isInProgress() {
    return fresh != null || waiting != null && hasUrgentPull();
  }

  /** Whether it has had ends in progress for longer than a verdict should take. */
  public boolean isOverdue(long nowMs) {
    return wasPutOff || Math.abs(nowMs - unblockedMs) > Timeouts.ALERT_DEADLINE_MS / 2;
  }

  /** Whether it waits for nothing but unheard sites, unless it is due. */
  public boolean isOnlyPending() {
    return suspended == null && inProgressFromMs() == Time.MAX_TIME;
  }

  /** Whether it has ends open, and all of them wait for sites that are unheard, late or asked. */
  boolean onlyWaitsForSites() {
    return !awaitsLookup && onlyWaitsForSitesOrLookup();
  }

  boolean onlyWaitsForSitesOrLookup() {
    return (waiting != null || pending != null)
        && fresh == null
        && recheck == null
        && suspended == null
        && background.isEmpty()
        && proposed.isEmpty()
        && !backlog.hasDelays()
        && !backlog.isPaused();
  }

  /** The id of the rule whose watermark is all that it waits for, if there is one. */
  int soleAwaitedRule() {
    boolean sole =
        awaitedBeats.size() == 1
            && rules.ids().size() == 1
            && pulls.isEmpty()
            && fetch == null
            && pending == null
            && !needsBeat;
    return sole ? awaitedBeats.keySet().iterator().next() : KeyState.Parked.ANY_RULE;
  }

  /** Whether no rule that keeps up has anything open for it. */
  public boolean onlyWaitsForBacklogs(EvaluationContext context) {
    return pending == null && !needsBeat && rules.areAllPostponed(context);
  }

  boolean hasProposed(LaneRule rule) {
    return proposed.stream().anyMatch(alert -> alert.rule().equals(rule.rule().name()));
  }

  public boolean hasUrgentPull() {
    return !pulls.isEmpty() && pulls.values().stream().anyMatch(pull -> pull.plan.urgent());
  }

  /** Whether an alert may be about to be raised, which rechecking must not hold up. */
  boolean defersRecheck(EvaluationContext context) {
    return waiting != null
        && proposed.isEmpty()
        && (needsBeat || fetch != null || hasUrgentPull())
        && Math.abs(context.nowMs() - recheckSinceMs) < Timeouts.ALERT_DEADLINE_MS / 2;
  }

  /** Whether a new beat, or a move of a watermark, may let its waiting ends go on. */
  boolean mayGoOn(EvaluationContext context) {
    boolean asked = fetch != null || !pulls.isEmpty();
    if (asked && !isAsking(context) && !isDormant(context)) {
      return true;
    } else if (needsWatermark) {
      return context.hasWatermark();
    } else if (!awaitedBeats.isEmpty()
        && waiting != null
        && waiting.firstMs() < context.horizonMs()) {
      // Its ends are expiring, and only an evaluation has their gap record written.
      return true;
    }
    for (Map.Entry<Integer, Long> awaited : awaitedBeats.entrySet()) {
      LaneRule rule = context.lane().member(awaited.getKey());
      if (rule == null
          || context.forRule(rule).asOfBeat() >= awaited.getValue()
          || context.keepsUp(rule) && !rule.isPreparing()) {
        return true;
      }
    }
    return needsBeat || !asked && awaitedBeats.isEmpty();
  }

  /** Whether it only waits for memory, and has been looked at lately. */
  private boolean isDormant(EvaluationContext context) {
    return backlog.isDormant(context.nowMs())
        && fetch == null
        && pulls.values().stream().allMatch(pull -> pull.requests.isAnswered());
  }

  /** Whether a request is out that its sites may still be expected to answer. */
  boolean isAsking(EvaluationContext context) {
    return fetch != null
        ? fetch.isUnderWay(context)
        : !pulls.isEmpty()
            && pulls.values().stream().allMatch(pull -> pull.requests.isUnderWay(context));
  }

  /**
   * Whether nothing but the answers to an urgent pull can decide any of these ends under its rule.
   */
  static boolean awaitsAnswers(
      @Nullable PullRound pull, @Nullable Span fresh, EvaluationContext context) {
    if (pull == null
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
   * Notes whether the rule's latest decision has held an alert back for its evidence. The wait
   * begins anew while an asked site's reports are behind, as no answer can pass them. A site that
   * stays behind is left out.
   */
  public void noteExhibits(LaneRule rule, Decision decision, EvaluationContext context) {
    long nowMs = context.nowMs();
    boolean behind =
        decision.exhibits().stream()
            .anyMatch(
                event ->
                    context.positionOf(event.site()).closedBeat() < nowMs / context.beatMs() - 2);
    if (behind || !decision.alerts().isEmpty() || lackOfExhibits(rule, nowMs) == null) {
      lackedExhibits.remove(rule.id());
    }
    if (!decision.exhibits().isEmpty()) {
      lackedExhibits.merge(rule.id(), new Span(nowMs, nowMs), (all, now) -> now.hull(all));
    }
  }

  /**
   * An alert that shows too little is better than none, so a site that can't help is not awaited.
   */
  boolean mayAwaitExhibits(LaneRule rule, long nowMs) {
    Span lack = lackOfExhibits(rule, nowMs);
    return lack == null || lack.lastMs() - lack.firstMs() < Timeouts.ALERT_DEADLINE_MS;
  }

  /** A lack from before some other wait, such as for a site's return, does not count. */
  private @Nullable Span lackOfExhibits(LaneRule rule, long nowMs) {
    Span lack = lackedExhibits.get(rule.id());
    return lack != null && nowMs - lack.lastMs() < 5 * Timeouts.ALERT_DEADLINE_MS ? lack : null;
  }
}

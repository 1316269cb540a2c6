package dev.insitu.coordinator.verdict;

import dev.insitu.coordinator.evaluation.CountedParts;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.evaluation.PullPlan;
import dev.insitu.coordinator.evaluation.UnshownEvents;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.pull.LargeKeyTransfer;
import dev.insitu.coordinator.pull.PullRound;
import dev.insitu.coordinator.pull.RequestRound;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.BackgroundWork;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Request;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gathers one window in full from the heard sites, for a revision or for a client that asked. */
public final class WindowFetch {
  /**
   * The events that count under some context, and their probability.
   *
   * @param counted of a window that is too large to hold, only the last event of each site
   * @param revision the record that would publish it
   * @param unshown the events that its evidence lacks. A client's question needs none.
   */
  public record Finding(
      EvaluationContext context,
      List<PushedEvent> counted,
      boolean isTooLarge,
      Command.Alert revision,
      List<PushedEvent> unshown,
      boolean missesKnownEvent,
      Set<SiteId> savedLater) {
    /** Whether the window has events that were saved too late to count yet. */
    public boolean awaitsBeat() {
      return !savedLater.isEmpty();
    }

    public double probability() {
      return revision.probability();
    }
  }

  /**
   * Which sites an evaluation has counted, and where it took their events from. Its finding holds
   * only while these stay the same.
   *
   * @param leftOut the unheard sites whose events do not count
   * @param recalled the sites whose events came from the log, which may have only some of them
   * @param wantedMs see {@link #advance}
   */
  private record Inputs(
      Set<SiteId> unheard, Set<SiteId> leftOut, Set<SiteId> recalled, long wantedMs) {}

  final LaneState lane;
  public final LaneRule member;
  public final String key;

  private final ShardEnvironment environment;
  private final Executor shard;

  private final Span span;

  private @Nullable RequestRound fetch;
  private @Nullable PullRound pull;

  /** For each site, the first instant of the window that it had yet to send at the last pull. */
  private Map<SiteId, Long> pulledFromMs = Map.of();

  private @Nullable BackgroundWork background;
  private @Nullable Finding foundInBackground;
  private boolean foundComplete;
  private @Nullable Inputs inputs;

  /** The events that the log has of unheard sites, in place of those that the key's state has. */
  private Map<SiteId, List<PushedEvent>> recalled = Map.of();

  private WindowFetch(
      LaneState lane,
      LaneRule member,
      String key,
      long endMs,
      ShardEnvironment environment,
      Executor shard) {
    this.lane = lane;
    this.member = member;
    this.key = key;
    this.span = new Span(endMs, endMs).events(member.rule().withinMs());
    this.environment = environment;
    this.shard = shard;
  }

  /** For the window that ends at this instant, in the lane that answers for it, if there is one. */
  public static @Nullable WindowFetch of(
      Collection<LaneState> lanes,
      String rule,
      String key,
      long endMs,
      ShardEnvironment environment,
      Executor shard) {
    for (LaneState state : lanes) {
      LaneRule member = state.answeringFor(rule, endMs);
      if (member != null) {
        return new WindowFetch(state, member, key, endMs, environment, shard);
      }
    }
    return null;
  }

  /**
   * For the window of an alert, under the version that raised it, if that is still held. If its
   * events were dated ahead, the window may end after the version does.
   */
  public static @Nullable WindowFetch of(
      Collection<LaneState> lanes,
      Command.Alert alert,
      ShardEnvironment environment,
      Executor shard) {
    WindowFetch latest = null;
    for (LaneState state : lanes) {
      for (LaneRule member : state.lane().members()) {
        if (member.rule().name().equals(alert.rule())
            && member.version() == alert.version()
            && member.fromMs() <= alert.endMs()
            && (latest == null || member.untilMs() > latest.member.untilMs())) {
          latest = new WindowFetch(state, member, alert.key(), alert.endMs(), environment, shard);
        }
      }
    }
    return latest;
  }

  /** Whether its member is still held in one of these lanes, and ends where it did. */
  public boolean isCurrent(Collection<LaneState> lanes) {
    LaneRule now = lane.lane().member(member.id());
    return lanes.contains(lane) && now != null && now.untilMs() == member.untilMs();
  }

  /** Whether the window ends after its member does, so that only what was saved before counts. */
  public boolean outlastsMember() {
    return span.lastMs() >= member.untilMs();
  }

  /** What a verdict on the window can rest on now. */
  public EvaluationContext context() {
    return lane.context().forRule(member);
  }

  /** The same for a client, who need not wait for reports that do not speak of the key. */
  public EvaluationContext contextOfKey() {
    return lane.context().forKey(member, key);
  }

  /** The same without the slow sites, if there are any and the rule allows that. */
  public Optional<EvaluationContext> contextWithoutSlow() {
    Set<SiteId> slow = lane.context().slow();
    return Optional.ofNullable(slow.isEmpty() ? null : lane.slowSites().without(member, slow))
        .map(rest -> rest.forKey(member, key));
  }

  public void recall(Map<SiteId, List<PushedEvent>> eventsBySite) {
    recalled = eventsBySite;
  }

  /** The commands that log the events of all heard sites which have sent the whole window. */
  public List<Command.Counted> counted(Command.Alert alert) {
    if (lane.peek(key).isPaged()) {
      return List.of();
    }
    EvaluationContext context = context();
    Set<SiteId> lacking = new LinkedHashSet<>(context.unheard());
    lacking.addAll(ceilings().keySet());
    lacking.addAll(environment.sites().former());
    Command.Alert window =
        new Command.Alert(
            false,
            alert.rule(),
            alert.version(),
            alert.stream(),
            key,
            alert.endMs(),
            0,
            context.asOfMs(),
            context.nowMs(),
            lacking.stream().map(SiteId::name).toList(),
            List.of());
    return CountedParts.of(
        window,
        recalling(pushed(), recalled).stream()
            .filter(event -> !lacking.contains(event.site()))
            .filter(event -> event.columns().covers(member.columns()))
            .toList(),
        List.of());
  }

  /** Whether one of these sites holds, or may hold, an event of the window. */
  public boolean involves(Set<SiteId> sites) {
    KeyState state = lane.peek(key);
    if (sites.stream()
        .anyMatch(site -> !recalled.containsKey(site) && mayHoldUnseen(site, state))) {
      return true;
    }
    if (state.isPaged()) {
      return sites.stream()
          .anyMatch(
              site ->
                  recalled.containsKey(site)
                      ? !recalled.get(site).isEmpty()
                      : state.sitesIn(span).contains(site));
    }
    WorkBudget work = WorkBudget.of(BackgroundWork.INLINE_UNITS);
    try {
      return recalling(pushed(), recalled).stream()
          .anyMatch(event -> sites.contains(event.site()) && event.countsFor(member, work));
    } catch (RuntimeException stop) {
      member.noteStop(stop);
      return true;
    }
  }

  /** How many sites may hold events of the window that they have not sent. */
  public int sitesToPull() {
    return ceilings().size();
  }

  /** Whether a mark shows that an unheard site has sent an event of the window. */
  public boolean isHeld() {
    return lane.isHeld(key, member, span);
  }

  /** Whether the site has sent every event of the window that it had saved by its last report. */
  public boolean hasAllOf(SiteId site) {
    return !lane.context().lacksReports(site, key)
        && lane.context().allowances().of(member, site) != null
        && !lane.context().allowances().watermarkOf(member, site).lags()
        && !mayHoldUnseen(site, lane.peek(key));
  }

  /**
   * Whether the events that count make a hit. They may not, while a site that took part is away.
   */
  public boolean isHit(Finding finding) {
    return PushedEvent.endsWindow(finding.counted(), span.lastMs()) && reachesThreshold(finding);
  }

  public boolean reachesThreshold(Finding finding) {
    return finding.probability() >= member.rule().threshold() - Rule.TOLERANCE
        && (isWhole(finding) || isCertain(finding));
  }

  /** Whether no further event can change its probability. */
  private boolean isCertain(Finding finding) {
    return finding.probability() >= KeyEvaluation.CERTAIN && !member.rule().settles();
  }

  /** Whether none of the window's events had expired when their site learned of the rule. */
  public boolean isWhole(Finding finding) {
    return finding.context().isWhole(member, span.lastMs());
  }

  /** Whether the finding waits for a costly evaluation, or for a flood of events. */
  public boolean isEvaluating() {
    return background != null || !holdersOfFlood().isEmpty();
  }

  private List<SiteId> holdersOfFlood() {
    boolean large = environment.memory().isLarge(lane.peek(key));
    return LargeKeyTransfer.sitesAbove(
        large ? WeightLevel.NONE : WeightLevel.UNLIMITED - 1, ceilings(), span, lane.context());
  }

  /**
   * A client can't make a key large. A revision can, but on a full disk it stops short of what
   * would have the key's events dropped.
   */
  private boolean mayGather(boolean urgent) {
    OpenKey open = lane.openKey(key);
    KeyState state = lane.peek(key);
    return (open == null || !open.backlog.isPaused() || holdersOfFlood().isEmpty())
        && (urgent
            ? !environment.memory().isLarge(state)
                || LargeKeyTransfer.sitesAbove(
                            WeightLevel.UNLIMITED - 1, ceilings(), span, lane.context())
                        .isEmpty()
                    && environment.memory().mayGrow(state)
            : environment.memory().mayGrow(state));
  }

  public void cancel() {
    if (background != null) {
      background.cancel();
    }
  }

  /** Returns whether it is known which of the heard sites have spoken of the key. */
  public boolean lookUp(boolean urgent) {
    return lane.coverage().require(key, urgent);
  }

  /** Fetches what heard sites have already said of the window, and returns whether all is here. */
  public boolean prefetch(boolean urgent) {
    if (!lookUp(urgent)) {
      return false;
    }
    fetch =
        RequestRound.fetch(
            fetch,
            lane.peek(key),
            party -> mayGather(urgent),
            span.firstMs(),
            urgent,
            lane.context(),
            environment.output());
    return fetch == null;
  }

  /**
   * The finding, or null while events are still being gathered or evaluated. A part of the window
   * is enough if it makes the hit certain and has an event that is sought.
   *
   * @param wantedMs the caller is after the events that were saved by this instant. It moves when a
   *     site leaves and returns again.
   */
  public @Nullable Finding advance(
      EvaluationContext context, long wantedMs, boolean urgent, Predicate<PushedEvent> sought) {
    if (background != null && pull != null && lane.peek(key).isPaged() && mayGather(urgent)) {
      pullOn(pull);
    }
    if (background != null || !prefetch(urgent)) {
      return null;
    }
    lane.beforeShowing(key, span);
    Set<SiteId> unseen = ceilings().keySet();
    boolean complete =
        unseen.stream().noneMatch(site -> lane.context().hears(site) && context.hears(site));
    Inputs now =
        new Inputs(lane.context().unheard(), context.unheard(), recalled.keySet(), wantedMs);
    Finding finding = now.equals(inputs) ? foundInBackground : null;
    inputs = now;
    foundInBackground = null;
    if (finding != null) {
      complete = foundComplete;
    } else if (!complete && pull != null && awaitsAnswers(pull)) {
      return null;
    } else if (complete || pull != null || !mayGather(urgent)) {
      finding = evaluate(pushed(), context, complete, !urgent);
    }
    if (finding != null
        && (complete || isCertain(finding) && finding.counted().stream().anyMatch(sought))) {
      return finding;
    }
    PullPlan plan = new PullPlan(span, WeightLevel.NONE, true);
    if (!mayGather(urgent)) {
      LargeKeyTransfer.oweGapIfExpiring(
          holdersOfFlood(), span.lastMs(), lane.context(), environment);
    } else if (background == null
        && (urgent || lane.pacer().tryAcquire(lane.peek(key), member, plan))) {
      if (pull != null) {
        // Even a pull that seems lost counts as a round, so that the next asks for more.
        unseen.forEach(pull.requests::answeredBy);
      }
      pulledFromMs = unseenFromMs();
      pull =
          new PullRound(lane.peek(key), member, plan, pull, lane.context(), environment.output());
    }
    return null;
  }

  /** Asks for the events that a finding's evidence lacks. */
  public void askForExhibits(Finding finding) {
    for (PushedEvent event : finding.unshown()) {
      if (canBeAsked(event.site(), lane.context())) {
        Request request = new Request.Exhibit(lane.id(), key, member.id(), event.timeMs());
        environment.output().accept(new ShardOutput.ToSite(event.site(), request, true));
      }
    }
  }

  private static boolean canBeAsked(SiteId site, EvaluationContext context) {
    return context.hears(site) && context.covered().contains(site);
  }

  /** A site has answered once it has sent a further part of the window, whoever asked for that. */
  private boolean awaitsAnswers(PullRound last) {
    Map<SiteId, Long> now = unseenFromMs();
    last.requests.answeredBy(
        site ->
            now.getOrDefault(site, Time.MAX_TIME) > pulledFromMs.getOrDefault(site, span.lastMs()));
    return last.requests.isUnderWay(lane.context());
  }

  private Map<SiteId, Long> unseenFromMs() {
    Steps seen = Steps.NONE.raise(Time.MIN_TIME, span.firstMs(), WeightLevel.UNLIMITED);
    Map<SiteId, Long> unseen = new HashMap<>();
    ceilings().forEach((site, ceiling) -> unseen.put(site, ceiling.firstAbove(seen)));
    return unseen;
  }

  /** Evaluating a paged key takes far longer than a slice does, so the pulls don't wait for it. */
  private void pullOn(PullRound last) {
    ceilings().keySet().forEach(last.requests::answeredBy);
    pull = last.continued(lane.peek(key), member, lane.context(), environment.output());
    pulledFromMs = unseenFromMs();
  }

  private @Nullable Finding evaluate(
      List<PushedEvent> pushed, EvaluationContext context, boolean complete, boolean isShown) {
    Map<SiteId, List<PushedEvent>> logged = recalled;
    EvaluationContext live = lane.context();
    boolean isAll = complete && logged.isEmpty() && context.isWhole(member, span.lastMs());
    Function<WorkBudget, Finding> work =
        budget -> {
          List<PushedEvent> window =
              PagedList.filter(
                  recalling(PagedList.charging(pushed, budget), logged),
                  event -> event.countsFor(member, budget));
          List<PushedEvent> counted = context.counted(window);
          double probability = member.judge().standing(PushedEvent.events(counted), budget);
          return new Finding(
              context,
              counted instanceof PagedList ? lastOfEachSite(counted) : counted,
              counted instanceof PagedList,
              context.alert(true, member, key, span.lastMs(), probability, counted, isAll, budget),
              isShown && probability > 0
                  ? UnshownEvents.of(member, counted, site -> canBeAsked(site, live), budget)
                  : List.of(),
              window.stream().anyMatch(event -> !context.hears(event.site())),
              window.stream()
                  .filter(event -> event.savedBeat() > context.asOfBeat())
                  .map(PushedEvent::site)
                  .collect(Collectors.toSet()));
        };
    try {
      return work.apply(WorkBudget.of(BackgroundWork.INLINE_UNITS));
    } catch (RuntimeException stop) {
      member.noteStop(stop);
      foundComplete = complete;
      background = new BackgroundWork();
      background.start(
          member,
          work,
          found -> {
            background = null;
            foundInBackground = found;
          },
          environment.workers(),
          shard);
      return null;
    }
  }

  private static List<PushedEvent> lastOfEachSite(List<PushedEvent> events) {
    Map<SiteId, PushedEvent> last = new LinkedHashMap<>();
    events.forEach(event -> last.put(event.site(), event));
    return last.values().stream().sorted(Comparator.comparingLong(PushedEvent::timeMs)).toList();
  }

  private boolean mayHoldUnseen(SiteId site, KeyState state) {
    return KeySnapshot.mayHoldUnseen(site, state, member, span, lane.context());
  }

  private Map<SiteId, Steps> ceilings() {
    return KeySnapshot.ceilings(lane.peek(key), member, span, lane.context());
  }

  /** The pushed events in the span of the window, whichever rules they count for. */
  private List<PushedEvent> pushed() {
    KeySnapshot snapshot =
        lane.snapshot(lane.peek(key), member, new Span(span.lastMs(), span.lastMs()));
    return PushedEvent.between(snapshot.events(), span.firstMs(), span.lastMs());
  }

  /** With the logged events of some sites in place of their pushed ones. */
  private static List<PushedEvent> recalling(
      List<PushedEvent> pushed, Map<SiteId, List<PushedEvent>> logged) {
    return logged.isEmpty()
        ? pushed
        : PushedEvent.merged(
            PagedList.filter(pushed, event -> !logged.containsKey(event.site())),
            logged.values().stream().flatMap(List::stream).toList());
  }
}

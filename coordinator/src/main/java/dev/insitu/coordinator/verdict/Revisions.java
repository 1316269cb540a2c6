package dev.insitu.coordinator.verdict;

import dev.insitu.alertlog.owed.UnrevisedAlerts;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.coordinator.evaluation.CountedParts;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Revises the alerts that left a site unheard, once that site is back and has events in them.
 *
 * <p>There may be millions of such alerts, so they are read from the log a page at a time, and only
 * those with work to do are held. Each is looked at when it is new to this owner of the shard, and
 * again whenever a site that it leaves out returns.
 *
 * <p>A revision is made as soon as the owner has all the events, even if some are of a site that
 * has left since. It is then as of that site's last report, or as of the events that the log has of
 * it ({@link LoggedWindow}). If the returning site's events were saved later than that, they are
 * logged too. The record is then set aside until the unheard sites change, and the site that is
 * away owes a gap in case it returns too late.
 *
 * <p>A site that has been removed never returns. A revision leaves it out if the other sites prove
 * the hit, and else counts the events that the log has of it. A certainty that is taken over from
 * the alert is no such proof, as it may rest on any site that the alert counted.
 */
public final class Revisions {
  private static final int PAGE = 64;

  /** With this many tasks, reading slows to a few records a beat. Costly tasks must not stop it. */
  private static final int MANY_TASKS = 4 * PAGE;

  private static final int SMALL_PAGE = PAGE / 8;

  /** A revision that shows too little is better than none, so a site is asked only so often. */
  private static final int MOST_EXHIBIT_ROUNDS = 20;

  /**
   * The work on one record. A revision replaces it, and starts afresh if it too leaves sites out.
   */
  private static final class Task {
    final long offset;
    final Command.Alert alert;
    final WindowFetch window;
    final LoggedWindow logged;
    final Set<SiteId> unheard = new HashSet<>();

    /** The removed sites whose logged events count. */
    List<SiteId> removed = List.of();

    boolean prefetched;

    /** It rests while all these slow sites have yet to report up to that instant. */
    Set<SiteId> awaited = Set.of();

    long awaitedMs;

    /** How often it has asked for the events that its evidence lacks, and in which beat last. */
    int exhibitRounds;

    long exhibitBeat = Long.MIN_VALUE;
    AlertProposer.@Nullable Ticket ticket;

    Task(long offset, Command.Alert alert, WindowFetch window, LoggedWindow logged) {
      this.logged = logged;
      this.offset = offset;
      this.alert = alert;
      this.window = window;
    }
  }

  private final int queue;
  private final Collection<LaneState> lanes;
  private final ShardEnvironment environment;
  private final Executor shard;
  private final Set<Task> due = new LinkedHashSet<>();

  private final Map<Long, Task> tasks = new LinkedHashMap<>();

  /** The sites for whose return the records are being read again. */
  private final Set<String> returned = new HashSet<>();

  /**
   * By site, the first record that has been left to its return. While one site stays away every
   * alert is such a record, and another's return must not have them all read again.
   */
  private final Map<String, Long> firstLeftTo = new HashMap<>();

  /** The offsets of the records that wait for a second site, and of those now to be tried again. */
  private final LongSet setAside = new LongOpenHashSet();

  private final LongSet retried = new LongOpenHashSet();

  /** When this owner first looked at a record. It has seen every site come and go since. */
  private long watchingSinceMs = Time.MAX_TIME;

  private long nextOffset;
  private long firstNewOffset;
  private long seenVersion;
  private long seenRestores;
  private boolean reading = true;
  private boolean readThisBeat;

  /** One for the shard's alerts, and one for those of its shadows. */
  public static List<Revisions> ofShard(
      int id, Collection<LaneState> lanes, ShardEnvironment environment, Executor shard) {
    return List.of(
        new Revisions(UnrevisedAlerts.queueOf(id, false), lanes, environment, shard),
        new Revisions(UnrevisedAlerts.queueOf(id, true), lanes, environment, shard));
  }

  private Revisions(
      int queue, Collection<LaneState> lanes, ShardEnvironment environment, Executor shard) {
    this.queue = queue;
    this.lanes = lanes;
    this.environment = environment;
    this.shard = shard;
    this.seenRestores = environment.alertLog().unrevised().restores();
  }

  /** Call it whenever the watermark or the beat has moved. */
  public void wake() {
    UnrevisedAlerts unrevised = environment.alertLog().unrevised();
    long version = unrevised.version();
    reading |= unrevised.hasGrown(queue, seenVersion);
    seenVersion = version;
    if (seenRestores != unrevised.restores()) {
      seenRestores = unrevised.restores();
      readAllAgain();
    }
    readThisBeat = false;
    for (Task task : List.copyOf(tasks.values())) {
      if (rests(task)) {
        continue;
      } else if (unrevised.has(queue, task.offset)) {
        due.add(task);
      } else {
        task.unheard.clear();
        drop(task);
      }
    }
  }

  /** Each alert names all slow sites, and they may take dozens of moves to pass it. */
  private static boolean rests(Task task) {
    for (SiteId site : task.awaited) {
      if (!isSlowBefore(site, task.awaitedMs, task.window.lane.context())) {
        task.awaited = Set.of();
      }
    }
    return !task.awaited.isEmpty();
  }

  private static boolean isSlowBefore(SiteId site, long timeMs, EvaluationContext context) {
    return context.positionOf(site).slow() && !hasReported(site, timeMs, context);
  }

  private static boolean hasReported(SiteId site, long timeMs, EvaluationContext context) {
    return context.positionOf(site).closedBeat() >= Math.floorDiv(timeMs - 1, context.beatMs()) + 1;
  }

  public void onUnheardChanged(Set<String> before, Set<String> now) {
    tasks.values().forEach(task -> task.awaited = Set.of());
    List<String> back = before.stream().filter(site -> !now.contains(site)).toList();
    if (!back.isEmpty() || !setAside.isEmpty()) {
      returned.addAll(back);
      retried.addAll(setAside);
      for (String site : back) {
        nextOffset = Math.min(nextOffset, firstLeftTo.getOrDefault(site, nextOffset));
        firstLeftTo.remove(site);
      }
      nextOffset = setAside.longStream().reduce(nextOffset, Math::min);
      setAside.clear();
      reading = true;
    }
  }

  /** Drops the work in hand, and takes every record for new. */
  public void restart() {
    List.copyOf(tasks.values()).forEach(this::drop);
    readAllAgain();
  }

  private void readAllAgain() {
    nextOffset = 0;
    firstNewOffset = 0;
    firstLeftTo.clear();
    setAside.clear();
    reading = true;
  }

  public boolean isIdle() {
    return tasks.isEmpty() && !reading;
  }

  public boolean hasDue() {
    return !due.isEmpty()
        || reading && !lanes.isEmpty() && (tasks.size() < MANY_TASKS || !readThisBeat);
  }

  public void advanceNext() {
    if (due.isEmpty()) {
      readPage();
      return;
    }
    Task task = due.iterator().next();
    due.remove(task);
    if (!task.window.isCurrent(lanes)) {
      drop(task);
      start(task.offset, task.alert);
      return;
    }
    // A site that took part may be cut off too before the unheard one returns.
    task.prefetched = task.prefetched || task.window.prefetch(false);
    advance(task, task.window.context());
  }

  private void readPage() {
    int limit = environment.limits().items(tasks.size() < MANY_TASKS ? PAGE : SMALL_PAGE);
    List<AlertPage.Item> page = environment.alertLog().unrevised().read(queue, nextOffset, limit);
    for (AlertPage.Item item : page) {
      Command.Alert alert = (Command.Alert) item.record();
      boolean wanted =
          item.offset() >= firstNewOffset
              || retried.contains(item.offset())
              || !Collections.disjoint(returned, alert.unheard());
      if (wanted && !tasks.containsKey(item.offset())) {
        start(item.offset(), alert);
      }
      nextOffset = item.offset() + 1;
    }
    firstNewOffset = Math.max(firstNewOffset, nextOffset);
    readThisBeat = true;
    if (page.size() < limit) {
      reading = false;
      returned.clear();
      retried.clear();
    }
  }

  private void drop(Task task) {
    tasks.remove(task.offset);
    due.remove(task);
    task.window.cancel();
    task.unheard.forEach(site -> firstLeftTo.merge(site.name(), task.offset, Math::min));
  }

  private void start(long offset, Command.Alert alert) {
    WindowFetch window = WindowFetch.of(lanes, alert, environment, shard);
    if (window == null || window.outlastsMember() && alert.asOfMs() >= window.member.untilMs()) {
      alert.unheard().forEach(site -> firstLeftTo.merge(site, offset, Math::min));
      return;
    }
    Task task =
        new Task(
            offset,
            alert,
            window,
            new LoggedWindow(alert, window.lane, window.member, environment.alertLog()));
    alert.unheard().stream()
        .map(environment.sites()::named)
        .filter(Objects::nonNull)
        .forEach(task.unheard::add);
    tasks.put(offset, task);
    due.add(task);
  }

  private void advance(Task task, EvaluationContext context) {
    Command.Alert alert = task.alert;
    watchingSinceMs = Math.min(watchingSinceMs, context.nowMs());
    if (task.unheard.isEmpty() || alert.endMs() < context.horizonMs()) {
      drop(task);
      return;
    }
    Set<SiteId> back = new HashSet<>(task.unheard);
    back.removeIf(site -> isLacking(task, site, context));
    if (back.isEmpty()) {
      if (task.prefetched) {
        // An earlier owner may have seen these sites return, and been unable to revise.
        if (alert.endMs()
            > context.nowMs() - Time.AWAY_MS - context.lane().extraLateMs(context.nowMs())) {
          task.unheard.forEach(site -> owe(site, alert, context));
        }
        drop(task);
      }
      return;
    }
    // Only once they have reported up to their return is all known that they saved while away.
    long returnedMs =
        back.stream()
            .mapToLong(site -> backByMs(context.positionOf(site)))
            .reduce(alert.asOfMs(), Math::max);
    if (!task.window.lookUp(false) || (task.ticket != null && !task.ticket.isDone())) {
      return;
    } else if (context.asOfMs() < returnedMs) {
      reviseWithoutSlow(task, returnedMs, context);
      return;
    }
    if (awaitsBlocks(task, context)) {
      return;
    }
    Map<SiteId, List<PushedEvent>> recalled = new LinkedHashMap<>();
    context.unheard().stream()
        .filter(site -> !isKnownInFull(task, site, context) && task.logged.has(site))
        .forEach(site -> recalled.put(site, task.logged.eventsOf(site)));
    task.removed.forEach(site -> recalled.put(site, task.logged.eventsOf(site)));
    task.window.recall(recalled);
    if (!task.window.involves(back)) {
      ruleOut(task, back);
    } else {
      revise(task, back, recalled.keySet(), returnedMs, context);
    }
  }

  /** Whether this log has yet to fetch events that the record counted, of a site that is away. */
  private boolean awaitsBlocks(Task task, EvaluationContext context) {
    List<SiteId> awaited =
        Stream.concat(context.unheard().stream(), environment.sites().former().stream())
            .filter(task.logged::awaitsBlocksOf)
            .toList();
    awaited.stream()
        .filter(context.unheard()::contains)
        .forEach(site -> owe(site, task.alert, context));
    return !awaited.isEmpty();
  }

  /**
   * Of several slow sites that an alert names, one may catch up long before the others. It is ruled
   * out then, or the plain case is revised. Any other is revised once they all have.
   */
  private void reviseWithoutSlow(Task task, long returnedMs, EvaluationContext live) {
    Set<SiteId> behind = new HashSet<>(live.slow());
    behind.removeIf(site -> hasReported(site, returnedMs, live));
    Set<SiteId> back = new HashSet<>(task.unheard);
    back.removeIf(site -> behind.contains(site) || !live.hears(site));
    if (behind.isEmpty() || task.window.outlastsMember()) {
      return;
    } else if (back.isEmpty()) {
      behind.retainAll(task.unheard);
      task.awaited = task.prefetched ? behind : Set.of();
      task.awaitedMs = returnedMs;
      return;
    }
    task.window.recall(Map.of());
    if (!task.window.involves(back)) {
      back.removeIf(site -> !hasReported(site, returnedMs, live));
      if (!back.isEmpty() && live.hasWatermark() && live.keepsUp(task.window.member)) {
        ruleOut(task, back);
      }
      return;
    }
    EvaluationContext rest = task.window.lane.slowSites().without(task.window.member, behind);
    if (rest == null
        || rest.asOfMs() < returnedMs
        || !task.removed.isEmpty()
        || !task.alert.unheard().containsAll(rest.unheardNames())) {
      return;
    }
    WindowFetch.Finding finding =
        task.window.advance(rest, returnedMs, false, event -> back.contains(event.site()));
    if (finding != null
        && finding.counted().stream().anyMatch(event -> back.contains(event.site()))
        && !finding.missesKnownEvent()
        && finding.unshown().isEmpty()
        && task.window.isHit(finding)) {
      propose(task, finding.revision(), finding, List.of());
    }
  }

  /**
   * Before it took the shard, a coordinator may have been down or paused. It may thus have missed a
   * return, also after one that it saw, and knows only that it is past.
   */
  private long backByMs(SitePosition site) {
    return Math.max(site.changedMs(), watchingSinceMs);
  }

  /**
   * Whether neither the site, nor this owner, nor the log can tell all its events of the window.
   */
  private static boolean isLacking(Task task, SiteId site, EvaluationContext context) {
    return !context.hears(site) && !isKnownInFull(task, site, context) && !task.logged.has(site);
  }

  /**
   * Whether an unheard site was heard at or after the alert, and had sent all its events of the
   * window by its last report.
   */
  private static boolean isKnownInFull(Task task, SiteId site, EvaluationContext context) {
    SitePosition position = context.positionOf(site);
    return (position.changedMs() > task.alert.raisedAtMs()
            || !task.alert.unheard().contains(site.name()))
        && position.closedBeat() >= Math.floorDiv(task.alert.asOfMs(), context.beatMs())
        && task.window.hasAllOf(site);
  }

  private void revise(
      Task task, Set<SiteId> back, Set<SiteId> recalled, long returnedMs, EvaluationContext live) {
    boolean certain = task.logged.isCertain() && !recalled.isEmpty();
    if (certain && recallsRemoved(task)) {
      return;
    }
    List<SiteId> lost =
        live.unheard().stream()
            .filter(
                site ->
                    !isLacking(task, site, live) && (certain || task.window.involves(Set.of(site))))
            .toList();
    EvaluationContext context = counting(task, lost, recalled, live);
    WindowFetch.Finding finding =
        task.window.advance(context, returnedMs, false, event -> back.contains(event.site()));
    if (finding == null) {
      return;
    }
    boolean tookPart = finding.counted().stream().anyMatch(event -> back.contains(event.site()));
    boolean moreMayCount =
        finding.awaitsBeat()
            && (context.asOfBeat() == live.asOfBeat() && lost.isEmpty()
                || finding.context().asOfBeat() < context.asOfBeat());
    boolean staysCertain =
        certain
            && !mayHaveLostEvents(task.alert)
            && task.alert.unheard().containsAll(finding.revision().unheard());
    // No further revision would follow for the events that these sites came back with.
    boolean wouldLeaveOut =
        back.stream().anyMatch(finding.savedLater()::contains)
            && finding.context().asOfMs() < returnedMs
            && finding.context().asOfBeat() < counting(task, List.of(), recalled, live).asOfBeat()
            && finding.probability() < KeyEvaluation.CERTAIN;
    boolean isProven =
        tookPart
            && !finding.missesKnownEvent()
            && (staysCertain || !certain && !wouldLeaveOut && task.window.isHit(finding));
    if (isProven && !finding.unshown().isEmpty() && task.exhibitRounds < MOST_EXHIBIT_ROUNDS) {
      awaitExhibits(task, finding, back, lost, live);
    } else if (isProven) {
      double probability = Math.max(finding.probability(), certain ? task.alert.probability() : 0);
      propose(
          task,
          finding.revision().withProbability(probability),
          finding,
          certain ? removedCountedBy(task) : task.removed);
    } else if (!tookPart && !finding.awaitsBeat()) {
      ruleOut(task, back);
    } else if (finding.missesKnownEvent() || !moreMayCount) {
      setAside(task, back, lost, live);
    }
  }

  /** The alert's certainty may rest on events that a site has lost since. */
  private boolean mayHaveLostEvents(Command.Alert alert) {
    return environment.sites().all().stream()
        .anyMatch(site -> environment.alertLog().lostUntilMs(site.name()) > alert.asOfMs());
  }

  private void awaitExhibits(
      Task task,
      WindowFetch.Finding finding,
      Set<SiteId> back,
      List<SiteId> lost,
      EvaluationContext live) {
    if (finding.unshown().stream().anyMatch(event -> !live.hears(event.site()))) {
      setAside(task, back, lost, live);
    } else if (task.exhibitBeat != live.asOfBeat()) {
      task.exhibitBeat = live.asOfBeat();
      task.exhibitRounds++;
      task.window.askForExhibits(finding);
    }
  }

  /** The record waits until the unheard sites change. */
  private void setAside(Task task, Set<SiteId> back, List<SiteId> lost, EvaluationContext live) {
    if (recallsRemoved(task)) {
      return;
    }
    live.unheard().stream()
        .filter(site -> lost.contains(site) || isLacking(task, site, live))
        .forEach(site -> owe(site, task.alert, live));
    if (back.stream().anyMatch(site -> live.hears(site) && !task.logged.has(site))) {
      task.window.counted(task.alert).forEach(environment.proposer()::propose);
    }
    drop(task);
    setAside.add(task.offset);
  }

  /**
   * Returns whether the task starts again, with the events that the log has of sites that have been
   * removed since. It does so only once.
   */
  private boolean recallsRemoved(Task task) {
    if (!task.removed.isEmpty()) {
      return false;
    }
    task.removed = task.logged.recallRemoved(environment.sites().former());
    if (!task.removed.isEmpty()) {
      due.add(task);
    }
    return !task.removed.isEmpty();
  }

  /** The removed sites that the alert did not leave out, or whose events the log has. */
  private List<SiteId> removedCountedBy(Task task) {
    return environment.sites().former().stream()
        .filter(site -> task.removed.contains(site) || !task.alert.unheard().contains(site.name()))
        .toList();
  }

  /** The latest context in which these unheard sites count too. */
  private static EvaluationContext counting(
      Task task, List<SiteId> lost, Set<SiteId> recalled, EvaluationContext live) {
    EvaluationContext context = live;
    for (SiteId site : task.removed) {
      context = task.logged.counting(site, context);
    }
    for (SiteId site : lost) {
      context =
          recalled.contains(site)
              ? task.logged.counting(site, context)
              : context.before(List.of(site));
    }
    return context.before(
        task.window.outlastsMember() ? task.window.member.untilMs() : Time.MAX_TIME);
  }

  private void propose(
      Task task, Command.Alert revision, WindowFetch.Finding finding, List<SiteId> countedRemoved) {
    if (!finding.isTooLarge()) {
      LoggedWindow.propose(
          revision,
          CountedParts.neededWith(revision, finding.counted()),
          task.window.lane,
          task.window.member,
          environment);
    }
    task.ticket =
        environment.revise(task.offset, revision, task.window.member.rule(), countedRemoved);
  }

  /** These sites have no event in the window. */
  private void ruleOut(Task task, Set<SiteId> sites) {
    task.unheard.removeAll(sites);
    due.add(task);
  }

  private void owe(SiteId site, Command.Alert alert, EvaluationContext context) {
    environment
        .output()
        .accept(new ShardOutput.Owed(site, context.lane().eventAsUsualMs(alert.endMs())));
  }
}

package dev.insitu.coordinator.evaluation;

import dev.insitu.alertlog.records.AlertedEnds;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Goes through one key's undecided windows under one rule, earliest first. Each is ruled out, stood
 * for by an alert, alerted now, or left open with a note of what it waits for.
 */
public final class KeyEvaluation {
  /** Once the known events give this much, the unseen ones can't matter within 1e-9. */
  public static final double CERTAIN = 1 - 1e-10;

  /** The probability of a window with more events than this is too dear to list for each end. */
  public static final int COSTLY = 256;

  /** One evaluation raises at most so many alerts, which bounds what it adds to the log's queue. */
  public static final int MOST_ALERTS = 256;

  /**
   * The inputs. They are immutable.
   *
   * @param proposed the ends of alerts that are on their way to the log
   * @param lastPull the key's last pull, if it still bears on these windows
   * @param answeredRounds how many urgent pulls in a row were answered without settling the matter
   * @param mayRaise if not, the evaluation only finds out whether anything is open
   * @param mayAwaitSteps whether a pattern's alert may wait for the events that show its steps
   */
  public record Input(
      KeySnapshot key,
      Span ends,
      AlertedEnds alerted,
      List<Long> proposed,
      @Nullable PullPlan lastPull,
      int answeredRounds,
      boolean mayRaise,
      boolean mayAwaitSteps) {
    public Input withEnds(Span other) {
      return new Input(
          key, other, alerted, proposed, lastPull, answeredRounds, mayRaise, mayAwaitSteps);
    }
  }

  private final Input input;
  private final LaneRule member;
  private final Rule rule;
  private final EvaluationContext context;
  private final WorkBudget work;
  private final Windows all;
  private final Windows heard;
  private final PullPlanner planner;
  private final HeldEnds heldEnds;
  private final QuietEnds quiet;
  private final List<Decision.Raised> alerts = new ArrayList<>(0);

  private final List<PushedEvent> exhibits = new ArrayList<>(0);
  private @Nullable Span waiting;
  private @Nullable Span suspended;
  private boolean needsBeat;
  private boolean cutShort;
  private long unitsToFirstAlert;

  private KeyEvaluation(Input input, WorkBudget work) {
    this.input = input;
    this.context = input.key().context();
    this.member = input.key().rule();
    this.rule = member.rule();
    this.work = work;
    this.all = Windows.of(input.key(), input.ends(), work);
    this.heard = all.amongHeard();
    this.planner = new PullPlanner(input, heard);
    this.quiet = new QuietEnds(input);
    this.heldEnds = new HeldEnds(member.withinMs());
    if (!context.unheard().isEmpty()) {
      input.key().marks().forEach(mark -> heldEnds.hold(mark.firstMs(), mark.lastMs()));
      for (PushedEvent event : all.known()) {
        if (!context.hears(event.site())) {
          heldEnds.hold(event.timeMs(), event.timeMs());
        }
      }
    }
  }

  /**
   * Decides what can be decided.
   *
   * @throws WorkBudget.Exceeded if the budget runs out before any alert is found, or soon after the
   *     first
   */
  public static Decision decide(Input input, WorkBudget work) {
    return input.key().rule().rule().endsInAbsence()
        ? AbsenceScreen.decide(input, work, open -> decideAll(open, work))
        : decideAll(input, work);
  }

  private static Decision decideAll(Input input, WorkBudget work) {
    return SettledEvaluation.appliesTo(input)
        ? SettledEvaluation.decide(input, work)
        : BacklogSplitter.decide(input, part -> new KeyEvaluation(part, work).decide());
  }

  /**
   * The first windows that may be hits, have no alert, and wait for unheard sites. It may stop
   * before the limit if the budget runs out.
   *
   * @param listedMs the end of an earlier window of the key that is listed as evaluating, or {@link
   *     Time#MIN_TIME}
   * @throws WorkBudget.Exceeded if it runs out before any is found
   */
  public static List<PendingWindow> listPending(
      Input input, int limit, long listedMs, WorkBudget work) {
    List<PendingWindow> found = new ArrayList<>();
    try {
      new KeyEvaluation(input, work).listPending(limit, listedMs, found);
    } catch (WorkBudget.Exceeded overrun) {
      if (found.isEmpty()) {
        throw overrun;
      }
    }
    return found;
  }

  private Decision decide() {
    Span pending = null;
    try {
      decideAmongHeard();
      pending = pending();
      if (pending != null
          && !member.isPreparing()
          && !planner.hasUrgentPull()
          && !context.leavesOutSlow()) {
        pullHeld(pending);
      }
    } catch (WorkBudget.Exceeded overrun) {
      // The next turn reads all these events again. If that was most of the work, a larger budget
      // does more.
      if (alerts.isEmpty() || 2 * unitsToFirstAlert > work.spent()) {
        throw overrun;
      }
      // With all sites heard, the ends before the last alert are decided or noted as waiting.
      long lastMs = alerts.get(alerts.size() - 1).alert().endMs();
      waiting =
          context.unheard().isEmpty()
              ? input.ends().within(lastMs, Time.MAX_TIME).hull(waiting)
              : input.ends();
      cutShort = true;
    }
    return new Decision(
        alerts,
        waiting,
        member.isPreparing() ? null : pending,
        member.isPreparing() ? Span.hull(suspended, pending) : null,
        null,
        planner.plan(),
        exhibits,
        needsBeat || cutShort,
        cutShort,
        quiet.freeFrom(context.nowMs()));
  }

  private void decideAmongHeard() {
    Span ends = input.ends();
    long fromMs = ends.firstMs();
    for (Span found; (found = nextOpen(heard, new Span(fromMs, ends.lastMs()), true)) != null; ) {
      long endMs = found.firstMs();
      if (!input.mayRaise() || alerts.size() + exhibits.size() >= MOST_ALERTS) {
        waiting = new Span(endMs, ends.lastMs()).hull(waiting);
        needsBeat = true;
        cutShort = !alerts.isEmpty();
        return;
      }
      fromMs = endMs + 1;
      boolean complete = heard.isComplete(endMs);
      boolean whole = context.isWhole(member, endMs);
      if (complete && !whole && !isCertain(endMs)) {
        continue;
      }
      boolean held = input.key().waitsForAllSites() && !context.unheard().isEmpty();
      // A held hit is still pulled, as only a known window can be listed as pending.
      if ((held || member.isPreparing()) && (complete || isCertain(endMs))) {
        suspended = new Span(endMs, ends.lastMs());
        return;
      }
      boolean known = !held && !member.isPreparing() && all.isKnownHit(endMs);
      boolean lacksEvidence = known && planner.mayPullEvidence() && heard.lacksExhibits(endMs);
      if (known && !lacksEvidence && raise(endMs, complete && whole)) {
        continue;
      }
      waiting = new Span(endMs, ends.lastMs()).hull(waiting);
      if (!lacksEvidence && (complete || isCertain(endMs))) {
        needsBeat = true;
        if (known && wantExhibit(endMs)) {
          // It will be in these windows too.
          fromMs = endMs + member.withinMs();
        }
        if (rule.quietMs() > 1 && !exhibits.isEmpty()) {
          wantExhibitsAfter(endMs);
        }
      } else {
        fromMs = planner.add(endMs, ends, quiet.freeUntil(endMs)) + 1;
      }
      // A pull also cuts the claims beyond its span, so the far future can wait for the answer.
      if (rule.quietMs() > 1 || !PullPlanner.isUrgent(fromMs, context)) {
        return;
      }
    }
  }

  private @Nullable Span pending() {
    Span ends = input.ends();
    boolean isHeld = heldEnds.hull() != null || input.key().waitsForAllSites();
    if (context.unheard().isEmpty() || !isHeld && all == heard) {
      // Most keys have nothing to do with the unheard sites.
      return null;
    } else if (!isHeld
        && waiting != null
        && planner.hasUrgentPull()
        && firstEndFrom(waiting.firstMs() + 1) == Time.MAX_TIME) {
      // None of the waiting windows could be listed yet, and the answers have them evaluated again.
      ends = ends.within(ends.firstMs(), waiting.firstMs() - 1);
    }
    Span found = nextOpen(all, ends, false);
    return found == null ? null : new Span(found.firstMs(), input.ends().lastMs());
  }

  /**
   * Only a known event ends a window that can be listed. So the heard sites are asked for all that
   * they have of the windows which are held, although no verdict can follow yet.
   */
  private void pullHeld(Span pending) {
    long newestMs = context.nowMs() + Time.EARLIEST_MS + member.withinMs();
    Span ends = pending.within(Time.MIN_TIME, newestMs);
    Span held = heldEnds.hull();
    if (held != null) {
      Span own = ends.within(held.firstMs(), held.lastMs());
      // As a rule the heard sites have already sent all that they have of those that are open.
      boolean isPulled = !input.key().waitsForAllSites() && !mayLackHeardEvents(own);
      held = isPulled ? null : openSpan(all, own);
    }
    if (input.key().waitsForAllSites()) {
      held = Span.hull(held, openSpan(heard, ends));
    }
    if (held != null && !isHotAndListed(held) && planner.addHeld(held)) {
      waiting = held.hull(waiting);
    }
  }

  /** False only if the heard sites hold no unseen event of the open windows among these. */
  private boolean mayLackHeardEvents(Span ends) {
    long unseenMs = heard.firstUnseenFrom(ends.firstMs() - member.withinMs() + 1);
    return nextOpen(all, ends.within(unseenMs, ends.lastMs()), false) != null;
  }

  /** From the first to the last of these ends that may be a hit without an alert. */
  private @Nullable Span openSpan(Windows windows, Span ends) {
    Span first = nextOpen(windows, ends, false);
    return first == null
        ? null
        : first.hull(windows.lastOpen(new Span(first.firstMs(), ends.lastMs())));
  }

  private boolean isHotAndListed(Span ends) {
    Span next = all.known().size() > COSTLY ? nextEnded(ends) : null;
    return next != null && all.window(next.firstMs()).size() > COSTLY;
  }

  /** The first of the open ends at which an event is known, so that a window ends there. */
  private @Nullable Span nextEnded(Span ends) {
    long eventMs = firstEndFrom(ends.firstMs());
    while (eventMs <= Math.min(ends.lastMs(), Time.MAX_TIME - 1)) {
      // One test tells of this end, where a search would take several.
      Span own = nextOpen(all, new Span(eventMs, eventMs), false);
      long laterMs = firstEndFrom(eventMs + 1);
      if (own != null || laterMs > Math.min(ends.lastMs(), Time.MAX_TIME - 1)) {
        return own;
      }
      Span next = nextOpen(all, new Span(laterMs, ends.lastMs()), false);
      eventMs = next == null ? Time.MAX_TIME : firstEndFrom(next.firstMs());
    }
    return null;
  }

  /** A mark begins and ends at an event, even if no more is known of that. */
  private long firstEndFrom(long timeMs) {
    int next = PushedEvent.indexOf(all.known(), timeMs - rule.leadMs());
    while (next < all.known().size()
        && !member.judge().makesWindow(all.known().get(next).event(), work)) {
      next++;
    }
    return input.key().marks().stream()
        .flatMapToLong(mark -> LongStream.of(mark.firstMs(), mark.lastMs()))
        .map(eventMs -> eventMs + rule.leadMs())
        .filter(endMs -> endMs >= timeMs)
        .reduce(
            next < all.known().size()
                ? all.known().get(next).timeMs() + rule.leadMs()
                : Time.MAX_TIME,
            Math::min);
  }

  /** A costly window is listed as evaluating, and stands for the costly ones that hold its end. */
  private void listPending(int limit, long listedMs, List<PendingWindow> found) {
    Span ends = input.ends();
    for (Span next; found.size() < limit && (next = nextEnded(ends)) != null; ) {
      long endMs = next.firstMs();
      List<PushedEvent> window = all.window(endMs);
      boolean costly = window.size() > COSTLY;
      boolean skipped = costly && endMs < listedMs + member.withinMs();
      ends = new Span(skipped ? listedMs + member.withinMs() : endMs + 1, ends.lastMs());
      List<String> awaited = skipped ? List.of() : awaited(window, endMs);
      if (!awaited.isEmpty()) {
        listedMs = costly ? endMs : listedMs;
        found.add(
            new PendingWindow(
                rule.name(), input.key().key(), endMs, soFar(window, endMs), awaited, costly));
      }
    }
  }

  private double soFar(List<PushedEvent> window, long endMs) {
    return rule.settles()
        ? member
            .judge()
            .probability(
                PushedEvent.events(
                    PushedEvent.between(window, rule.firstMs(endMs), rule.lastMs(endMs))),
                work)
        : all.probability(window);
  }

  private List<String> awaited(List<PushedEvent> window, long endMs) {
    if (input.key().waitsForAllSites()) {
      return context.unheardNames();
    }
    Stream<String> known =
        window.stream()
            .map(PushedEvent::site)
            .filter(site -> !context.hears(site))
            .map(SiteId::name);
    Stream<String> marked =
        input.key().marks().stream()
            .filter(mark -> mark.meets(endMs - member.withinMs() + 1, endMs))
            .map(Command.Mark::site);
    List<String> holders = Stream.concat(known, marked).distinct().toList();
    // What the heard sites may yet prove by themselves is waiting for nobody.
    return holders.isEmpty() && heard.firstOpen(new Span(endMs, endMs)) == null
        ? context.unheardNames()
        : holders;
  }

  /** Searches the stretches that no alert stands for, and that are not held for an unheard site. */
  private @Nullable Span nextOpen(Windows windows, Span ends, boolean skipHeld) {
    HeldEnds skipped = skipHeld ? heldEnds : new HeldEnds(member.withinMs());
    for (long fromMs = quiet.freeFrom(ends.firstMs());
        fromMs <= ends.lastMs();
        fromMs = quiet.freeFrom(fromMs)) {
      work.charge(Windows.UNITS_PER_EVENT);
      if (skipped.freeFrom(fromMs) > fromMs) {
        fromMs = skipped.freeFrom(fromMs);
        continue;
      }
      long lastMs = Math.min(ends.lastMs(), quiet.freeUntil(fromMs));
      lastMs = Math.min(lastMs, skipped.freeUntil(fromMs));
      Span found = windows.firstOpen(new Span(fromMs, lastMs));
      if (found != null) {
        return found;
      }
      fromMs = lastMs + 1;
    }
    return null;
  }

  /** Asks for an event at the window's end, and returns true, unless its alert has one to show. */
  private boolean wantExhibit(long endMs) {
    PushedEvent last =
        PushedEvent.between(all.known(), endMs, endMs).stream()
            .min(Comparator.comparingLong(PushedEvent::savedBeat))
            .orElse(null);
    if (last == null) {
      return false;
    }
    long beat = Math.max(context.asOfBeat(), last.savedBeat());
    return all.window(endMs).stream().noneMatch(one -> one.isExhibit() && one.savedBeat() <= beat)
        && exhibits.add(last);
  }

  /** Under QUIET, alerts go out in order. Those of a backlog must not take a round trip each. */
  private void wantExhibitsAfter(long firstMs) {
    long lastMs = Math.min(input.ends().lastMs(), context.asOfMs());
    long endMs = firstMs;
    for (int hits = 0; hits < MOST_ALERTS && exhibits.size() < MOST_ALERTS; hits++) {
      Span next = nextOpen(heard, new Span(endMs + rule.quietMs(), lastMs), true);
      if (next == null
          || all.window(next.firstMs()).size() > COSTLY
          || !all.isKnownHit(next.firstMs())) {
        return;
      }
      endMs = next.firstMs();
      if (!exhibits.addAll(UnshownEvents.steps(member, context.counted(all.window(endMs)), work))) {
        wantExhibit(endMs);
      }
    }
  }

  private boolean raise(long endMs, boolean complete) {
    List<PushedEvent> window = all.window(endMs);
    int wanted = exhibits.size();
    for (List<PushedEvent> tail : Windows.tails(window)) {
      if (raiseOn(tail, endMs, false)) {
        return true;
      } else if (exhibits.size() > wanted) {
        return false;
      }
    }
    return raiseOn(window, endMs, complete);
  }

  private boolean raiseOn(List<PushedEvent> events, long endMs, boolean complete) {
    List<PushedEvent> counted = context.counted(events);
    if (!PushedEvent.endsWindow(counted, endMs) || !all.isHit(counted)) {
      return false;
    }
    double probability = all.probability(counted);
    if (!complete && probability < CERTAIN) {
      return false;
    }
    List<PushedEvent> shown = hasExhibit(counted) ? counted : context.counted(all.window(endMs));
    if (input.mayAwaitSteps() && exhibits.addAll(UnshownEvents.steps(member, shown, work))
        || !hasExhibit(shown)) {
      return false;
    }
    long savedBeat = counted.stream().mapToLong(PushedEvent::savedBeat).max().orElseThrow();
    Command.Alert alert =
        context.alert(false, member, input.key().key(), endMs, probability, shown, complete, work);
    unitsToFirstAlert = alerts.isEmpty() ? work.spent() : unitsToFirstAlert;
    alerts.add(
        new Decision.Raised(
            alert, (savedBeat - 1) * context.beatMs(), CountedParts.neededWith(alert, shown)));
    quiet.add(endMs);
    return true;
  }

  private static boolean hasExhibit(List<PushedEvent> events) {
    return events.stream().anyMatch(PushedEvent::isExhibit);
  }

  private boolean isCertain(long endMs) {
    List<PushedEvent> window = all.window(endMs);
    return PushedEvent.endsWindow(window, endMs)
        && all.isKnownHit(endMs)
        && all.probability(window) >= CERTAIN;
  }
}

package dev.insitu.coordinator.evaluation;

import dev.insitu.alertlog.records.Evidence;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Judge;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Goes through one key's undecided windows under a rule with SETTLE, earliest first, while all
 * sites are heard. A window that the envelope leaves in doubt is pulled at once. Its sites then
 * push its further events as they come, so that no round trip is left for the moment at which it
 * falls due.
 */
public final class SettledEvaluation {
  /** An aggregate's alert has enough with so many exhibits. */
  private static final int ENOUGH_EXHIBITS = 4;

  /**
   * The rule waits for its sites anyway, so it also does for one that reports but gets no request.
   */
  private static final long STEPS_AWAITED_MS = 120_000;

  /** So long before an end, a pull for it is not yet {@linkplain PullPlanner#isUrgent urgent}. */
  private static final long PULLED_AHEAD_MS = 2 * Time.EARLIEST_MS;

  private final KeyEvaluation.Input input;
  private final LaneRule member;
  private final Rule rule;
  private final EvaluationContext context;
  private final WorkBudget work;
  private final Windows envelope;
  private final WholeWindows whole;
  private final QuietEnds quiet;
  private final PullPlanner planner;
  private final List<Decision.Raised> alerts = new ArrayList<>(0);
  private final List<PushedEvent> exhibits = new ArrayList<>(0);
  private @Nullable Span waiting;
  private Decision.@Nullable Due due;
  private boolean needsBeat;
  private boolean cutShort;
  private long unitsToFirstAlert;

  private SettledEvaluation(KeyEvaluation.Input input, WorkBudget work) {
    this.input = input;
    this.context = input.key().context();
    this.member = input.key().rule();
    this.rule = member.rule();
    this.work = work;
    this.envelope = Windows.of(input.key(), input.ends(), work);
    this.whole = new WholeWindows(member, envelope.known(), context.beatMs(), work);
    this.quiet = new QuietEnds(input);
    this.planner = new PullPlanner(input, envelope);
  }

  /**
   * Whether any verdict can be given. If not, the rule's envelope is held like any rule that waits.
   */
  public static boolean appliesTo(KeyEvaluation.Input input) {
    LaneRule member = input.key().rule();
    return member.rule().settles()
        && !member.isPreparing()
        && input.key().context().unheard().isEmpty();
  }

  /** See {@link KeyEvaluation#decide}. */
  public static Decision decide(KeyEvaluation.Input input, WorkBudget work) {
    return new SettledEvaluation(input, work).decide();
  }

  private Decision decide() {
    long fromMs = input.ends().firstMs();
    try {
      while ((fromMs = quiet.freeFrom(fromMs)) <= input.ends().lastMs()) {
        fromMs = decideSome(input.ends().within(fromMs, quiet.freeUntil(fromMs)));
      }
    } catch (WorkBudget.Exceeded overrun) {
      // The next turn reads all these events again. If that was most of the work, a larger budget
      // does more.
      if (alerts.isEmpty() || 2 * unitsToFirstAlert > work.spent()) {
        throw overrun;
      }
      leaveFrom(fromMs);
      cutShort = true;
    }
    return new Decision(
        alerts,
        waiting,
        null,
        null,
        due,
        planner.plan(),
        exhibits,
        needsBeat || cutShort,
        cutShort,
        quiet.freeFrom(context.nowMs()));
  }

  /**
   * Deals with the first of some ends that no alert stands for, and returns the next to look at.
   */
  private long decideSome(Span ends) {
    long unseenMs = envelope.firstUnseenFrom(rule.firstMs(ends.firstMs()));
    if (unseenMs > ends.firstMs()) {
      long nextMs = judge(ends.within(ends.firstMs(), unseenMs - 1));
      return putsOff(nextMs) ? Time.MAX_TIME : nextMs;
    }
    Span open = envelope.firstOpen(ends);
    if (open == null) {
      return ends.lastMs() + 1;
    } else if (envelope.firstUnseenFrom(rule.firstMs(open.firstMs())) > open.firstMs()) {
      return open.firstMs();
    }
    leaveFrom(open.firstMs());
    long nextMs = planner.add(open.firstMs(), input.ends(), quiet.freeUntil(open.firstMs())) + 1;
    // An alert among those ends may stand for later ones. And the far future can wait for the
    // answer.
    return rule.quietMs() > 1 || !PullPlanner.isUrgent(nextMs, context) ? Time.MAX_TIME : nextMs;
  }

  /**
   * A busy key is evaluated in every beat, so its distant ends wait until it is time to pull for
   * them.
   */
  private boolean putsOff(long fromMs) {
    Decision.Due later = distant(new Span(fromMs, input.ends().lastMs()), context);
    if (later == null || envelope.known().size() <= KeyEvaluation.COSTLY) {
      return false;
    }
    due = later.and(due);
    return true;
  }

  /** When it is time to pull for some ends. Null if there are none, or that is now. */
  static Decision.@Nullable Due distant(Span ends, EvaluationContext context) {
    long lookMs = ends.firstMs() - PULLED_AHEAD_MS;
    return ends.isEmpty() || lookMs <= context.nowMs()
        ? null
        : new Decision.Due(ends, Math.floorDiv(lookMs, context.beatMs()) + 1);
  }

  /** Judges ends whose windows are known in full, and returns the next to look at. */
  private long judge(Span ends) {
    long fromMs = ends.firstMs();
    for (WholeWindows.Window window;
        (window = whole.first(new Span(fromMs, ends.lastMs()))) != null; ) {
      long endMs = window.endMs();
      if (window.beat() > context.asOfBeat()) {
        due = new Decision.Due(new Span(endMs, endMs), window.beat()).and(due);
        if (whole.earliestBeatOf(endMs) > context.asOfBeat()) {
          due =
              new Decision.Due(new Span(endMs, ends.lastMs()), whole.earliestBeatOf(endMs))
                  .and(due);
          break;
        }
      } else if (whole.isHit(window) && !raise(window)) {
        leaveFrom(endMs);
        needsBeat = true;
        cutShort = !alerts.isEmpty() && exhibits.isEmpty();
        if (rule.quietMs() > 1 || !hasRoom()) {
          return Time.MAX_TIME;
        }
      }
      fromMs = quiet.freeFrom(endMs + 1);
    }
    return Math.max(fromMs, ends.lastMs() + 1);
  }

  private void leaveFrom(long endMs) {
    waiting = new Span(endMs, input.ends().lastMs()).hull(waiting);
  }

  private boolean hasRoom() {
    return input.mayRaise() && alerts.size() + exhibits.size() < KeyEvaluation.MOST_ALERTS;
  }

  /** Returns false if the alert must wait for room in the log, or for the events that it shows. */
  private boolean raise(WholeWindows.Window window) {
    List<PushedEvent> counted = whole.counted(window);
    Evidence.Shown shown =
        hasRoom() ? evidenceAmong(counted, window.beat() * context.beatMs()) : null;
    if (shown == null) {
      return false;
    } else if (!context.isWhole(member, window.endMs())) {
      // Some of its events may have expired, and a gap record says so.
      return true;
    }
    long asOfMs = window.beat() * context.beatMs();
    AlertSummary summary =
        member.summarizer().of(PushedEvent.events(counted), true, shown.steps(), work);
    Command.Alert alert =
        new Command.Alert(
            false,
            rule.name(),
            member.version(),
            rule.stream().name(),
            input.key().key(),
            window.endMs(),
            whole.probability(window),
            asOfMs,
            context.nowMs(),
            List.of(),
            shown.exhibits(),
            Command.Alert.ANY_SEATS,
            summary.countingFrom(LaneSpec.shown(context.lane().spec().countsFromMs())));
    unitsToFirstAlert = alerts.isEmpty() ? work.spent() : unitsToFirstAlert;
    alerts.add(new Decision.Raised(alert, asOfMs - context.beatMs(), List.of()));
    quiet.add(window.endMs());
    return true;
  }

  /** Null if the sites must first send some of the events again, in full. */
  private Evidence.@Nullable Shown evidenceAmong(List<PushedEvent> counted, long asOfMs) {
    List<Judge.Role> match = member.judge().shown(PushedEvent.events(counted), work);
    List<PushedEvent> full = PagedList.filter(counted, PushedEvent::isExhibit);
    List<PushedEvent> wanted = match.stream().map(role -> counted.get(role.position())).toList();
    if (match.isEmpty() && full.size() < ENOUGH_EXHIBITS) {
      wanted =
          Evidence.weightiest(member, counted, PushedEvent::event).limit(ENOUGH_EXHIBITS).toList();
    }
    List<PushedEvent> lacking = wanted.stream().filter(event -> !event.isExhibit()).toList();
    boolean awaitsSteps = !match.isEmpty() && context.nowMs() - asOfMs < STEPS_AWAITED_MS;
    if (!lacking.isEmpty() && (awaitsSteps || input.mayAwaitSteps() || full.isEmpty())) {
      lacking.stream().filter(event -> !exhibits.contains(event)).forEach(exhibits::add);
      return null;
    }
    return match.isEmpty() || !lacking.isEmpty()
        ? Evidence.select(member, PagedList.map(full, SettledEvaluation::exhibitOf), work)
        : Evidence.ofMatch(match, position -> exhibitOf(counted.get(position)));
  }

  private static Command.Exhibit exhibitOf(PushedEvent event) {
    return new Command.Exhibit(event.seq(), event.event());
  }
}

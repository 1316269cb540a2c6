package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.rules.Judge;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One key's windows under a rule with SETTLE, judged as if all of their events were known. */
public final class WholeWindows {
  private static final long UNITS_AN_EVENT = 20;

  /** A window, which is judged on the events that were saved by this beat. */
  record Window(long endMs, long beat) {}

  private final Rule rule;
  private final Judge judge;
  private final List<PushedEvent> known;
  private final int beatMs;
  private final WorkBudget work;

  /** The beats of the events that came too late for their own windows. Usually there are none. */
  private final NavigableSet<Long> lateBeats = new TreeSet<>(List.of(Long.MAX_VALUE));

  private @Nullable View view;

  /** The known events without the late ones that were saved from some beat on. */
  private record View(long fromBeat, List<PushedEvent> events, Judge.Series series) {
    int indexOf(long timeMs) {
      return PushedEvent.indexOf(events, timeMs);
    }
  }

  WholeWindows(LaneRule member, List<PushedEvent> known, int beatMs, WorkBudget work) {
    this.rule = member.rule();
    this.judge = member.judge();
    this.known = known;
    this.beatMs = beatMs;
    this.work = work;
    known.stream().filter(this::isLate).forEach(event -> lateBeats.add(event.savedBeat()));
  }

  /** The beat of a window with this end, unless the event that makes it is saved later still. */
  long earliestBeatOf(long endMs) {
    return earliestBeatOf(endMs, rule, beatMs);
  }

  public static long earliestBeatOf(long endMs, Rule rule, int beatMs) {
    return -Math.floorDiv(-(endMs + rule.settleMs()), beatMs);
  }

  private boolean isLate(PushedEvent event) {
    return event.savedBeat() > earliestBeatOf(event.timeMs());
  }

  /** The first window that a known event makes with one of these ends. */
  @Nullable Window first(Span ends) {
    Window found = null;
    for (PushedEvent event :
        PushedEvent.between(known, ends.firstMs() - rule.leadMs(), ends.lastMs() - rule.leadMs())) {
      long endMs = event.timeMs() + rule.leadMs();
      work.charge(UNITS_AN_EVENT);
      if (found != null && endMs > found.endMs()) {
        break;
      }
      long beat = Math.max(earliestBeatOf(endMs), event.savedBeat());
      if ((found == null || beat < found.beat()) && judge.makesWindow(event.event(), work)) {
        found = new Window(endMs, beat);
      }
    }
    return found;
  }

  boolean isHit(Window window) {
    View own = viewOf(window);
    return own.series()
        .isHit(
            own.indexOf(rule.firstMs(window.endMs())),
            own.indexOf(rule.lastMs(window.endMs()) + 1));
  }

  double probability(Window window) {
    View own = viewOf(window);
    return own.series()
        .probability(
            own.indexOf(rule.firstMs(window.endMs())),
            own.indexOf(rule.lastMs(window.endMs()) + 1));
  }

  /** The events that it is judged on. */
  List<PushedEvent> counted(Window window) {
    return PushedEvent.between(
        viewOf(window).events(), rule.firstMs(window.endMs()), rule.lastMs(window.endMs()));
  }

  /** Windows share a view, and so their work, unless a late event came between their beats. */
  private View viewOf(Window window) {
    long fromBeat = Objects.requireNonNull(lateBeats.higher(window.beat()));
    if (view == null || view.fromBeat() != fromBeat) {
      work.charge(UNITS_AN_EVENT * known.size());
      List<PushedEvent> events =
          PagedList.filter(known, event -> event.savedBeat() < fromBeat || !isLate(event));
      view = new View(fromBeat, events, judge.over(PushedEvent.events(events), work));
    }
    return view;
  }
}

package dev.insitu.rules;

import dev.insitu.rules.judge.StepsJudge;
import dev.insitu.rules.judge.TotalsJudge;
import dev.insitu.rules.probability.totals.EventSeries;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The exact probability of any rule on whole windows, even of one that a further event can undo. A
 * window is all relevant events of one key in its span, in time order. If the rule ends in an
 * absence, the first of them is at the window's start. Safe for concurrent use.
 */
public interface Judge {
  /**
   * The windows of some events, by positions. It is fastest if they are asked for in time order.
   */
  interface Series {
    double probability(int from, int until);

    boolean isHit(int from, int until);
  }

  /** The totals of a window that moves forward. It holds none of the events. */
  interface Running {
    void enter(Event event, WorkBudget work);

    /** Events leave in the order in which they entered. */
    void leave(Event event, WorkBudget work);

    /** False only if the window is no hit. */
    boolean mayHit(WorkBudget work);

    /** How many values it remembers. */
    int held();
  }

  /** The event at a position of a window plays this step. */
  record Role(int position, String step) {}

  static Judge of(Rule rule) {
    if (rule.body() instanceof Rule.Judged judged) {
      return judged.exact() instanceof Exact.Totals totals
          ? new TotalsJudge(rule, totals)
          : new StepsJudge(rule, (Exact.Steps) judged.exact());
    }
    return of(Evaluator.of(rule));
  }

  static Judge of(Evaluator evaluator) {
    return (events, work) -> {
      List<Event> series = EventSeries.of(events);
      return new Series() {
        @Override
        public double probability(int from, int until) {
          return evaluator.probability(series.subList(from, until), work);
        }

        @Override
        public boolean isHit(int from, int until) {
          return evaluator.isHit(series.subList(from, until), work);
        }
      };
    };
  }

  Series over(List<Event> events, WorkBudget work);

  /** An empty window. Null for a pattern. */
  default @Nullable Running running() {
    return null;
  }

  /** No events make no window, and give 0. */
  default double probability(List<Event> window, WorkBudget work) {
    return window.isEmpty() ? 0 : over(window, work).probability(0, window.size());
  }

  /**
   * What a key's status shows for its last WITHIN. If the rule ends in an absence, that is the
   * highest probability so far of the windows that have started in it.
   */
  default double standing(List<Event> latest, WorkBudget work) {
    return probability(latest, work);
  }

  /** Whether a relevant event makes a window, which ends {@link Rule#leadMs} after it. */
  default boolean makesWindow(Event event, WorkBudget work) {
    return true;
  }

  /** The likeliest match of a pattern in a window, in time order. Aggregates have none. */
  default List<Role> match(List<Event> window, WorkBudget work) {
    return List.of();
  }

  /** What an alert shows: the match, and events that spared it only {@linkplain Ties by a tie}. */
  default List<Role> shown(List<Event> window, WorkBudget work) {
    return match(window, work);
  }
}

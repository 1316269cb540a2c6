package dev.insitu.reference;

import dev.insitu.rules.Event;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The probability of one kind of rule body. Windows hold relevant events, in time order. */
public sealed interface Model
    permits AggregateModel, CompoundModel, JudgedModel, PatternModel, SequenceModel {
  /**
   * A probability lies between these two.
   *
   * @param eventsMissing the rule can't hold before at least so many more events have come
   */
  record Bounds(double low, double high, long eventsMissing) {
    Bounds(double low, double high) {
      this(low, high, 0);
    }
  }

  /** Above 0 for a relevant event, and no less than it can add to any window's probability. */
  double chance(Event event);

  /** Totals that the rule can't hold without. One event adds at most 1 to each. */
  double[] needs();

  /** What the event is expected to add to each of the {@link #needs}. */
  double[] supplies(Event event);

  /** False only if the newest event of a window adds nothing to its probability. */
  default boolean mayComplete(Event newest, Supplier<Stream<Event>> window) {
    return true;
  }

  /** Whether a relevant event ends a window, or starts one if the rule ends in an absence. */
  default boolean makesWindow(Event event) {
    return true;
  }

  double probability(List<Event> window);

  /** Bounds that leave {@code target} outside, or else are both the probability. */
  default Bounds decide(List<Event> window, double target) {
    double probability = probability(window);
    return new Bounds(probability, probability);
  }
}

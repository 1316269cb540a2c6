package dev.insitu.reference;

import dev.insitu.protocol.message.AlertCommands.Exhibit;
import dev.insitu.rules.Event;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One key's window as it moves forward in time. Most are ruled out without reading the events. */
public final class SlidingWindow {
  /** Supplies are summed in whole parts of this, rounded up, so that the sums never drift. */
  private static final double PARTS = 1 << 30;

  private final Reference reference;
  private final ArrayDeque<Exhibit> exhibits = new ArrayDeque<>(2);

  /** For each event its time and then its supplies, so that dropping it need not read it again. */
  private final LongArrayFIFOQueue amounts = new LongArrayFIFOQueue();

  private final long[] supplied;

  /** The time of the last event that has made a window. */
  long madeMs = Long.MIN_VALUE;

  private long newestMs;
  private long eventsMissing;

  /** Only for a {@link JudgedModel}, once the supplies have left some window open. */
  private @Nullable Tracker tracker;

  /** The last upper bound, plus all that newer events can have added. Expiry only lowers it. */
  private double ceiling = 1;

  public SlidingWindow(Reference reference) {
    this.reference = reference;
    this.supplied = new long[reference.needs.length];
  }

  /** Adds a relevant event that is no older than any before it. */
  public void add(long seq, Event event) {
    exhibits.addLast(new Exhibit(seq, event));
    newestMs = event.time();
    eventsMissing--;
    if (tracker != null) {
      tracker.add(event);
    }
    amounts.enqueue(event.time());
    double[] supplies = reference.model.supplies(event);
    for (int i = 0; i < supplied.length; i++) {
      long parts = (long) Math.ceil(supplies[i] * PARTS);
      supplied[i] += parts;
      amounts.enqueue(parts);
    }
    if (ceiling < 1
        && reference.model.mayComplete(event, () -> exhibits.stream().map(Exhibit::event))) {
      ceiling += reference.model.chance(event);
    }
  }

  /** Drops the events that are too old for the window whose last instant this is. */
  public void endAt(long lastMs) {
    long startMs = lastMs - reference.rule().withinMs();
    while (!exhibits.isEmpty() && amounts.firstLong() <= startMs) {
      Exhibit oldest = exhibits.removeFirst();
      if (tracker != null) {
        tracker.remove(oldest.event());
      }
      amounts.dequeueLong();
      for (int i = 0; i < supplied.length; i++) {
        supplied[i] -= amounts.dequeueLong();
      }
    }
  }

  public boolean isHit() {
    double hopeless = reference.target() - 1e-9;
    if (ceiling < hopeless || (eventsMissing > 0 && hopeless > 0)) {
      return false;
    }
    for (int i = 0; i < supplied.length; i++) {
      if (mostChanceOf(reference.needs[i], supplied[i] / PARTS) < hopeless) {
        return false;
      }
    }
    if (reference.model instanceof JudgedModel judged) {
      if (tracker == null) {
        tracker = judged.tracker();
        events().forEach(tracker::add);
      }
      return tracker.reaches(
          reference.target(), () -> exhibits.stream().map(Exhibit::event).iterator());
    }
    Model.Bounds bounds = reference.model.decide(events(), reference.target());
    ceiling = bounds.high();
    eventsMissing = bounds.eventsMissing();
    return bounds.low() >= reference.target();
  }

  List<Exhibit> exhibits() {
    return List.copyOf(exhibits);
  }

  List<Event> events() {
    return exhibits.stream().map(Exhibit::event).toList();
  }

  /** The time of the newest event, of which there must be one. */
  long newestMs() {
    return newestMs;
  }

  /**
   * The better of Markov's and Cantelli's upper bounds on the chance that a sum of independent
   * terms in [0, 1] reaches {@code need}. Such a sum's variance is at most its mean.
   */
  private static double mostChanceOf(double need, double mean) {
    double lack = need - mean;
    return lack <= 0 ? 1 : Math.min(mean / need, mean / (mean + lack * lack));
  }
}

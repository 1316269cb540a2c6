package dev.insitu.site.filter;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Some events of one key that are relevant to a rule and not known to it, in time order. */
public final class UnsentEvents {
  /** Covers the rounding of a sliding sum. */
  private static final double ROUNDING = 1e-9;

  /** With fewer events than this, reading them again is cheaper than remembering their groups. */
  private static final int MANY_EVENTS = 12;

  private static final int EBB_STEPS = 64;

  private final LaneRule rule;
  private final List<SavedEvent> events = new ArrayList<>();
  private final List<SavedEvent> sent = new ArrayList<>(0);

  /** By filter and event. */
  private final double[][] weights;

  /** By filter, for distinct counts only: each group's number, and each event's group. */
  private final List<Object2IntMap<Object>> groupNumbers = new ArrayList<>();

  private final int[][] groups;

  /** By filter, the most that all events of this site can weigh. */
  private final double[] most;

  private final BitSet removed = new BitSet(0);

  /** Takes the events from an instant on, out of a list in time order. */
  public UnsentEvents(LaneRule rule, List<SavedEvent> all, long fromMs, LongPredicate isKnown) {
    this.rule = rule;
    for (SavedEvent saved : all.subList(indexOf(all, fromMs), all.size())) {
      if (!saved.countsFor(rule)) {
        continue;
      }
      if (isKnown.test(saved.seq())) {
        sent.add(saved);
      } else {
        events.add(saved);
      }
    }
    weights = new double[rule.filters().size()][events.size()];
    groups = new int[weights.length][];
    most = new double[weights.length];
    for (int filter = 0; filter < weights.length; filter++) {
      weigh(filter);
    }
  }

  private void weigh(int filter) {
    Object2IntMap<Object> numbers = new Object2IntOpenHashMap<>(0);
    groupNumbers.add(numbers);
    most[filter] = rule.filters().get(filter).mostAtOneSite() * rule.share(filter);
    groups[filter] = new int[events.size()];
    for (int i = 0; i < events.size(); i++) {
      Event event = events.get(i).event();
      weights[filter][i] = rule.weight(filter, event);
      Object group = rule.filters().get(filter).group(event);
      groups[filter][i] =
          group == null ? -1 : numbers.computeIfAbsent(group, unused -> numbers.size());
    }
  }

  /** The position of the first event at or after this instant. */
  public static int indexOf(List<SavedEvent> events, long timeMs) {
    int low = 0;
    for (int high = events.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (events.get(middle).event().time() < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public int indexOf(long timeMs) {
    return indexOf(events, timeMs);
  }

  public int size() {
    return events.size();
  }

  public SavedEvent get(int index) {
    return events.get(index);
  }

  public long timeMs(int index) {
    return events.get(index).event().time();
  }

  double weight(int index) {
    double weight = 0;
    for (double[] ofFilter : weights) {
      weight = Math.max(weight, ofFilter[index]);
    }
    return weight;
  }

  boolean isRemoved(int index) {
    return removed.get(index);
  }

  /** How many relevant events the rule knew already in the window that ends at this instant. */
  int sentBefore(long endMs) {
    return indexOf(sent, endMs + 1) - indexOf(sent, endMs - rule.withinMs() + 1);
  }

  /** The most that a window weighs that ends in this span, or -1 if no event ends one. */
  public double peak(long firstMs, long lastMs) {
    double peak = -1;
    Window window = new Window(firstMs);
    for (int i = indexOf(firstMs); i < size() && timeMs(i) <= lastMs; i++) {
      window.moveTo(i);
      peak = isRemoved(i) ? peak : Math.max(peak, window.weight());
    }
    return peak;
  }

  /** Takes out the first heavy events from this instant on, at most so many, and returns them. */
  public List<SavedEvent> removeHeavy(long fromMs, int most) {
    List<SavedEvent> heavy = new ArrayList<>();
    for (int i = indexOf(fromMs); i < size() && heavy.size() < most; i++) {
      if (weight(i) > LaneRule.HEAVY) {
        removed.set(i);
        heavy.add(get(i));
      }
    }
    return heavy;
  }

  /** Takes out so many of the heaviest events from this instant on. */
  public void removeHeaviest(long fromMs, int count) {
    IntStream.range(indexOf(fromMs), size())
        .boxed()
        .sorted(Comparator.comparingDouble(index -> -weight(index)))
        .limit(count)
        .forEach(removed::set);
  }

  /**
   * Sets the rule's bounds. These must be all its unsent events from a window before the load's
   * start. The test tells those that no rule knows.
   */
  public void measure(RuleState state, KeyLoad load, EventWeigher weigher, LongPredicate isUnsent) {
    double[] peaks = new double[weights.length];
    Window window = new Window(load.fromMs());
    Window all = new Window(Time.MIN_TIME);
    // The window that ends at the start itself bounds those of late events soon after it.
    for (int i = indexOf(load.fromMs() + 1) - 1; i < size(); i++) {
      window.moveTo(i, i < 0 ? load.fromMs() : Math.max(load.fromMs(), timeMs(i)));
      for (int filter = 0; filter < peaks.length; filter++) {
        peaks[filter] = Math.max(peaks[filter], window.weight(filter));
      }
    }
    all.moveTo(size() < MANY_EVENTS ? -1 : size() - 1, Time.MIN_TIME);
    for (int filter = 0; filter < peaks.length; filter++) {
      boolean union =
          size() >= MANY_EVENTS
              && groups[filter][0] >= 0
              && state.mostWeight[filter] == Double.POSITIVE_INFINITY
              && all.weight(filter) <= 1.25 * peaks[filter];
      double bound = union ? all.weight(filter) : peaks[filter];
      load.set(state, filter, bound, union);
      if (size() >= EBB_STEPS && bound < most[filter]) {
        load.addEbb(ebb(state.firstSlot + filter, filter, bound, load.fromMs()));
      }
      if (union) {
        load.addRecurring(
            weigher.nameOf(state.firstSlot + filter),
            recurring(filter, isUnsent),
            load.fromMs() - Math.max(Time.LATEST_MS, rule.withinMs()));
      }
    }
  }

  private Ebb ebb(int slot, int filter, double bound, long fromMs) {
    Window rest = new Window(Time.MIN_TIME);
    int steps = Math.max(EBB_STEPS, size() / 16);
    return new Ebb(
        slot,
        bound,
        fromMs,
        rule.withinMs(),
        steps,
        endMs -> {
          rest.moveTo(size() - 1, endMs);
          return rest.weight(filter);
        });
  }

  /**
   * The groups that have several events, each with the last instant from which they count in full.
   */
  private Object2LongMap<Object> recurring(int filter, LongPredicate isUnsent) {
    int[] counts = new int[groupNumbers.get(filter).size()];
    double[] sums = new double[counts.length];
    long[] fullFromMs = new long[counts.length];
    for (int i = size() - 1; i >= 0; i--) {
      int group = groups[filter][i];
      counts[group]++;
      if (sums[group] < cap(filter) && isUnsent.test(get(i).seq())) {
        sums[group] += weights[filter][i];
        fullFromMs[group] = timeMs(i);
      }
    }
    Object2LongMap<Object> recurring = new Object2LongOpenHashMap<>();
    groupNumbers
        .get(filter)
        .forEach(
            (group, number) -> {
              if (counts[number] > 1 && sums[number] >= cap(filter)) {
                recurring.put(group, fullFromMs[number]);
              }
            });
    return recurring;
  }

  private double cap(int filter) {
    return rule.filters().get(filter).heaviest() * rule.share(filter);
  }

  /** The events in the window that one of them ends. It only moves forward. */
  final class Window {
    private final double[] totals = new double[weights.length];
    private final double[][] groupSums = new double[weights.length][];
    private int first;
    private int next;

    /** How many events it holds, those that were removed included. */
    int size() {
      return next - first;
    }

    /** The events before {@code ranked}, heaviest first. Those that have left are dropped late. */
    private final IntPriorityQueue byWeight =
        new IntHeapPriorityQueue(
            (one, other) -> {
              int order =
                  Double.compare(UnsentEvents.this.weight(other), UnsentEvents.this.weight(one));
              return order != 0 ? order : one - other;
            });

    private int ranked;

    /** An empty window that may be moved to any event from this instant on. */
    Window(long endMs) {
      first = indexOf(endMs - rule.withinMs() + 1);
      next = first;
      Arrays.setAll(groupSums, filter -> new double[groupNumbers.get(filter).size()]);
    }

    void moveTo(int last) {
      moveTo(last, timeMs(last));
    }

    private void moveTo(int last, long endMs) {
      for (; next <= last; next++) {
        count(next, 1);
      }
      for (; first < next && timeMs(first) <= endMs - rule.withinMs(); first++) {
        count(first, -1);
      }
    }

    double weight() {
      double weight = 0;
      for (int filter = 0; filter < totals.length; filter++) {
        weight = Math.max(weight, weight(filter));
      }
      return weight;
    }

    private double weight(int filter) {
      return Math.min(totals[filter], most[filter]) * (1 + ROUNDING) + ROUNDING;
    }

    /** Takes out an event of the window, as it is pushed. */
    void remove(int index) {
      count(index, -1);
      removed.set(index);
    }

    /** The last event must not have been removed. */
    int heaviest() {
      for (ranked = Math.max(ranked, first); ranked < next; ranked++) {
        if (!isRemoved(ranked)) {
          byWeight.enqueue(ranked);
        }
      }
      while (byWeight.firstInt() < first || isRemoved(byWeight.firstInt())) {
        byWeight.dequeueInt();
      }
      return UnsentEvents.this.weight(byWeight.firstInt()) > UnsentEvents.this.weight(next - 1)
          ? byWeight.firstInt()
          : next - 1;
    }

    private void count(int index, int sign) {
      for (int filter = 0; filter < totals.length && !isRemoved(index); filter++) {
        double change = sign * weights[filter][index];
        int group = groups[filter][index];
        if (group >= 0) {
          double before = groupSums[filter][group];
          groupSums[filter][group] += change;
          change = Math.min(cap(filter), before + change) - Math.min(cap(filter), before);
        }
        totals[filter] += change;
      }
    }
  }
}

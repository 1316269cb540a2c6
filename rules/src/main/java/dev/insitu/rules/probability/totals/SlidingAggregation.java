package dev.insitu.rules.probability.totals;

import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Accumulator;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Accumulates one window after another over a series, in a time that depends on how far the window
 * has moved, forward or backward.
 *
 * <p>It keeps a stack of checkpoints. Each holds the result for a <em>core</em>: a recent window
 * less a margin at both ends. The margins shrink toward the top of the stack, where the core is the
 * window itself. A new window pops the checkpoints whose cores stick out of it, and builds on the
 * one that is left. A checkpoint with margin m is rebuilt from about 6m events whenever the window
 * has moved by m, so a move by one event costs O(log n) additions on average.
 *
 * <p>A group of events can be added only as a whole. So a checkpoint also has a <em>hull</em>, the
 * window plus the margin, and serves only windows within it. A group with an event between the core
 * and the hull stays open for a later checkpoint, unless it is already certain to count.
 */
final class SlidingAggregation<A extends Accumulator<A>> {
  /** Once the stack holds so many cells, checkpoints are built in place and not as copies. */
  static final long MOST_COPIED_CELLS = 1 << 20;

  private static final int MARGIN_RATIO = 4;
  private static final int EVENT_UNITS = 12;
  private static final int OPEN_GROUP_UNITS = 40;
  private static final int CHECKPOINT_UNITS = 150;

  private final Contributions events;
  private final Supplier<A> empty;
  private final Deque<Checkpoint> stack = new ArrayDeque<>(2);
  private boolean used;

  SlidingAggregation(Contributions events, Supplier<A> empty) {
    this.events = events;
    this.empty = empty;
  }

  long cells() {
    long cells = 0;
    for (Checkpoint checkpoint : stack) {
      cells += checkpoint.result.cells();
    }
    return cells;
  }

  /** The result for the events at these positions. The caller must not change it. */
  A over(int from, int until, WorkBudget work) {
    while (!stack.isEmpty() && !stack.element().serves(from, until)) {
      stack.pop();
    }
    while (stack.isEmpty() || !stack.element().isExactly(from, until)) {
      work.charge(CHECKPOINT_UNITS);
      // A checkpoint is off the stack while it changes, as the budget may stop that halfway.
      Checkpoint next = stack.isEmpty() ? first(from, until) : successor(work);
      next.grow(from, until, work);
      stack.push(next);
    }
    used = true;
    return stack.element().result;
  }

  /** Margins are not worth their copies until a second window is asked for. */
  private Checkpoint first(int from, int until) {
    Checkpoint first = new Checkpoint(empty.get());
    first.margin = used ? narrower((until - from) / 2) : 0;
    first.coreFrom = from + first.margin;
    first.coreUntil = first.coreFrom;
    return first;
  }

  private Checkpoint successor(WorkBudget work) {
    Checkpoint top = stack.element();
    Checkpoint next =
        top.margin > 0 && cells() + top.result.cells() <= MOST_COPIED_CELLS
            ? top.copy(work)
            : stack.pop();
    next.margin = narrower(top.margin);
    return next;
  }

  private static int narrower(int margin) {
    return margin < 2 * MARGIN_RATIO ? 0 : margin / MARGIN_RATIO;
  }

  /** A group that may still get events. If it was certain, it has been added already. */
  private record OpenGroup(Accumulator.Group group, boolean added) {}

  private final class Checkpoint {
    final A result;
    final Map<Integer, OpenGroup> open = new LinkedHashMap<>();
    int margin;
    int coreFrom;
    int coreUntil;
    int hullFrom = Integer.MIN_VALUE;
    int hullUntil = Integer.MAX_VALUE;

    Checkpoint(A result) {
      this.result = result;
    }

    boolean serves(int from, int until) {
      return hullFrom <= from && from <= coreFrom && coreUntil <= until && until <= hullUntil;
    }

    boolean isExactly(int from, int until) {
      return coreFrom == from && coreUntil == until && open.isEmpty();
    }

    Checkpoint copy(WorkBudget work) {
      work.charge((long) OPEN_GROUP_UNITS * open.size());
      Checkpoint copy = new Checkpoint(result.copy(work));
      copy.open.putAll(open);
      copy.coreFrom = coreFrom;
      copy.coreUntil = coreUntil;
      copy.hullFrom = hullFrom;
      copy.hullUntil = hullUntil;
      return copy;
    }

    /** Widens the core and narrows the hull, until both are within the margin of this window. */
    void grow(int from, int until, WorkBudget work) {
      if (events.hasGroups()) {
        hullFrom = Math.max(hullFrom, from - margin);
        hullUntil = Math.min(hullUntil, until + margin);
      }
      while (coreFrom > from + margin) {
        add(--coreFrom, work);
      }
      while (coreUntil < until - margin) {
        add(coreUntil++, work);
      }
      if (!open.isEmpty()) {
        closeGroups(work);
      }
      result.flush(work);
    }

    private void add(int event, WorkBudget work) {
      work.charge(EVENT_UNITS);
      int number = events.group(event);
      if (number == Contributions.NO_GROUP) {
        result.addEvent(event, work);
        return;
      }
      Accumulator.Group alone = Accumulator.Group.of(event, events.chance(event));
      if (isWhole(alone)) {
        result.addGroup(alone, work);
        return;
      }
      work.charge(OPEN_GROUP_UNITS);
      OpenGroup known = open.get(number);
      boolean added = known != null && known.added();
      if (added) {
        result.addEvent(event, work);
      }
      open.put(number, new OpenGroup(known == null ? alone : known.group().with(alone), added));
    }

    private void closeGroups(WorkBudget work) {
      for (var entries = open.entrySet().iterator(); entries.hasNext(); ) {
        Map.Entry<Integer, OpenGroup> entry = entries.next();
        Accumulator.Group group = entry.getValue().group();
        boolean whole = isWhole(group);
        if (!entry.getValue().added() && (whole || group.isCertain())) {
          result.addGroup(group, work);
          entry.setValue(new OpenGroup(group, true));
        }
        if (whole) {
          entries.remove();
        }
      }
    }

    private boolean isWhole(Accumulator.Group group) {
      return events.previous(group.first()) < hullFrom && events.next(group.last()) >= hullUntil;
    }
  }
}

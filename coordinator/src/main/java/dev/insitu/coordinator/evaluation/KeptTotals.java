package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.rules.Judge;
import dev.insitu.rules.WorkBudget;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The totals of one key's events in a span that moves forward, and in which none is unseen. */
final class KeptTotals {
  /** Totals that remember more values than this are not worth their heap. */
  private static final int MOST_HELD = 1_024;

  /** Totals start anew after so many events, long before their positions overflow. */
  private static final int MOST_ENTERED = 1 << 30;

  private static final int BYTES = 600;
  private static final int BYTES_PER_VALUE = 64;

  private final LaneRule member;
  private final List<SiteId> sites;

  /** Null once they have grown too large. */
  private Judge.@Nullable Running totals;

  private long firstMs;
  private long lastMs;

  /** The key's events in the span, relevant or not. An eviction shows by changing this number. */
  private int size;

  private long entered;
  private long lastSavedBeat = Long.MIN_VALUE;
  private long usedBeat;

  /** They begin with nothing, just before the window with this end. */
  KeptTotals(LaneRule member, Judge.Running empty, long endMs, EvaluationContext context) {
    this.member = member;
    this.sites = List.copyOf(context.covered());
    this.totals = empty;
    this.firstMs = member.rule().firstMs(endMs);
    this.lastMs = firstMs - 1;
  }

  /** The last instant whose events have entered. */
  long lastMs() {
    return lastMs;
  }

  /** About what they take. It changes only in {@link #ruleOut}. */
  long heapBytes() {
    return BYTES
        + (long) Integer.BYTES * sites.size()
        + (totals == null ? 0 : (long) BYTES_PER_VALUE * totals.held());
  }

  long usedBeat() {
    return usedBeat;
  }

  /** Whether they are still true, and meet the window with this end. */
  boolean leadTo(long endMs, List<PushedEvent> events, EvaluationContext context) {
    return member.equals(context.lane().member(member.id()))
        && lastMs >= member.rule().firstMs(endMs) - 1
        && entered < MOST_ENTERED
        && sites.equals(List.copyOf(context.covered()))
        && PushedEvent.between(events, firstMs, lastMs).size() == size;
  }

  /**
   * Moves on through the windows with these ends, and returns whether none is a hit. It takes only
   * a part of the budget, so a large window fills over several calls.
   */
  boolean ruleOut(
      long firstEndMs,
      long lastEndMs,
      List<PushedEvent> events,
      EvaluationContext context,
      WorkBudget work) {
    usedBeat = context.asOfBeat();
    Judge.Running window = totals;
    if (window == null || lastMs >= firstEndMs || firstMs > member.rule().firstMs(firstEndMs)) {
      return false;
    }
    long leastLeft = work.left() / 2;
    Cursor entering = new Cursor(PushedEvent.between(events, lastMs + 1, lastEndMs));
    Cursor leaving =
        new Cursor(PushedEvent.between(events, firstMs, member.rule().firstMs(lastEndMs) - 1));
    while (entering.nextMs() <= lastEndMs) {
      if (work.left() < leastLeft) {
        return false;
      }
      lastMs = entering.nextMs();
      firstMs = Math.max(firstMs, member.rule().firstMs(lastMs));
      for (PushedEvent event; (event = entering.takeUpTo(lastMs)) != null; size++) {
        if (event.countsFor(member, work)) {
          window.enter(event.event(), work);
          entered++;
          lastSavedBeat = Math.max(lastSavedBeat, event.savedBeat());
        }
      }
      for (PushedEvent event; (event = leaving.takeUpTo(firstMs - 1)) != null; size--) {
        if (event.countsFor(member, work)) {
          window.leave(event.event(), work);
        }
      }
      if (window.held() > MOST_HELD) {
        totals = null;
        return false;
      } else if (lastMs >= firstEndMs
          && (lastSavedBeat > WholeWindows.earliestBeatOf(lastMs, member.rule(), context.beatMs())
              || window.mayHit(work))) {
        return false;
      }
    }
    return true;
  }

  /** It reads each page once. */
  private static final class Cursor {
    private final Iterator<PushedEvent> rest;
    private @Nullable PushedEvent next;

    Cursor(List<PushedEvent> events) {
      rest = events.iterator();
      next = rest.hasNext() ? rest.next() : null;
    }

    long nextMs() {
      return next == null ? Long.MAX_VALUE : next.timeMs();
    }

    @Nullable PushedEvent takeUpTo(long timeMs) {
      if (nextMs() > timeMs) {
        return null;
      }
      PushedEvent taken = next;
      next = rest.hasNext() ? rest.next() : null;
      return taken;
    }
  }
}

package dev.insitu.site;

import java.util.BitSet;

/**
 * One rule's pass over the site's cached events, in the order in which they were saved. It has the
 * filter check each key once, for all of that key's events. A rule needs one to catch up, and
 * before it lowers its allowance. A {@link Rescanner} moves it on.
 */
final class Rescan {
  /** The bits of {@link #checked} are shifted down once the cursor has passed so many. */
  private static final int SHIFT = 1 << 16;

  final RuleFilter rule;

  /** Earlier events need no check. */
  final long fromMs;

  private final long startSeq;
  private final long untilSeq;
  private long nextSeq;

  /** The later events whose keys have been checked, counted from {@link #baseSeq}. */
  private BitSet checked = new BitSet();

  private long baseSeq;

  /** With {@link Long#MAX_VALUE} as its end, it goes on until it has reached the closed events. */
  Rescan(RuleFilter rule, long fromMs, long fromSeq, long untilSeq) {
    this.rule = rule;
    this.fromMs = fromMs;
    this.startSeq = fromSeq;
    this.nextSeq = fromSeq;
    this.baseSeq = fromSeq;
    this.untilSeq = untilSeq;
  }

  /** All events before this one are checked. */
  long nextSeq() {
    return nextSeq;
  }

  boolean isDone(long closedSeq) {
    return nextSeq >= Math.min(untilSeq, closedSeq);
  }

  boolean needs(SavedEvent saved) {
    return saved.seq() >= nextSeq
        && saved.seq() < untilSeq
        && saved.event().time() >= fromMs
        && !checked.get((int) (saved.seq() - baseSeq));
  }

  void markChecked(long seq) {
    checked.set((int) (seq - baseSeq));
  }

  void advanceTo(long seq) {
    if (seq > nextSeq) {
      nextSeq = seq;
      if (nextSeq - baseSeq >= SHIFT) {
        checked = ahead();
        baseSeq = nextSeq;
      }
    }
  }

  /** How many events are checked. */
  long covered() {
    return nextSeq - startSeq + ahead().cardinality();
  }

  int percent(long closedSeq) {
    return (int) Math.min(99, 100 * covered() / Math.max(1, closedSeq - startSeq));
  }

  private BitSet ahead() {
    return checked.get((int) Math.min(nextSeq - baseSeq, checked.length()), checked.length());
  }
}

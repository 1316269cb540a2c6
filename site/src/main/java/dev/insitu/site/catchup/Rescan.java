package dev.insitu.site.catchup;

import dev.insitu.site.filter.RuleFilter;
import dev.insitu.site.store.SavedEvent;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * One rule's pass over the site's cached events, in the order in which they were saved. It has the
 * filter check each key once, for all of that key's events. A rule needs one to catch up, and
 * before it lowers its allowance. A {@link Rescanner} moves it on.
 */
public final class Rescan {
  /**
   * The bits of {@link #checked} are shifted down once the cursor has passed so many, and half of
   * them.
   */
  private static final int SHIFT = 1 << 16;

  /** No bit stands for an event so far ahead. The numbers of a long lane span billions. */
  private static final long HORIZON = 1 << 27;

  /** A key with fewer events beyond the horizon is read again for each. */
  private static final int FEWEST_FAR_EVENTS = 8;

  private static final int MOST_FAR_KEYS = 1 << 18;

  /** A key's events are checked from this instant on, up to this number. */
  private record Checked(long fromMs, long lastSeq) {}

  final RuleFilter rule;

  /** Earlier events need no check. */
  final long fromMs;

  private final long startSeq;
  private final long untilSeq;
  private long nextSeq;

  /** The later events whose keys have been checked, counted from {@link #baseSeq}. */
  private BitSet checked = new BitSet();

  private long baseSeq;

  /** Stands in for the bits beyond the horizon. */
  private final Map<String, Checked> farKeys = new HashMap<>();

  /** How many events after the cursor are checked. */
  private long checkedAhead;

  /** With {@link Long#MAX_VALUE} as its end, it goes on until it has reached the closed events. */
  public Rescan(RuleFilter rule, long fromMs, long fromSeq, long untilSeq) {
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

  public boolean isDone(long closedSeq) {
    return nextSeq >= Math.min(untilSeq, closedSeq);
  }

  boolean needs(SavedEvent saved) {
    return saved.seq() >= nextSeq
        && saved.seq() < untilSeq
        && saved.event().time() >= fromMs
        && (saved.seq() - baseSeq >= HORIZON || !checked.get((int) (saved.seq() - baseSeq)));
  }

  /** Whether an event that it seems to need has been checked with its key. */
  boolean hasChecked(String key, SavedEvent saved) {
    Checked far = farKeys.isEmpty() ? null : farKeys.get(key);
    return far != null && saved.seq() <= far.lastSeq() && saved.event().time() >= far.fromMs();
  }

  /** The event must be one that it {@link #needs}. */
  void markChecked(long seq) {
    if (seq - baseSeq < HORIZON) {
      checked.set((int) (seq - baseSeq));
      checkedAhead++;
    }
  }

  /**
   * Marks a key's events from a position on. They are all that it has from an instant on, which is
   * no earlier than {@link #fromMs}.
   */
  void markChecked(String key, long firstMs, long[] seqs, int first) {
    int far = 0;
    long lastSeq = 0;
    for (int i = first; i < seqs.length; i++) {
      if (seqs[i] - baseSeq >= HORIZON) {
        far++;
        lastSeq = Math.max(lastSeq, seqs[i]);
      } else if (seqs[i] >= nextSeq
          && seqs[i] < untilSeq
          && !checked.get((int) (seqs[i] - baseSeq))) {
        markChecked(seqs[i]);
      }
    }
    if (far >= FEWEST_FAR_EVENTS && farKeys.size() < MOST_FAR_KEYS) {
      farKeys.put(key, new Checked(firstMs, lastSeq));
    }
  }

  /** Moves the cursor past the events that have been checked ahead of it. */
  void skipChecked() {
    advanceTo(baseSeq + checked.nextClearBit((int) (nextSeq - baseSeq)));
  }

  /** The first event after the cursor that is checked, or else the end. */
  long nextCheckedSeq() {
    int bit = checked.nextSetBit((int) (nextSeq - baseSeq));
    return bit < 0 ? untilSeq : baseSeq + bit;
  }

  /** How many events it has yet to check. */
  public long left(long closedSeq) {
    return Math.min(untilSeq, closedSeq) - nextSeq - checkedAhead;
  }

  void advanceTo(long seq) {
    if (seq > nextSeq) {
      int end = (int) Math.min(seq - baseSeq, checked.length());
      checkedAhead -= checked.get((int) Math.min(nextSeq - baseSeq, end), end).cardinality();
      nextSeq = seq;
      if (nextSeq - baseSeq >= Math.max(SHIFT, checked.length() / 2)) {
        checked = ahead();
        baseSeq = nextSeq;
      }
    }
  }

  /** How many events are checked. */
  long covered() {
    return nextSeq - startSeq + checkedAhead;
  }

  int percent(long closedSeq) {
    return (int) Math.min(99, 100 * covered() / Math.max(1, closedSeq - startSeq));
  }

  private BitSet ahead() {
    return checked.get((int) Math.min(nextSeq - baseSeq, checked.length()), checked.length());
  }
}

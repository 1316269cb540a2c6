package dev.insitu.site;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.Time;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * A lane's {@link KeyIndex}, and how far it has got. It grows forward with the closed events, and
 * backward when a rule joins whose window reaches before its start.
 */
final class LaneIndex {
  private final EventStore store;
  private final Tape tape;
  private final KeyIndex index;
  private Lane lane;
  private long resumeSeq;
  private boolean built;

  /** The number of the first event that the index covers. */
  private long firstSeq;

  /** The weights of earlier events are not known for every rule. */
  private long weighedFromSeq;

  /** The stretch before {@link #firstSeq}, while it is being indexed. */
  private @Nullable KeyIndex earlier;

  private long earlierFromSeq;
  private long earlierResumeSeq;

  LaneIndex(EventStore store, Tape tape, Lane lane, long closedSeq) {
    this.store = store;
    this.tape = tape;
    this.lane = lane;
    this.index = new KeyIndex(tape, tableSpanMs());
    this.firstSeq = Math.min(closedSeq, firstNeededSeq());
    this.resumeSeq = firstSeq;
    this.weighedFromSeq = firstSeq;
  }

  void update(Lane later, boolean joined) {
    lane = later;
    weighedFromSeq = joined ? resumeSeq : weighedFromSeq;
    index.setSpan(tableSpanMs());
  }

  /** Whether the index has ever caught up with the closed events. */
  boolean isBuilt() {
    return built;
  }

  /** Whether it is built, and reaches back far enough for this rule. */
  boolean serves(LaneRule rule) {
    return built && firstNeededSeq(rule) >= firstSeq;
  }

  /** The number of the first event that is not indexed. */
  long resumeSeq() {
    return resumeSeq;
  }

  void add(String key, SavedEvent saved, double weight) {
    index.add(key, saved, weight);
  }

  void markIndexed(long untilSeq, long closedSeq) {
    resumeSeq = Math.max(resumeSeq, untilSeq);
    built |= resumeSeq >= closedSeq;
  }

  /**
   * Indexes up to so many of the events that a rule needs before the start. Returns whether any
   * did.
   */
  boolean extendBack(int events) {
    if (earlier == null) {
      earlierFromSeq = firstNeededSeq();
      if (earlierFromSeq >= firstSeq) {
        return false;
      }
      earlier = new KeyIndex(tape, tableSpanMs());
      earlierResumeSeq = earlierFromSeq;
    }
    KeyIndex stretch = earlier;
    long untilSeq = Math.min(firstSeq, earlierResumeSeq + events);
    store.scan(
        lane.stream(),
        earlierResumeSeq,
        untilSeq,
        saved -> {
          if (lane.hasKey(saved.event())) {
            stretch.add(lane.keyOf(saved.event()), saved, 0);
          }
          return true;
        });
    earlierResumeSeq = untilSeq;
    if (untilSeq == firstSeq) {
      index.prepend(stretch);
      firstSeq = earlierFromSeq;
      earlier = null;
    }
    return true;
  }

  /** No less than the key's events weigh, to any rule, in any window that holds this instant. */
  double weightAround(String key, long timeMs) {
    return index.weightFrom(key, timeMs - lane.withinMs(), weighedFromSeq);
  }

  /** The numbers of all the key's events in a span of time, among others, the highest first. */
  LongList candidates(String key, long fromMs, long untilMs) {
    return index.candidates(key, fromMs, untilMs);
  }

  /** No event from this instant on has a lower number than the one returned. */
  long firstSeqFrom(long fromMs) {
    return index.firstSeqFrom(fromMs);
  }

  /**
   * Forgets the expired events, and moves to the tape what only late events and pulls will look at.
   */
  void sweep(long nowMs) {
    index.forgetBefore(store.firstSeq());
    index.shelveBefore(nowMs - lane.withinMs() - Time.EARLIEST_MS);
  }

  long heldBytes() {
    return index.heldBytes() + (earlier == null ? 0 : earlier.heldBytes());
  }

  private long firstNeededSeq() {
    return lane.members().stream().mapToLong(this::firstNeededSeq).min().orElseThrow();
  }

  private long firstNeededSeq(LaneRule rule) {
    return store.firstSavedAfter(rule.fromMs() - rule.withinMs() - 2 * Time.EARLIEST_MS);
  }

  private long tableSpanMs() {
    return Math.max(Time.EARLIEST_MS, lane.withinMs() / 4);
  }
}

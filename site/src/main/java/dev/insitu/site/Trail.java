package dev.insitu.site;

import dev.insitu.protocol.Level;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Terms;
import dev.insitu.protocol.Time;
import java.util.Arrays;

/**
 * One key in one lane at this site: its terms, and in time order its pushed events and its recent
 * ones. {@link LaneCache#recall} brings back the rest.
 */
final class Trail {
  private static final long PUSHED = 1L << 31;
  private static final long[] EMPTY = {};

  /** Covers the rounding of a running sum. */
  private static final double ROUNDING = 1e-9;

  final String key;
  private Terms terms = Terms.SILENT;

  /** The time of the oldest event that the filter has not seen yet. */
  long uncheckedFromMs = Time.FOREVER;

  /** The time of the newest event, even one that has expired. */
  long lastSeenMs;

  /** Two words an event: its time; then the low half of its number, a flag and its weight. */
  private long[] words = EMPTY;

  private int size;

  /**
   * Events are marked in order, so the search for one among equal times begins at the last found.
   */
  private int lastMarked;

  private long wholeFromMs = Time.FOREVER;
  private double unpushedWeight;

  // The ceiling that the terms give from their last change on, without any allowance. It is copied
  // here because reaching it through the terms would cost each event several cache misses.
  private long steadyFromMs = Time.DAWN;
  private int steadyLevel = Level.NONE;

  Trail(String key, long seenMs) {
    this.key = key;
    this.lastSeenMs = seenMs;
  }

  Terms terms() {
    return terms;
  }

  void setTerms(Terms later) {
    terms = later;
    Steps ceiling = later.ceiling(Steps.NONE);
    steadyFromMs = ceiling.start(ceiling.size() - 1);
    steadyLevel = ceiling.level(ceiling.size() - 1);
  }

  /**
   * Whether all that the trail holds fits its claim, and so each window that holds this instant.
   */
  boolean isSurelyUnderClaim(long timeMs, long withinMs) {
    return steadyLevel > Level.NONE
        && timeMs >= steadyFromMs
        && timeMs - withinMs >= wholeFromMs
        && unpushedWeight + ROUNDING <= Level.weight(steadyLevel);
  }

  int size() {
    return size;
  }

  /** None of the key's events from this instant on is missing. */
  long wholeFromMs() {
    return wholeFromMs;
  }

  long timeMs(int index) {
    return words[2 * index];
  }

  /** The event's number, given any later number that is less than 2³² away. */
  long seq(int index, long laterSeq) {
    return laterSeq - Integer.toUnsignedLong((int) laterSeq - (int) (words[2 * index + 1] >>> 32));
  }

  double weight(int index) {
    return Float.intBitsToFloat((int) (words[2 * index + 1] & (PUSHED - 1)));
  }

  boolean isPushed(int index) {
    return (words[2 * index + 1] & PUSHED) != 0;
  }

  /** Whether an event in this span was pushed. */
  boolean hasPushed(long fromMs, long untilMs) {
    for (int index = indexOf(fromMs); index < size && timeMs(index) < untilMs; index++) {
      if (isPushed(index)) {
        return true;
      }
    }
    return false;
  }

  /** The position of the first event at or after this instant. */
  int indexOf(long timeMs) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (timeMs(middle) < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  void add(long timeMs, long seq, double weight) {
    if (2 * size == words.length) {
      words = Arrays.copyOf(words, 2 * (size + 1 + size / 4));
    }
    int index = lastSeenMs <= timeMs ? size : indexOf(timeMs + 1);
    System.arraycopy(words, 2 * index, words, 2 * index + 2, 2 * (size - index));
    words[2 * index] = timeMs;
    words[2 * index + 1] = seq << 32 | Float.floatToRawIntBits(Math.nextUp((float) weight));
    size++;
    unpushedWeight += weight(index);
    lastSeenMs = Math.max(lastSeenMs, timeMs);
  }

  /** Returns whether the trail holds the event. */
  boolean markPushed(long timeMs, long seq) {
    int first = indexOf(timeMs);
    int count = indexOf(timeMs + 1) - first;
    for (int tried = 0; tried < count; tried++) {
      int index = first + (Math.max(0, lastMarked - first) + tried) % count;
      if ((int) (words[2 * index + 1] >>> 32) == (int) seq) {
        unpushedWeight -= isPushed(index) ? 0 : weight(index);
        words[2 * index + 1] |= PUSHED;
        lastMarked = index;
        return true;
      }
    }
    return false;
  }

  /** Takes all of the key's events from this instant up to where the trail was whole. */
  void extendBack(long fromMs, Trail earlier) {
    int first = indexOf(fromMs);
    int end = indexOf(wholeFromMs);
    for (int index = first; index < end; index++) {
      if (isPushed(index)) {
        earlier.markPushed(timeMs(index), words[2 * index + 1] >>> 32);
      }
    }
    long[] joined = Arrays.copyOf(words, 2 * (first + earlier.size + size - end));
    System.arraycopy(earlier.words, 0, joined, 2 * first, 2 * earlier.size);
    System.arraycopy(words, 2 * end, joined, 2 * (first + earlier.size), 2 * (size - end));
    words = joined;
    size = joined.length / 2;
    wholeFromMs = fromMs;
    lastSeenMs = Math.max(lastSeenMs, earlier.lastSeenMs);
    reweigh();
  }

  /** Forgets all before {@code floorMs}, and the unpushed events before {@code recentMs}. */
  void shed(long floorMs, long recentMs) {
    int recent = indexOf(recentMs);
    int kept = 0;
    for (int index = indexOf(floorMs); index < recent; index++) {
      if (isPushed(index)) {
        System.arraycopy(words, 2 * index, words, 2 * kept++, 2);
      }
    }
    System.arraycopy(words, 2 * recent, words, 2 * kept, 2 * (size - recent));
    size -= recent - kept;
    // A busy key keeps its array: each new one would be copied into the old generation to die.
    if (words.length > 4 * size) {
      words = size == 0 ? EMPTY : Arrays.copyOf(words, 2 * (size + size / 4));
    }
    wholeFromMs = Math.max(wholeFromMs, recentMs);
    terms = terms.forgetBefore(floorMs);
    reweigh();
  }

  private void reweigh() {
    unpushedWeight = 0;
    for (int index = 0; index < size; index++) {
      unpushedWeight += isPushed(index) ? 0 : weight(index);
    }
  }

  boolean isBlank() {
    return size == 0 && uncheckedFromMs == Time.FOREVER && terms.equals(Terms.SILENT);
  }
}

package dev.insitu.site;

import dev.insitu.protocol.Terms;
import dev.insitu.protocol.Time;
import java.util.Arrays;

/** One key in one lane at this site: its events in time order, and the terms that cover them. */
final class Trail {
  private static final long PUSHED = 1L << 31;
  private static final long[] EMPTY = {};

  final String key;
  Terms terms = Terms.SILENT;

  /** The time of the oldest event that the filter has not seen yet. */
  long uncheckedFromMs = Time.FOREVER;

  /** The time of the newest event, even one that has expired. */
  long lastSeenMs;

  /** Two words an event: its time; then the low half of its number, a flag and its weight. */
  private long[] words = EMPTY;

  private int size;

  Trail(String key, long seenMs) {
    this.key = key;
    this.lastSeenMs = seenMs;
  }

  int size() {
    return size;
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
    int index = size == 0 || timeMs(size - 1) <= timeMs ? size : indexOf(timeMs + 1);
    System.arraycopy(words, 2 * index, words, 2 * index + 2, 2 * (size - index));
    words[2 * index] = timeMs;
    words[2 * index + 1] = seq << 32 | Float.floatToRawIntBits(Math.nextUp((float) weight));
    size++;
    lastSeenMs = Math.max(lastSeenMs, timeMs);
    uncheckedFromMs = Math.min(uncheckedFromMs, timeMs);
  }

  void markPushed(long timeMs, long seq) {
    for (int index = indexOf(timeMs); index < size && timeMs(index) == timeMs; index++) {
      if ((int) (words[2 * index + 1] >>> 32) == (int) seq) {
        words[2 * index + 1] |= PUSHED;
      }
    }
  }

  void forgetBefore(long timeMs) {
    int expired = indexOf(timeMs);
    if (expired > 0) {
      size -= expired;
      words = Arrays.copyOfRange(words, 2 * expired, 2 * (expired + size));
    }
    terms = terms.forgetBefore(timeMs);
  }

  boolean isBlank() {
    return size == 0 && terms.equals(Terms.SILENT);
  }
}

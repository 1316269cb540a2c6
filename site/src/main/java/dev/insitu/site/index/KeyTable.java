package dev.insitu.site.index;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.site.store.PagedLog;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One stretch of a {@link KeyIndex}: a hash table whose buckets are chains of events.
 *
 * <p>It is one array of words. First comes a word for each event, with the place of the one before
 * it in its bucket and its key's fingerprint. Then come two for each bucket: the place of its last
 * event, and the weight of all of them as a float. Places count from 1, since 0 ends a chain.
 *
 * <p>The array is cut into pages, and each is made when it is first written to. The places are the
 * numbers of all the site's events, so a quiet stream's table has few pages.
 */
final class KeyTable {
  private static final int MOST_FINGERPRINT_BITS = 9;

  /**
   * A large table's places leave only so many. More tables would each cost every event a cache
   * miss.
   */
  private static final int FEWEST_FINGERPRINT_BITS = 6;

  /** Moving so many pages to the tape takes a few milliseconds. */
  private static final int PAGES_A_STEP = 256;

  private static final int EVENTS_PER_BUCKET = 8;

  private static final int PAGE_BITS = 12;
  private static final int WORDS_PER_PAGE = 1 << PAGE_BITS;
  static final int PAGE_BYTES = Integer.BYTES * WORDS_PER_PAGE;

  /** What each place takes once all pages are made. */
  static final int BYTES_PER_EVENT = Integer.BYTES + 2 * Integer.BYTES / EVENTS_PER_BUCKET;

  private static final long BLANK = -1;
  private static final int INFINITE = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);

  static final int MOST_EVENTS = (1 << Integer.SIZE - FEWEST_FINGERPRINT_BITS) - 1;

  final long firstSeq;
  private final long openedMs;
  private final long firstNewestMs;
  final int capacity;
  long lastSeq;

  /** Covers the earlier tables too, so that a search backward knows when to stop. */
  long newestMs;

  private final PagedLog tape;
  private final ArrayDeque<int[]> spare;
  private final int buckets;
  private final BucketPeaks peaks;
  private final int fingerprintBits;
  private final int fingerprintMask;

  /** A page is null while it is blank, and once it lies on the tape. */
  private final int[] @Nullable [] pages;

  /** Where the pages lie on the tape, once they do. */
  private long @Nullable [] positions;

  private long heldBytes;

  /** It takes its pages from the spare ones, and puts them there once they lie on the tape. */
  KeyTable(
      PagedLog tape,
      ArrayDeque<int[]> spare,
      long firstSeq,
      long openedMs,
      int capacity,
      long newestMs) {
    this.tape = tape;
    this.spare = spare;
    this.fingerprintBits = Math.min(MOST_FINGERPRINT_BITS, Integer.numberOfLeadingZeros(capacity));
    this.fingerprintMask = (1 << fingerprintBits) - 1;
    this.firstSeq = firstSeq;
    this.openedMs = openedMs;
    // An even number keeps the two words of each bucket on one page.
    this.capacity = capacity & -2;
    this.newestMs = newestMs;
    this.firstNewestMs = newestMs;
    this.buckets = capacity / EVENTS_PER_BUCKET;
    this.peaks = new BucketPeaks(buckets);
    this.pages = new int[(capacity + 2 * buckets) / WORDS_PER_PAGE + 1][];
  }

  long heldBytes() {
    return heldBytes;
  }

  boolean isShelved() {
    return positions != null && heldBytes == 0;
  }

  /**
   * How long it has been filling, or the span of its events' times if a backlog makes that more.
   */
  long ageMs(long savedAtMs) {
    return Math.max(savedAtMs - openedMs, newestMs - firstNewestMs);
  }

  void add(long hash, long seq, long timeMs, double weight) {
    lastSeq = seq;
    newestMs = Math.max(newestMs, timeMs);
    int bucket = bucketOf(hash);
    int[] page = pageFor(bucket);
    int at = bucket & (WORDS_PER_PAGE - 1);
    int event = (int) (seq - firstSeq);
    pageFor(event)[event & (WORDS_PER_PAGE - 1)] =
        page[at] << fingerprintBits | ((int) hash & fingerprintMask);
    page[at] = event + 1;
    // The next float up covers the rounding.
    int sum = Float.floatToRawIntBits((float) (Float.intBitsToFloat(page[at + 1]) + weight));
    page[at + 1] = Math.min(sum, INFINITE - 1) + 1;
    peaks.raise(numberOf(hash), Float.intBitsToFloat(page[at + 1]));
  }

  double weightOf(long hash) {
    return Float.intBitsToFloat(word(bucketOf(hash) + 1));
  }

  /**
   * Adds to the total of each row the weight of its key's bucket. Nearly every bucket is a cache
   * miss, and only in a short loop can the processor wait for many of them at once.
   */
  void addWeights(BlockKeys keys, long rows, double[] totals) {
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      totals[row] += weightOf(keys.hash(row));
    }
  }

  /** The same with the {@link BucketPeaks}. */
  void addPeaks(BlockKeys keys, long rows, double[] totals) {
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      totals[row] += peaks.bound(numberOf(keys.hash(row)));
    }
  }

  /** The place of the last event in a bucket, or 0 if that would have to be read from the tape. */
  int lastInMemory(long hash) {
    return positions == null ? word(bucketOf(hash)) : 0;
  }

  int placeBefore(int place) {
    return word(place - 1) >>> fingerprintBits;
  }

  /** Brings the buckets of these hashes into the cache. It writes over as many places. */
  void prefetchChains(long[] hashes, int[] places) {
    for (int i = 0; i < hashes.length; i++) {
      places[i] = lastInMemory(hashes[i]);
    }
    for (int step = 0, open = hashes.length; step < 2 * EVENTS_PER_BUCKET && open > 0; step++) {
      int left = 0;
      for (int i = 0; i < open; i++) {
        places[left] = places[i];
        left += Integer.signum(places[i]);
      }
      // This loop has no branch that waits for what it reads.
      for (int i = 0; i < left; i++) {
        places[i] = placeBefore(places[i]);
      }
      open = left;
    }
  }

  /** Adds the numbers from {@code fromSeq} on, the highest first, until the list has so many. */
  void collect(long hash, long fromSeq, int most, LongList found) {
    for (int place = word(bucketOf(hash));
        place != 0 && firstSeq + place > fromSeq && found.size() < most; ) {
      int link = word(place - 1);
      if (((link ^ (int) hash) & fingerprintMask) == 0) {
        found.add(firstSeq + place - 1);
      }
      place = link >>> fingerprintBits;
    }
  }

  /**
   * The same for the numbers before {@code untilSeq}. It may pass over a long chain to reach them,
   * so it fetches each page only once.
   */
  void collectBefore(long hash, long fromSeq, long untilSeq, int most, LongList found) {
    int[] page = null;
    int number = -1;
    for (int place = word(bucketOf(hash));
        place != 0 && firstSeq + place > fromSeq && found.size() < most; ) {
      if (page == null || number != (place - 1) / WORDS_PER_PAGE) {
        number = (place - 1) / WORDS_PER_PAGE;
        page = writtenPage(number);
      }
      int link = page[(place - 1) % WORDS_PER_PAGE];
      if (((link ^ (int) hash) & fingerprintMask) == 0 && firstSeq + place <= untilSeq) {
        found.add(firstSeq + place - 1);
      }
      place = link >>> fingerprintBits;
    }
  }

  private int[] writtenPage(int number) {
    int[] page = pages[number];
    if (page == null) {
      page = new int[wordsOn(number)];
      wordsOf(tape.read(Objects.requireNonNull(positions)[number], Integer.BYTES * page.length))
          .get(page);
    }
    return page;
  }

  private static IntBuffer wordsOf(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).asIntBuffer();
  }

  private int wordsOn(int number) {
    return Math.min(WORDS_PER_PAGE, capacity + 2 * buckets - number * WORDS_PER_PAGE);
  }

  /** Moves some more of its pages to the tape. Nothing can be added afterward. */
  void shelveSome() {
    if (positions == null) {
      positions = new long[pages.length];
      Arrays.fill(positions, BLANK);
    }
    byte[] bytes = new byte[Integer.BYTES * wordsOn(0)];
    for (int number = 0, left = PAGES_A_STEP; number < pages.length && left > 0; number++) {
      int[] page = pages[number];
      if (page != null) {
        wordsOf(bytes).put(page);
        positions[number] = tape.append(bytes, 0, Integer.BYTES * page.length);
        pages[number] = null;
        heldBytes -= (long) Integer.BYTES * page.length;
        left--;
        if (page.length == WORDS_PER_PAGE) {
          spare.push(page);
        }
      }
    }
  }

  /** The index of the bucket's first word. */
  private int bucketOf(long hash) {
    return capacity + 2 * numberOf(hash);
  }

  private int numberOf(long hash) {
    return (int) ((hash >>> 32) * buckets >>> 32);
  }

  private int word(int index) {
    int[] page = pages[index >> PAGE_BITS];
    return page != null ? page[index & (WORDS_PER_PAGE - 1)] : absentWord(index);
  }

  private int absentWord(int index) {
    long position = positions == null ? BLANK : positions[index >> PAGE_BITS];
    long offset = (long) Integer.BYTES * (index % WORDS_PER_PAGE);
    return position == BLANK ? 0 : wordsOf(tape.read(position + offset, Integer.BYTES)).get();
  }

  private int[] pageFor(int index) {
    int[] page = pages[index >> PAGE_BITS];
    return page != null ? page : makePage(index >> PAGE_BITS);
  }

  private int[] makePage(int number) {
    int[] page =
        spare.isEmpty() || wordsOn(number) < WORDS_PER_PAGE
            ? new int[wordsOn(number)]
            : spare.pop();
    Arrays.fill(page, 0);
    pages[number] = page;
    heldBytes += (long) Integer.BYTES * page.length;
    return page;
  }
}

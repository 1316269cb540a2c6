package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.Numeral;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.Command;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers at which site each number was lately sent, and with which values. The keys that are
 * near a hit come again and again, from one site or its neighbours. Such a key is coded as that
 * site, and a place in its ring of keys.
 */
final class KeyTrails {
  /** In all rings. A storm at the full size needs about so many, which take 96 MB. */
  private static final int MOST_KEYS = 1 << 22;

  /** With its index, the sender spends at most a sixtieth of its heap. */
  private static final long AFFORDABLE_KEYS =
      Math.min(MOST_KEYS, Runtime.getRuntime().maxMemory() / 60 / 32);

  /** A ring grows if it has filled in less time. */
  private static final long REMEMBERED_MS = 300_000;

  // An item of the index has a few bits of the hash, the number of a ring, and a place.
  private static final int PLACE_BITS = 16;
  private static final int RING_BITS = 11;
  private static final int TAG_SHIFT = PLACE_BITS + RING_BITS;
  private static final int WAYS = 4;

  private static final int WORDS = 3;
  private static final int MOST_SOURCES = 16;
  static final int MOST_NAME_CHARS = 64;

  // In place of a rank among a ring's sources.
  private static final int UNKNOWN_KEY = -1;
  private static final int NEW_SOURCE = -2;

  private enum Field {
    NEXT_SITE,
    NEW_SOURCE,
    SOURCE,
    OWN_AGE,
    OTHER_AGE
  }

  /** What is remembered of a key. See {@link RowModel}. */
  static final class Trail {
    long key;
    long numbers;
    long numeral;
  }

  private static final class Ring {
    final String site;
    final int number;

    /** The rings that its keys have come from, the likeliest first. */
    final List<Ring> sources = new ArrayList<>();

    long[] words = new long[16 * WORDS];
    long count;
    long lapBegunMs;

    Ring(String site, int number) {
      this.site = site;
      this.number = number;
    }

    int capacity() {
      return words.length / WORDS;
    }

    int offsetOf(long place) {
      return WORDS * (int) (place & (capacity() - 1));
    }
  }

  private static final Comparator<Ring> ORDER =
      Comparator.comparing(ring -> ring.site, Command.Block.SITE_ORDER);

  private final NumberModel numbers;
  private final FlagModel grows;
  private final TextModel names;
  private final List<Ring> byNumber = new ArrayList<>();
  private final List<Ring> inOrder = new ArrayList<>();

  /** Only the sender has it. Whatever it says is checked in the ring. */
  private int[] index = new int[WAYS];

  private long capacity;
  private Ring ring = new Ring("", -1);
  private int position;

  // Where the last key was found, if it was.
  private @Nullable Ring source;
  private long age;
  private int way;

  KeyTrails(Coder coder) {
    this.numbers = new NumberModel(coder, 2 * Field.values().length);
    this.grows = new FlagModel(coder, 1);
    this.names = new TextModel(coder, 1);
  }

  /** Codes the site of the keys that follow. It must differ from the last. */
  String codeSite(String given) {
    int found = Collections.binarySearch(inOrder, new Ring(given, -1), ORDER);
    long step =
        number(
            Field.NEXT_SITE,
            false,
            found < 0 ? 0 : Math.floorMod(found - position, inOrder.size()));
    if (step != 0) {
      position = positionAt(step);
      ring = inOrder.get(position);
      return ring.site;
    }
    String name = names.code(0, given);
    boolean isKept = byNumber.size() < 1 << RING_BITS && name.length() <= MOST_NAME_CHARS;
    ring = new Ring(name, isKept ? byNumber.size() : -1);
    found = Collections.binarySearch(inOrder, ring, ORDER);
    if (found >= 0) {
      position = found;
      ring = inOrder.get(found);
    } else if (isKept) {
      position = -found - 1;
      inOrder.add(position, ring);
      byNumber.add(ring);
      capacity += ring.capacity();
    }
    return name;
  }

  /**
   * Returns the trail of a {@link Numeral#codeOf number}, or null if the number must be spelled.
   */
  @Nullable Trail codeKey(boolean isOld, long given) {
    find(given);
    int known = ring.sources.indexOf(source);
    long rank =
        number(Field.SOURCE, isOld, source == null ? UNKNOWN_KEY : known < 0 ? NEW_SOURCE : known);
    require(rank >= NEW_SOURCE && rank < ring.sources.size(), "a key is from no site");
    if (rank == UNKNOWN_KEY) {
      return null;
    }
    Ring from = rank >= 0 ? ring.sources.get((int) rank) : newSource();
    if (rank > 0) {
      Collections.swap(ring.sources, (int) rank, (int) rank - 1);
    }
    source = from;
    age = number(from == ring ? Field.OWN_AGE : Field.OTHER_AGE, isOld, age);
    int offset = from.offsetOf(from.count - 1 - age);
    Trail trail = new Trail();
    trail.key = from.words[offset];
    trail.numbers = from.words[offset + 1];
    trail.numeral = from.words[offset + 2];
    require(trail.key != Numeral.NO_CODE, "a key was never sent");
    return trail;
  }

  private Ring newSource() {
    int given = source == null ? 0 : Collections.binarySearch(inOrder, source, ORDER) - position;
    Ring from = inOrder.get(positionAt(number(Field.NEW_SOURCE, false, given)));
    if (ring.sources.size() == MOST_SOURCES) {
      ring.sources.remove(MOST_SOURCES - 1);
    }
    ring.sources.add(from);
    return from;
  }

  /** Takes the last key's trail, after each of its events. */
  void remember(Trail trail, long nowMs, boolean isSender) {
    if (source != ring || 2 * age >= ring.capacity() || age < 0) {
      if (ring.offsetOf(ring.count) == 0) {
        beginLap(nowMs);
      }
      if (isSender && ring.number >= 0) {
        addToIndex(trail.key);
      }
      ring.count++;
      source = ring;
      age = 0;
    }
    int offset = ring.offsetOf(ring.count - 1 - age);
    ring.words[offset] = trail.key;
    ring.words[offset + 1] = trail.numbers;
    ring.words[offset + 2] = trail.numeral;
  }

  /**
   * A ring or the index grows by a copy of itself, so that all is still found where it is looked
   * for.
   */
  private void beginLap(long nowMs) {
    boolean isWanted =
        ring.number >= 0
            && ring.capacity() < 1 << PLACE_BITS
            && nowMs - ring.lapBegunMs < REMEMBERED_MS
            && capacity + ring.capacity() <= AFFORDABLE_KEYS;
    if (ring.count > 0 && grows.code(0, isWanted)) {
      capacity += ring.capacity();
      require(capacity <= MOST_KEYS, "too many keys are to be remembered");
      int length = ring.words.length;
      ring.words = Arrays.copyOf(ring.words, 2 * length);
      System.arraycopy(ring.words, 0, ring.words, length, length);
    }
    ring.lapBegunMs = nowMs;
  }

  private void addToIndex(long key) {
    if (index.length < capacity) {
      index = Arrays.copyOf(index, 2 * index.length);
      System.arraycopy(index, 0, index, index.length / 2, index.length / 2);
    }
    long hash = HashCommon.murmurHash3(key);
    int bucket = bucketOf(hash);
    System.arraycopy(index, bucket, index, bucket + 1, way);
    index[bucket] = tagOf(hash) << TAG_SHIFT | ring.number << PLACE_BITS | (char) ring.count;
  }

  private void find(long key) {
    source = null;
    way = WAYS - 1;
    long hash = HashCommon.murmurHash3(key);
    for (int i = 0; i < WAYS && source == null && key != Numeral.NO_CODE && capacity > 0; i++) {
      int item = index[bucketOf(hash) + i];
      Ring from = byNumber.get((item >>> PLACE_BITS) % (1 << RING_BITS));
      if (item >>> TAG_SHIFT == tagOf(hash) && from.words[from.offsetOf(item)] == key) {
        source = from;
        age = (from.count - 1 - item) & (from.capacity() - 1);
        way = i;
      }
    }
  }

  private int bucketOf(long hash) {
    return (int) hash & (index.length - WAYS);
  }

  private static int tagOf(long hash) {
    return (int) (hash >>> (Integer.SIZE + TAG_SHIFT));
  }

  private int positionAt(long step) {
    require(!inOrder.isEmpty(), "no site is known");
    return Math.floorMod(position + step, inOrder.size());
  }

  private long number(Field field, boolean isOld, long given) {
    return numbers.code(2 * field.ordinal() + (isOld ? 1 : 0), given);
  }
}

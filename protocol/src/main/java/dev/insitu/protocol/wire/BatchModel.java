package dev.insitu.protocol.wire;

import static dev.insitu.protocol.wire.WireException.require;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Codes a batch of statements or requests, sorted by lane and key. This class codes each one's
 * lane, kind and key, and a subclass codes its other fields.
 */
abstract class BatchModel<T> {
  /** Lanes whose ids differ by a multiple of this share their odds. */
  static final int LANE_CONTEXTS = 4;

  /** Sorts numbers of one shape by value, and what has no key first. */
  private static final Comparator<@Nullable String> KEY_ORDER =
      Comparator.nullsFirst(
          (a, b) -> a.length() != b.length() ? a.length() - b.length() : a.compareTo(b));

  private static final int SIZE_CONTEXTS = 4;

  private final Coder coder;
  private final RecordMeter meter;
  private final List<T> blanks;
  private final NumberModel sizes;
  private final FlagModel sameKey;
  private final NumberModel lanes;
  private final VariantModel<T> kinds;
  private final TextModel keys;

  // Of the batch being coded.
  private @Nullable T previous;
  private int keyless;
  private double keylessBits;

  BatchModel(Coder coder, RecordMeter meter, List<T> blanks) {
    this.coder = coder;
    this.meter = meter;
    this.blanks = blanks;
    this.sizes = new NumberModel(coder, 2);
    this.sameKey = new FlagModel(coder, blanks.size() * SIZE_CONTEXTS);
    this.lanes = new NumberModel(coder, 2);
    this.kinds = new VariantModel<>(coder, blanks, 2 + blanks.size());
    this.keys = new TextModel(coder, blanks.size() * LANE_CONTEXTS);
  }

  static int contextOf(int lane) {
    return lane & LANE_CONTEXTS - 1;
  }

  abstract int laneOf(T item);

  abstract @Nullable String keyOf(T item);

  /**
   * @param key empty for a kind that has none
   * @param before the item before this one, if it has the same lane and key
   */
  abstract T codeFields(int lane, String key, @Nullable T before, T given);

  final List<T> codeBatch(boolean urgent, List<T> given) {
    double startBits = coder.positionBits();
    int urgency = urgent ? 1 : 0;
    long size = sizes.code(urgency, given.size());
    require(size <= LinkDecoder.MAX_BATCH, "too many statements or requests in one message");
    List<T> sorted = new ArrayList<>(given);
    sorted.sort(this::compare);
    keyless = 0;
    keylessBits = 0;
    List<T> coded =
        coder.items(size, sorted, blanks.get(0), item -> item(urgency, (int) size, item));
    previous = null;
    // The size and the lanes are charged to the records, but for a batch that has none.
    meter.add(coded.size() - keyless, coder.positionBits() - startBits - keylessBits);
    return coded;
  }

  private T item(int urgency, int size, T given) {
    T before = previous;
    String keyBefore = before == null ? null : keyOf(before);
    if (before != null && keyBefore != null) {
      int kindBefore = kinds.kindOf(before);
      int sizeContext = Math.min(NumberModel.width(size) / 3, SIZE_CONTEXTS - 1);
      if (sameKey.code(kindBefore * SIZE_CONTEXTS + sizeContext, compare(before, given) == 0)) {
        previous = codeFields(laneOf(before), keyBefore, before, kinds.code(2 + kindBefore, given));
        return previous;
      }
    }
    int lane =
        (int)
            (before == null
                ? lanes.code(0, laneOf(given))
                : lanes.near(1, laneOf(before), laneOf(given)));
    if (before == null || lane != laneOf(before)) {
      keys.beginRun();
    }
    previous = firstOfKey(lane, size, kinds.code(urgency, given));
    return previous;
  }

  private T firstOfKey(int lane, int size, T given) {
    String key = keyOf(given);
    if (key != null) {
      int context = kinds.kindOf(given) * LANE_CONTEXTS + contextOf(lane);
      return codeFields(lane, keys.codeInRun(context, size, key), null, given);
    }
    double startBits = coder.positionBits();
    T coded = codeFields(lane, "", null, given);
    keyless++;
    keylessBits += coder.positionBits() - startBits;
    return coded;
  }

  private int compare(T a, T b) {
    int byLane = Integer.compare(laneOf(a), laneOf(b));
    return byLane != 0 ? byLane : KEY_ORDER.compare(keyOf(a), keyOf(b));
  }
}

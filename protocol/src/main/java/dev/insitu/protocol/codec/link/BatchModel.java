package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.codec.coding.VariantModel;
import dev.insitu.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Codes a batch of statements or requests, sorted by lane and key. This class codes each one's
 * lane, kind and key, and a subclass codes its other fields.
 */
abstract class BatchModel<T> {
  /** Lanes whose ids differ by a multiple of this share their odds. */
  static final int LANE_CONTEXTS = 4;

  private static final int SIZE_CONTEXTS = 4;

  // The contexts of an item's kind: two for a key's first, two if a request gave the key, and one
  // for
  // each kind that it may follow.
  private static final int ANSWERING = 2;
  private static final int FOLLOWING = 4;

  private final Coder coder;
  private final RecordMeter meter;
  private final BatchEntry<T> blank;
  private final int keyedKinds;
  private final NumberModel sizes;
  private final FlagModel sameKey;
  private final NumberModel lanes;
  private final VariantModel<T> kinds;
  private final TextModel keys;

  // Of the batch being coded.
  private @Nullable T previous;
  private int lane;
  private @Nullable String key;
  private @Nullable String keyInRun;
  private int keyless;
  private double keylessBits;

  /** Takes a blank of each kind that has a key, and of each that has none. */
  BatchModel(Coder coder, RecordMeter meter, List<T> keyed, List<T> unkeyed) {
    List<T> blanks = Stream.concat(keyed.stream(), unkeyed.stream()).toList();
    this.coder = coder;
    this.meter = meter;
    this.blank = BatchEntry.of(0, null, blanks.get(0));
    this.keyedKinds = keyed.size();
    this.sizes = new NumberModel(coder, 2);
    this.sameKey = new FlagModel(coder, blanks.size() * SIZE_CONTEXTS);
    this.lanes = new NumberModel(coder, 2);
    this.kinds = new VariantModel<>(coder, blanks, FOLLOWING + blanks.size());
    this.keys = new TextModel(coder, blanks.size() * LANE_CONTEXTS);
  }

  static int contextOf(int lane) {
    return lane & LANE_CONTEXTS - 1;
  }

  abstract int laneOf(T item);

  abstract @Nullable String keyOf(T item);

  /**
   * Codes all but the lane, the kind and the key.
   *
   * @param key empty for a kind that has none
   * @param before the item before this one, if it has the same lane and key
   */
  abstract T codeFields(int lane, String key, @Nullable T before, T given);

  /** Is told of each batch that is not empty, before its first item. */
  void begin(boolean urgent, boolean encoding) {}

  /** And after its last, of the items in the order in which they were coded. */
  abstract void end(List<T> coded);

  /** May code the lane and the key of the next item by a request that has the same. */
  Request.@Nullable OfKey codeByRequest(int givenLane, @Nullable String givenKey) {
    return null;
  }

  /** May code a key in a shorter way. The arguments are those of {@link PushedKeys#code}. */
  @Nullable String codeKnownKey(int context, @Nullable String before, int runLength, String given) {
    return null;
  }

  final List<T> codeBatch(boolean urgent, List<T> given) {
    return codeSorted(urgent, sorted(given));
  }

  /** The items of one key keep their order. */
  final List<BatchEntry<T>> sorted(List<T> items) {
    List<BatchEntry<T>> entries = new ArrayList<>(items.size());
    for (T item : items) {
      entries.add(entryOf(item));
    }
    entries.sort(null);
    return entries;
  }

  final List<T> codeSorted(boolean urgent, List<BatchEntry<T>> given) {
    double startBits = coder.positionBits();
    int urgency = urgent ? 1 : 0;
    long size = sizes.code(urgency, given.size());
    require(size <= LinkDecoder.MAX_BATCH, "too many statements or requests in one message");
    if (size == 0) {
      return List.of();
    }
    keyless = 0;
    keylessBits = 0;
    begin(urgent, !given.isEmpty());
    List<T> coded =
        coder.items(size, given, blank, entry -> meteredItem(urgency, (int) size, entry));
    previous = null;
    end(coded);
    // The size and the lanes are charged to the records, but for a batch that has none.
    meter.add(coded.size() - keyless, coder.positionBits() - startBits - keylessBits);
    return coded;
  }

  private T meteredItem(int urgency, int size, BatchEntry<T> given) {
    double startBits = coder.positionBits();
    T coded = item(urgency, size, given);
    if (key != null) {
      meter.itemize(given.item(), lane, coder.positionBits() - startBits);
    }
    return coded;
  }

  private T item(int urgency, int size, BatchEntry<T> given) {
    if (previous != null && key != null) {
      int kindBefore = kinds.kindOf(previous);
      int sizeContext = Math.min(NumberModel.width(size) / 3, SIZE_CONTEXTS - 1);
      boolean same = lane == given.lane() && key.equals(given.key());
      if (sameKey.code(kindBefore * SIZE_CONTEXTS + sizeContext, same)) {
        previous =
            codeFields(lane, key, previous, kinds.code(FOLLOWING + kindBefore, given.item()));
        coder.share(key);
        return previous;
      }
    }
    Request.OfKey request = codeByRequest(given.lane(), given.key());
    if (request != null) {
      lane = request.lane();
      key = request.key();
      beginRun();
      T item = kinds.code(ANSWERING + urgency, given.item());
      require(kinds.kindOf(item) < keyedKinds, "an answer has no key");
      previous = codeFields(lane, key, null, item);
      return previous;
    }
    int laneBefore = lane;
    lane =
        (int) (previous == null ? lanes.code(0, given.lane()) : lanes.near(1, lane, given.lane()));
    if (previous == null || lane != laneBefore) {
      beginRun();
    }
    previous = firstOfKey(size, kinds.code(urgency, given.item()), given.key());
    return previous;
  }

  private void beginRun() {
    keys.beginRun();
    keyInRun = null;
  }

  private T firstOfKey(int size, T given, @Nullable String givenKey) {
    int kind = kinds.kindOf(given);
    if (kind < keyedKinds) {
      int context = kind * LANE_CONTEXTS + contextOf(lane);
      String text = Objects.requireNonNullElse(givenKey, "");
      key = codeKnownKey(context, keyInRun, size, text);
      if (key == null) {
        key = keys.codeInRun(context, size, text);
      } else {
        keys.passOver(key);
      }
      keyInRun = key;
      return codeFields(lane, key, null, given);
    }
    key = null;
    double startBits = coder.positionBits();
    T coded = codeFields(lane, "", null, given);
    keyless++;
    keylessBits += coder.positionBits() - startBits;
    return coded;
  }

  final BatchEntry<T> entryOf(T item) {
    return BatchEntry.of(laneOf(item), keyOf(item), item);
  }
}

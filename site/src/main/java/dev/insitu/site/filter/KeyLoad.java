package dev.insitu.site.filter;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.rules.Value;
import dev.insitu.site.lane.RuleState;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For one key, and each filter of each rule, an upper bound on the weight of the unsent events in
 * any window that ends from some instant on. New events are added, and old ones are taken off only
 * by an {@link Ebb}. When a bound passes its ceiling, the key's events are read and it is worked
 * out again. So a key costs four bytes for each filter, however many events it has, and a claim of
 * twice its weight has it read about once in a window.
 *
 * <p>This is a cache, which each member of a site keeps for itself.
 */
public final class KeyLoad {
  private static final int MOST_EBBS = 4;
  private static final Ebb[] NO_EBBS = {};

  private float[] bounds = {};

  /** Of the slots that were measured last, the latest first. */
  private Ebb[] ebbs = NO_EBBS;

  /**
   * For distinct counts, by subject: the values that keep coming, each with an instant from which
   * its unsent events count in full. Another event with such a value adds nothing to a bound that
   * holds all events since then.
   */
  private @Nullable Int2ObjectMap<Object2LongMap<Object>> recurring;

  /**
   * The slots whose bounds hold all events since a window before {@link #fromMs}, not just the
   * heaviest window.
   */
  private @Nullable BitSet unions;

  /** When all bounds were last worked out together. */
  public long summedMs = Time.MIN_TIME;

  private long fromMs;
  private int recurringBytes;

  /** How many events the last reading took, and how many have been added since. */
  private int read;

  private int added;

  public KeyLoad(long fromMs) {
    this.fromMs = fromMs;
  }

  /** It leaves out the recurring values, without which the bounds only rise sooner. */
  public void write(ByteWriter out) {
    out.writeSignedLong(fromMs);
    out.writeSignedLong(summedMs);
    out.writeVarLong(read);
    out.writeVarLong(added);
    out.writeVarLong(bounds.length);
    for (float bound : bounds) {
      out.writeDouble(bound);
    }
  }

  public static KeyLoad read(ByteReader in) {
    KeyLoad load = new KeyLoad(in.readSignedLong());
    load.summedMs = in.readSignedLong();
    load.read = in.readVarInt();
    load.added = in.readVarInt();
    load.bounds = new float[in.readCount()];
    for (int slot = 0; slot < load.bounds.length; slot++) {
      load.bounds[slot] = (float) in.readDouble();
    }
    return load;
  }

  /** The first window end that the bounds hold for. */
  public long fromMs() {
    return fromMs;
  }

  /** Whether so few events are new that reading all of them again would be out of proportion. */
  public boolean wasJustRead() {
    return read > 1024 && added < read / 16;
  }

  /** Whether they are so few that even pushing each of them costs less. */
  boolean isCheaperToPush() {
    return read > 1024 && added < read / 256;
  }

  /** Whether the key is being read several times as often as its window turns over. */
  public boolean isReadOften() {
    return read >= 32 && added < read / 4;
  }

  /** Gives up the windows that end before this instant, so that bounds can be lower. */
  public void advanceTo(long laterMs) {
    fromMs = Math.max(fromMs, laterMs);
  }

  public void markRead(int events) {
    read = events;
    added = 0;
  }

  void set(RuleState rule, int filter, double weight, boolean union) {
    int slot = rule.firstSlot + filter;
    makeRoom(rule.endSlot());
    bounds[slot] = Math.nextUp((float) weight);
    dropEbb(slot);
    if (union || unions != null) {
      unions = unions == null ? new BitSet() : unions;
      unions.set(slot, union);
    }
  }

  /** Its slot must just have been set. */
  void addEbb(Ebb ebb) {
    ebbs = Stream.concat(Stream.of(ebb), Arrays.stream(ebbs)).limit(MOST_EBBS).toArray(Ebb[]::new);
  }

  private void dropEbb(int slot) {
    for (Ebb ebb : ebbs) {
      if (ebb.slot == slot) {
        ebbs = Arrays.stream(ebbs).filter(other -> other.slot != slot).toArray(Ebb[]::new);
      }
    }
  }

  /**
   * Takes the sums of all weights since a window before the start, by slot, where they are lower.
   */
  public void lower(RuleState rule, double[] sums) {
    makeRoom(sums.length);
    for (int slot = rule.firstSlot; slot < rule.endSlot(); slot++) {
      float sum = Math.nextUp((float) sums[slot]);
      if (sum < bounds[slot]) {
        bounds[slot] = sum;
        dropEbb(slot);
      }
    }
  }

  /** An event has come whose weight under this rule is not known. */
  public void forget(RuleState rule) {
    makeRoom(rule.endSlot());
    Arrays.fill(bounds, rule.firstSlot, rule.endSlot(), Float.POSITIVE_INFINITY);
  }

  private void makeRoom(int slots) {
    int length = bounds.length;
    if (slots > length) {
      bounds = Arrays.copyOf(bounds, slots);
      Arrays.fill(bounds, length, slots, Float.POSITIVE_INFINITY);
    }
  }

  /** Adds values, and forgets those that were last counted before an instant. */
  void addRecurring(int subject, Object2LongMap<Object> values, long oldestMs) {
    recurring = recurring == null ? new Int2ObjectArrayMap<>(1) : recurring;
    Object2LongMap<Object> known = recurring.computeIfAbsent(subject, unused -> values);
    values.object2LongEntrySet().forEach(value -> known.put(value.getKey(), value.getLongValue()));
    known.values().removeIf((long sinceMs) -> sinceMs < oldestMs);
    recurringBytes =
        recurring.values().stream()
            .flatMap(ofSubject -> ofSubject.keySet().stream())
            .mapToInt(value -> 100 + (value instanceof Value.Text text ? text.text().length() : 0))
            .sum();
  }

  /** Must be called when an event is pushed. */
  public void forgetRecurring() {
    recurring = null;
    recurringBytes = 0;
  }

  /** Adds a row that has been weighed under each filter of a rule that it is relevant to. */
  public void add(RuleState state, int row, EventWeigher weigher) {
    for (int slot = state.firstSlot; slot < Math.min(bounds.length, state.endSlot()); slot++) {
      if (unions == null || !unions.get(slot) || !isCounted(state, slot, row, weigher)) {
        bounds[slot] = Math.nextUp((float) (bounds[slot] + weigher.weight(slot, row)));
      } else {
        // It stands for an older event, which must therefore stay in the bound.
        dropEbb(slot);
      }
    }
  }

  private boolean isCounted(RuleState state, int slot, int row, EventWeigher weigher) {
    Object2LongMap<Object> values = recurring == null ? null : recurring.get(weigher.nameOf(slot));
    LaneRule rule = state.rule;
    long sinceMs =
        values == null || values.isEmpty()
            ? Time.MIN_TIME
            : values.getOrDefault(
                rule.filters().get(slot - state.firstSlot).group(weigher.event(row)),
                Time.MIN_TIME);
    return sinceMs > Math.max(fromMs, rule.fromMs()) - rule.withinMs()
        && rule.untilMs() == Time.MAX_TIME;
  }

  public void countEvent() {
    added++;
  }

  /** No less than any window weighs that holds this instant; infinite if that is not known. */
  public double bound(RuleState state, long timeMs) {
    if (timeMs < fromMs || state.endSlot() > bounds.length) {
      return Double.POSITIVE_INFINITY;
    }
    double bound = 0;
    for (int filter = 0; filter < state.mostWeight.length; filter++) {
      double own = bounds[state.firstSlot + filter];
      for (Ebb ebb : ebbs) {
        own -= ebb.slot == state.firstSlot + filter ? ebb.goneBy(timeMs) : 0;
      }
      // Math.min and Math.max are several times slower on doubles, as they mind NaN and -0.0.
      own = own < state.mostWeight[filter] ? own : state.mostWeight[filter];
      bound = own > bound ? own : bound;
    }
    return bound;
  }

  public int heldBytes() {
    int bytes = 56 + Float.BYTES * bounds.length + recurringBytes;
    for (Ebb ebb : ebbs) {
      bytes += ebb.heldBytes();
    }
    return bytes;
  }
}

package dev.insitu.lab.traffic;

import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/**
 * What becomes of a call's record on its way to the site. It follows from the call alone.
 *
 * @param longestLagMs 0 if records come at once. Otherwise most are 5 to 20 s old, and one in a
 *     hundred is up to this old.
 * @param repeats whether each record has an id in a last column, and one in a hundred comes twice
 */
public record Mediation(long longestLagMs, boolean repeats) {
  public static final Mediation NONE = new Mediation(0, false);
  public static final String ID_COLUMN = "record";
  public static final int ONE_IN = 100;

  private static final long LEAST_LAG_MS = 5_000;
  private static final long USUAL_LAG_MS = 20_000;

  public Mediation {
    if (longestLagMs != 0 && longestLagMs <= USUAL_LAG_MS) {
      throw new IllegalArgumentException("the latest records are over 20 s late");
    }
  }

  /** The record of a generated call, which comes at the call's time plus the offset. */
  public Event recordOf(Event call, long offsetMs) {
    if (longestLagMs == 0 && !repeats) {
      return new Event(call.time() + offsetMs, call.site(), call.values());
    }
    long id = call.time();
    for (Value value : call.values()) {
      id = HashCommon.murmurHash3(id + bitsOf(value)) >>> 1;
    }
    List<Value> values = new ArrayList<>(call.values());
    if (repeats) {
      values.add(new Value.Int(id));
    }
    return new Event(call.time() + offsetMs - lagMs(id), call.site(), values);
  }

  private long lagMs(long id) {
    long mostMs = id % ONE_IN == 0 ? longestLagMs : USUAL_LAG_MS;
    return longestLagMs == 0 ? 0 : LEAST_LAG_MS + id / ONE_IN % (mostMs - LEAST_LAG_MS);
  }

  private static long bitsOf(Value value) {
    if (value instanceof Value.Chance score) {
      return Double.doubleToLongBits(score.probability());
    }
    return value instanceof Value.Text text ? text.text().hashCode() : ((Value.Int) value).number();
  }
}

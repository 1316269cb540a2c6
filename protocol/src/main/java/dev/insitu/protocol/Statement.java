package dev.insitu.protocol;

import dev.insitu.rules.Value;
import java.util.List;

/**
 * What a site tells the coordinators. Only the order of statements on the same key matters, and not
 * even that among the pushes which come before all others.
 */
public sealed interface Statement {
  /** The {@link LaneSpec#id} of the lane that it is about. */
  int lane();

  sealed interface OfKey extends Statement {
    String key();

    /** The first window end that this could turn into a hit, or {@link Time#FOREVER}. */
    default long raisesFromMs() {
      if (this instanceof Push push) {
        return push.timeMs();
      } else if (this instanceof Claim claim) {
        return claim.fromMs();
      } else if (this instanceof Lift lift) {
        return lift.fromMs();
      }
      return this instanceof Restate ? Time.DAWN : Time.FOREVER;
    }
  }

  /**
   * An event. It is sent once, with only the columns that the lane's rules read, unless it is an
   * exhibit: then it has its number and every column but the key, for people to read in an alert.
   *
   * @param savedBeat the first beat that closes its {@code saved_at}
   * @param seq its number at the site, or {@link #NO_SEQ} if it is no exhibit
   */
  record Push(int lane, String key, long timeMs, long savedBeat, long seq, List<Value> values)
      implements OfKey {
    public static final long NO_SEQ = -1;
  }

  /** The site takes this level from now on. It needs no reply. */
  record Claim(int lane, String key, long fromMs, int level) implements OfKey {}

  /** The site has cut its claim to this level, and will not pass it before {@code untilMs}. */
  record Limit(int lane, String key, long fromMs, long untilMs, int level) implements OfKey {}

  /** The claim ends at {@code fromMs}, and before that {@code level} was enough. */
  record Release(int lane, String key, long fromMs, int level) implements OfKey {}

  /** In this span the site is free of all limits. */
  record Lift(int lane, String key, long fromMs, long untilMs) implements OfKey {}

  /** The whole terms, for a reader who missed how they came about. */
  record Restate(int lane, String key, Terms terms) implements OfKey {}

  /**
   * The statements that follow replace the key's terms, and its pushed events from {@code fromMs}
   * on.
   *
   * @param changedFromMs the first window end that the reader may have missed news of
   */
  record Resend(int lane, String key, long fromMs, long changedFromMs) implements OfKey {}

  /** The level that the site has for every key unasked. The first one opens the lane. */
  record Allowance(int lane, Steps level) implements Statement {}

  /** As levels, the weight that a hundred events lately had under each filter of each rule. */
  record Survey(int lane, List<Integer> levels) implements Statement {
    public static final int EVENTS = 100;
  }
}

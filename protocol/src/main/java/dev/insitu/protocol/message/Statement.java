package dev.insitu.protocol.message;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.ColumnRange;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a site tells the coordinators. Only the order of statements on the same key matters, and not
 * even that among the first pushes of events, which come before all others. A {@code rule} is the
 * {@code LaneSpec.Member#id} of one of the lane's members.
 */
public sealed interface Statement {
  /** Stands for every rule of the lane, those that join it later included. */
  int ALL_RULES = -1;

  /** The {@code LaneSpec#id} of the lane that it is about. */
  int lane();

  /**
   * Itself, if it is about a key. Loops over statements ask this instead of {@code instanceof}.
   * Java 17 remembers only the last interface that a class was tested for, in a word that all cores
   * share, so testing for two in turn takes 100 ns.
   */
  default @Nullable OfKey ofKey() {
    return null;
  }

  sealed interface OfKey extends Statement {
    String key();

    @Override
    default OfKey ofKey() {
      return this;
    }

    /** The one rule whose ceiling it changes, or {@link #ALL_RULES}. */
    default int rule() {
      return ALL_RULES;
    }

    /** The first window end that this could turn into a hit, or {@link Time#MAX_TIME}. */
    default long raisesFromMs() {
      if (this instanceof Push push) {
        return push.timeMs();
      } else if (this instanceof Claim claim) {
        return claim.fromMs();
      } else if (this instanceof Lift lift) {
        return lift.fromMs();
      }
      return this instanceof Restate ? Time.MIN_TIME : Time.MAX_TIME;
    }
  }

  /** Raises a ceiling, and may name the event for which it does so. */
  sealed interface Raise extends OfKey {
    /** In place of the time of an event. */
    long NO_VIOLATION = Time.MAX_TIME;

    /**
     * The time of an event that is relevant to the rule, broke its ceiling, and stays at the site.
     * Like a pushed one, it holds its windows back while the site is unheard.
     */
    long violationMs();
  }

  /**
   * An event, with only the columns that the rules in doubt read.
   *
   * @param savedBeat the first beat that closes its {@code saved_at}
   * @param seq its number at the site, which identifies it. Before feature level 12 only exhibits
   *     have one, and the others have {@link #NO_SEQ}.
   * @param isExhibit whether it has every column but the key, for people to read in an alert
   * @param replaces what the same event carried, if it was pushed before with fewer columns
   * @param cause the rule that first needed it, or {@link #ALL_RULES}. It only says whose bytes
   *     these are, and does not cross the link.
   */
  record Push(
      int lane,
      String key,
      long timeMs,
      long savedBeat,
      long seq,
      boolean isExhibit,
      List<Value> values,
      Projection columns,
      @Nullable Projection replaces,
      int cause)
      implements OfKey {
    public static final long NO_SEQ = -1;

    /** A push as it is before feature level 12, where a number makes it an exhibit. */
    public Push(
        int lane,
        String key,
        long timeMs,
        long savedBeat,
        long seq,
        List<Value> values,
        Projection columns,
        @Nullable Projection replaces) {
      this(lane, key, timeMs, savedBeat, seq, seq != NO_SEQ, values, columns, replaces, ALL_RULES);
    }

    /** The push as the other end of a link gets it. */
    public Push withoutCause() {
      return new Push(
          lane, key, timeMs, savedBeat, seq, isExhibit, values, columns, replaces, ALL_RULES);
    }

    public Push withExhibit(boolean exhibit) {
      return new Push(lane, key, timeMs, savedBeat, seq, exhibit, values, columns, replaces, cause);
    }

    /** Whether it has a number although it is no exhibit, which older formats can't express. */
    public boolean needsLevel12() {
      return seq != NO_SEQ && !isExhibit;
    }

    /** An event's first push, with the columns that have values. */
    public Push(int lane, String key, long timeMs, long savedBeat, long seq, List<Value> values) {
      this(lane, key, timeMs, savedBeat, seq, values, Projection.of(values), null);
    }

    @Override
    public int hashCode() {
      return Objects.hash(lane, KeyedHash.of(key), KeyedHash.of(timeMs), savedBeat, seq, values);
    }
  }

  /** The site takes this level from now on, for one rule or for all. It needs no reply. */
  record Claim(int lane, String key, int rule, long fromMs, int level, long violationMs)
      implements Raise {
    public Claim(int lane, String key, int rule, long fromMs, int level) {
      this(lane, key, rule, fromMs, level, NO_VIOLATION);
    }
  }

  /** The site has cut its claim to this level, and will not pass it before {@code untilMs}. */
  record Limit(int lane, String key, int rule, long fromMs, long untilMs, int level)
      implements OfKey {}

  /**
   * The claims of all rules are cut to this level, also in the past, and end at {@code fromMs}.
   *
   * @param fromMs {@link Time#MAX_TIME} if they go on
   * @param exceptions the rules that are cut to another level
   */
  record Release(int lane, String key, long fromMs, int level, List<RuleLevel> exceptions)
      implements OfKey {}

  record RuleLevel(int rule, int level) {}

  /** In this span the site is free of all limits. */
  record Lift(int lane, String key, int rule, long fromMs, long untilMs, long violationMs)
      implements Raise {
    public Lift(int lane, String key, int rule, long fromMs, long untilMs) {
      this(lane, key, rule, fromMs, untilMs, NO_VIOLATION);
    }
  }

  /** The whole terms, for a reader who missed how they came about. */
  record Restate(int lane, String key, Terms terms) implements OfKey {}

  /**
   * The statements that follow replace the key's terms, and its pushed events from {@code fromMs}
   * until just before {@code untilMs}. In a report, it takes those pushes back.
   *
   * @param cutShort whether the reader must also drop the earlier events that it holds, as it may
   *     lack some of them
   * @param changedFromMs the first window end that the reader may have missed news of
   */
  record Resend(
      int lane, String key, long fromMs, long untilMs, boolean cutShort, long changedFromMs)
      implements OfKey {
    /** It replaces all, and brings no news. A lookup or a snapshot leaves this one out. */
    public static Resend ofAll(int lane, String key) {
      return new Resend(lane, key, Time.MIN_TIME, Time.MAX_TIME, true, Time.MAX_TIME);
    }
  }

  /**
   * The level that the site has for every key unasked. The first one opens the rule.
   *
   * @param keptFromMs {@link Time#MIN_TIME}, unless the rule's windows reach back to events that
   *     had expired when the site learned of it. It has all events from this instant on.
   */
  record Allowance(int lane, int rule, Steps level, RuleWatermark watermark, long keptFromMs)
      implements Statement {
    /** For a rule that lacks no event. */
    public Allowance(int lane, int rule, Steps level, RuleWatermark watermark) {
      this(lane, rule, level, watermark, Time.MIN_TIME);
    }

    /** For one that also keeps up with the site's events. */
    public Allowance(int lane, int rule, Steps level) {
      this(lane, rule, level, RuleWatermark.CURRENT);
    }
  }

  /**
   * As levels, the weight that a hundred events lately had under each of the rule's filters.
   *
   * @param ranges of the numbers that the rule's steps compare. There are none before level 10.
   */
  record Survey(int lane, int rule, List<Integer> levels, List<ColumnRange> ranges)
      implements Statement {
    public static final int EVENTS = 100;

    public Survey(int lane, int rule, List<Integer> levels) {
      this(lane, rule, levels, List.of());
    }
  }
}

package dev.insitu.alertlog.records;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Shadow;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects records of the alert log. Both bounds are inclusive, and apply to an alert's window end.
 *
 * @param withGaps whether to select the gaps whose spans overlap the bounds. A gap may hide a match
 *     of any key, and of any rule unless it names one.
 * @param spellings other ways in which rules write the key. Each selects only its rule's records.
 * @param shadow whether it is meant for the {@link ShadowLog}
 */
public record AlertFilter(
    @Nullable String rule,
    @Nullable String key,
    long sinceMs,
    long untilMs,
    boolean withGaps,
    Spellings spellings,
    double leastProbability,
    double mostProbability,
    boolean shadow) {
  public static final AlertFilter ALL =
      new AlertFilter(null, null, Time.MIN_TIME, Time.MAX_TIME, true);

  public AlertFilter(
      @Nullable String rule, @Nullable String key, long sinceMs, long untilMs, boolean withGaps) {
    this(rule, key, sinceMs, untilMs, withGaps, Spellings.NONE, 0, 1, false);
  }

  /** Selects only alerts and revisions. */
  public AlertFilter(@Nullable String rule, @Nullable String key, long sinceMs, long untilMs) {
    this(rule, key, sinceMs, untilMs, false);
  }

  public AlertFilter withSpellings(Spellings others) {
    return new AlertFilter(
        rule, key, sinceMs, untilMs, withGaps, others, leastProbability, mostProbability, shadow);
  }

  public AlertFilter withProbabilities(double least, double most) {
    return new AlertFilter(rule, key, sinceMs, untilMs, withGaps, spellings, least, most, shadow);
  }

  /** The same in the {@link ShadowLog}, where its rule stands for that rule's shadow. */
  public AlertFilter amongShadows() {
    return new AlertFilter(
        rule == null ? null : Shadow.nameOf(rule),
        key,
        sinceMs,
        untilMs,
        withGaps,
        spellings,
        leastProbability,
        mostProbability,
        true);
  }

  public boolean matches(Command.Published record) {
    if (record instanceof Command.Alert alert) {
      return (rule == null || rule.equals(alert.rule()))
          && (key == null
              || key.equals(alert.key())
              || spellings.includes(alert.rule(), alert.key()))
          && overlaps(alert.endMs(), alert.endMs())
          && admits(alert.probability());
    }
    Command.Gap gap = (Command.Gap) record;
    return withGaps
        && (rule == null || gap.concerns(rule))
        && overlaps(gap.fromMs(), gap.untilMs());
  }

  /** The keys that it may select, or none if it selects any. */
  Set<String> keys() {
    return key == null ? Set.of() : spellings.with(key);
  }

  boolean isByProbability() {
    return leastProbability > 0 || mostProbability < 1;
  }

  /**
   * It allows for rounding as a rule's threshold does, so a bound equal to that misses no alert.
   */
  boolean admits(double probability) {
    return probability >= leastProbability - Rule.TOLERANCE
        && probability <= mostProbability + Rule.TOLERANCE;
  }

  boolean overlaps(long firstMs, long lastMs) {
    return firstMs <= untilMs && lastMs >= sinceMs;
  }
}

package dev.insitu.site.lane;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.RuleWatermark;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Value;
import dev.insitu.site.store.SavedBlock;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One rule of a lane at this site. */
public final class RuleState {
  /** A test that takes more than this outweighs all else that is done for an event. */
  public static final int COSTLY_UNITS = 10_000;

  /** Replaced when the rule is given an end, or its stream another column. */
  public LaneRule rule;

  /** Where its filters begin in a {@code KeyLoad}. */
  public int firstSlot;

  /** How many relevant events have ever been indexed. */
  public long indexed;

  /** For each filter, the most that all events of this site can weigh. */
  public final double[] mostWeight;

  public final double mostOfAnyFilter;
  public final long withinMs;
  public final String name;

  /** What testing an event takes that has no choices and no long texts. */
  public final long ordinaryUnits;

  /**
   * From this number on, the weights in the lane's index hold for the rule. It is left out of them
   * until it first keeps up, unless they hold for it already. By then the keys that it would make
   * look heavy have loads.
   */
  long weighedFromSeq = Long.MAX_VALUE;

  private @Nullable Steps allowance;
  private RuleWatermark watermark = RuleWatermark.CURRENT;
  private boolean lags;
  private long openedMs = Time.MAX_TIME;
  private long allowedMs = Time.MIN_TIME;
  private long keptFromMs = Time.MIN_TIME;
  private long newestUnweighedMs = Time.MIN_TIME;

  RuleState(LaneRule rule) {
    this.rule = rule;
    this.withinMs = rule.withinMs();
    this.name = rule.rule().name();
    int columns = rule.rule().stream().columns().size();
    this.ordinaryUnits = rule.units(new Event(0, "", Collections.nCopies(columns, Value.ABSENT)));
    this.mostWeight =
        IntStream.range(0, rule.filters().size())
            .mapToDouble(filter -> rule.filters().get(filter).mostAtOneSite() * rule.share(filter))
            .toArray();
    this.mostOfAnyFilter = Arrays.stream(mostWeight).max().orElseThrow();
  }

  /** Whether it has no choices and no long texts, and so takes each rule its ordinary units. */
  public static boolean isOrdinary(Event event) {
    for (Value value : event.values()) {
      if (value instanceof Value.Choice
          || value instanceof Value.Text text
              && text.text().length() >= Expressions.PRICED_CHARACTERS) {
        return false;
      }
    }
    return true;
  }

  /** The slot after its last. */
  public int endSlot() {
    return firstSlot + mostWeight.length;
  }

  /** What events weigh to the rule, given their sums by slot. */
  public double weightOf(double[] sums) {
    double weight = 0;
    for (int filter = 0; filter < mostWeight.length; filter++) {
      weight = Math.max(weight, Math.min(sums[firstSlot + filter], mostWeight[filter]));
    }
    return weight;
  }

  public int id() {
    return rule.id();
  }

  /** Whether the coordinators have been told that the site keeps its invariant for this rule. */
  public boolean isOpen() {
    return allowance != null;
  }

  public Steps allowance() {
    return allowance == null ? Steps.NONE : allowance;
  }

  /** Whether new events are checked for the rule as they come. */
  public boolean keepsUp() {
    return isOpen() && !lags;
  }

  /** What its {@link #watermark} says, without a look at that. */
  public boolean lags() {
    return lags;
  }

  /** Whether even testing the event is left to the rule's backlog. */
  public boolean postpones(Event event) {
    return !keepsUp() && rule.units(event) > COSTLY_UNITS;
  }

  /** The same for some rows. */
  long postponed(SavedBlock block, long rows) {
    long open = keepsUp() ? 0 : rows;
    long postponed = ordinaryUnits > COSTLY_UNITS ? open & block.ordinary() : 0;
    long others = open & ~block.ordinary();
    for (int row = first(others); row < MOST_ROWS; row = next(others, row)) {
      postponed |= postpones(block.event(row)) ? 1L << row : 0;
    }
    return postponed;
  }

  void takeWeightsOf(RuleState other) {
    weighedFromSeq = other.weighedFromSeq;
    newestUnweighedMs = other.newestUnweighedMs;
  }

  void markUnweighed(long timeMs) {
    newestUnweighedMs = Math.max(newestUnweighedMs, timeMs);
  }

  /** Whether a {@code KeyIndex.Weight} holds for this rule, and is under a ceiling. */
  public boolean fits(int ceiling, long timeMs, double total, long firstSeq) {
    return ceiling == WeightLevel.UNLIMITED
        || (ceiling > WeightLevel.NONE
            && firstSeq >= weighedFromSeq
            && newestUnweighedMs <= timeMs - withinMs
            && total <= WeightLevel.weight(ceiling));
  }

  public RuleWatermark watermark() {
    return watermark;
  }

  /** No earlier than the rule was opened, and {@link Time#MAX_TIME} until it is. */
  public long openedMs() {
    return openedMs;
  }

  /** As in {@link Statement.Allowance}. */
  public long keptFromMs() {
    return keptFromMs;
  }

  void apply(Statement.Allowance given, long nowMs) {
    openedMs = isOpen() ? openedMs : nowMs;
    allowedMs = isOpen() && !given.level().equals(allowance()) ? nowMs : allowedMs;
    allowance = given.level();
    watermark = given.watermark();
    lags = watermark.lags();
    keptFromMs = given.keptFromMs();
  }

  /** Its allowance is known from a checkpoint, and so may have changed at any time until then. */
  public void markCarried(long checkpointMs) {
    allowedMs = isOpen() ? checkpointMs : allowedMs;
  }

  /** The first window end that the allowances announced since this instant bear on, if any. */
  public long allowanceChangedFromMs(long sinceMs) {
    if (isOpen() && openedMs >= sinceMs && rule.joinsRunningLane()) {
      return rule.fromMs();
    }
    return allowedMs >= sinceMs ? Time.floor(sinceMs) : Time.MAX_TIME;
  }
}

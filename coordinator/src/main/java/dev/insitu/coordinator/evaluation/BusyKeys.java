package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Judge;
import dev.insitu.rules.WorkBudget;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the totals of one lane's busy keys from beat to beat, under rules with SETTLE. A window is
 * then ruled out at the cost of the events that have entered and left it. Whatever may be a hit or
 * needs a pull is left to a {@link SettledEvaluation}.
 */
public final class BusyKeys {
  /** Totals are forgotten after so many beats without use. */
  private static final int IDLE_BEATS = 120;

  private record Name(int rule, String key) {}

  /** The least recently used come first. */
  private final Map<Name, KeptTotals> kept = new LinkedHashMap<>();

  private long heapBytes;

  public long heapBytes() {
    return heapBytes;
  }

  /**
   * Drops the totals that have passed an event which the statement adds or replaces. A replacement
   * may bring the columns that make the event count.
   */
  public void onStatement(Lane lane, Statement.OfKey statement) {
    long changedMs =
        statement instanceof Statement.Push push
            ? push.timeMs()
            : statement instanceof Statement.Resend resend ? resend.fromMs() : Time.MAX_TIME;
    if (!kept.isEmpty() && changedMs < Time.MAX_TIME) {
      for (LaneRule member : lane.members()) {
        if (member.rule().settles()) {
          Name name = new Name(member.id(), statement.key());
          KeptTotals totals = kept.get(name);
          if (totals != null && totals.lastMs() >= changedMs) {
            remove(name);
          }
        }
      }
    }
  }

  /** Null unless each of the ends is ruled out, or only waits for its time. */
  public @Nullable Decision decide(KeyState key, KeyEvaluation.Input input, WorkBudget work) {
    if (!SettledEvaluation.appliesTo(input) || !input.key().context().hasWatermark()) {
      return null;
    }
    EvaluationContext context = input.key().context();
    if (input.key().events().size() <= KeyEvaluation.COSTLY) {
      return null;
    }
    LaneRule member = input.key().rule();
    Span ends = input.ends();
    long unseenMs = firstUnseenMs(input);
    Decision.Due due = SettledEvaluation.distant(new Span(unseenMs, ends.lastMs()), context);
    if (unseenMs <= ends.firstMs() || (unseenMs <= ends.lastMs() && due == null)) {
      return null;
    }
    Name name = new Name(member.id(), key.key);
    // They are out of the map while they move, since an overrun leaves them half done.
    KeptTotals totals = remove(name);
    List<PushedEvent> events = key.events();
    if (totals == null || !totals.leadTo(ends.firstMs(), events, context)) {
      Judge.Running empty = member.judge().running();
      if (empty == null) {
        return null;
      }
      totals = new KeptTotals(member, empty, ends.firstMs(), context);
    }
    long lastKnownMs = Math.min(ends.lastMs(), unseenMs - 1);
    long lastDueMs = context.asOfBeat() * context.beatMs() - member.rule().settleMs();
    boolean isClear =
        totals.ruleOut(ends.firstMs(), Math.min(lastKnownMs, lastDueMs), events, context, work);
    kept.put(name, totals);
    heapBytes += totals.heapBytes();
    if (!isClear) {
      return null;
    }
    List<PushedEvent> later =
        PushedEvent.between(events, Math.max(ends.firstMs(), lastDueMs + 1), lastKnownMs);
    if (!later.isEmpty()) {
      long endMs = later.get(0).timeMs();
      long beat = WholeWindows.earliestBeatOf(endMs, member.rule(), context.beatMs());
      due = new Decision.Due(new Span(endMs, lastKnownMs), beat).and(due);
    }
    Decision clear = Decision.clear(new QuietEnds(input).freeFrom(context.nowMs()));
    return due == null ? clear : clear.with(due);
  }

  private @Nullable KeptTotals remove(Name name) {
    KeptTotals totals = kept.remove(name);
    heapBytes -= totals == null ? 0 : totals.heapBytes();
    return totals;
  }

  /** Forgets those that are no longer used. Call it about once a second. */
  public void tick(EvaluationContext context) {
    for (Iterator<KeptTotals> oldest = kept.values().iterator();
        oldest.hasNext();
        oldest.remove()) {
      KeptTotals totals = oldest.next();
      if (totals.usedBeat() >= context.asOfBeat() - IDLE_BEATS) {
        return;
      }
      heapBytes -= totals.heapBytes();
    }
  }

  private static long firstUnseenMs(KeyEvaluation.Input input) {
    Span span = input.ends().events(input.key().rule().withinMs());
    long firstMs = Time.MAX_TIME;
    for (Steps ceiling : input.key().ceilings(span).values()) {
      int step = ceiling.stepAt(span.firstMs());
      firstMs =
          Math.min(
              firstMs, ceiling.level(step) > WeightLevel.NONE ? span.firstMs() : ceiling.end(step));
    }
    return firstMs;
  }
}

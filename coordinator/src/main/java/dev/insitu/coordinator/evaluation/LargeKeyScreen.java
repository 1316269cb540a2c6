package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyWeigher;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.WorkBudget;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rules out the windows of a key that has thousands of events, without a look at those or at its
 * sites. It keeps the events' {@link SlicedMoments} and the grouped {@link Ceiling}s for each rule,
 * so a statement costs the same whatever the key's size. It only ever rules windows out, and leaves
 * the rest to a {@link KeyEvaluation}.
 */
public final class LargeKeyScreen implements KeyState.Digest {
  private static final int BYTES_PER_RULE = 200;
  private static final int BYTES_PER_CEILING = 96;

  /** The ceilings, and what they were worked out from beside the key's terms. */
  private record Ceilings(List<Ceiling> all, Map<Steps, Integer> allowances, Set<SiteId> unheard) {}

  private static final class UnderRule {
    final LaneRule rule;
    final SlicedMoments known;
    @Nullable Ceilings ceilings;

    /** The watermarks at which an evaluation last found nothing urgent. */
    List<Long> calmAt = List.of();

    UnderRule(LaneRule rule) {
      this.rule = rule;
      this.known = new SlicedMoments(rule);
    }
  }

  private final Int2ObjectMap<UnderRule> byRule = new Int2ObjectOpenHashMap<>();
  private @Nullable Lane lane;

  private LargeKeyScreen() {}

  /** Whether the key has over so many events in these windows, and can be screened. */
  public static boolean appliesTo(
      KeyState key, LaneRule rule, Span ends, EvaluationContext context, int mostWeighed) {
    return !rule.rule().settles()
        && !rule.rule().endsInAbsence()
        && context.allowances().opened(rule) == context.covered().size()
        && KeyWeigher.hasMoreThan(mostWeighed, key, ends.events(rule.withinMs()));
  }

  /** The ends from the first on that it can't rule out within the budget. They may be none. */
  public static Span narrow(
      KeyState key, LaneRule rule, Span ends, EvaluationContext context, WorkBudget work) {
    LargeKeyScreen screen = (LargeKeyScreen) key.digest(LargeKeyScreen::new);
    UnderRule own = screen.under(rule, context.lane());
    try {
      own.known.reachBackTo(ends.events(rule.withinMs()).firstMs(), key, context.nowMs(), work);
      long firstMs = firstInDoubt(own, ceilingsOf(own, key, context), ends, work);
      return new Span(firstMs, ends.lastMs());
    } catch (RuntimeException stop) {
      rule.noteStop(stop);
      return ends;
    }
  }

  /** Notes whether an evaluation under these watermarks has found nothing urgent. */
  public static void noteEvaluated(
      KeyState key, LaneRule rule, List<Long> watermarks, boolean isCalm) {
    UnderRule own = kept(key, rule);
    if (own != null) {
      own.calmAt = isCalm ? watermarks : List.of();
    }
  }

  /** Whether the last one did, and they have not moved since. */
  public static boolean wasCalmAt(KeyState key, LaneRule rule, Supplier<List<Long>> watermarks) {
    UnderRule own = kept(key, rule);
    return own != null && own.calmAt.equals(watermarks.get());
  }

  private static @Nullable UnderRule kept(KeyState key, LaneRule rule) {
    return key.digest() instanceof LargeKeyScreen screen ? screen.byRule.get(rule.id()) : null;
  }

  @SuppressWarnings("ReferenceEquality") // A lane keeps the members that have not changed.
  private UnderRule under(LaneRule rule, Lane current) {
    if (lane != current) {
      lane = current;
      byRule.values().removeIf(own -> current.member(own.rule.id()) != own.rule);
    }
    return byRule.computeIfAbsent(rule.id(), unused -> new UnderRule(rule));
  }

  @SuppressWarnings("ReferenceEquality") // Each announcement makes new crowds.
  private static List<Ceiling> ceilingsOf(UnderRule own, KeyState key, EvaluationContext context) {
    Ceilings kept = own.ceilings;
    Map<Steps, Integer> allowances = context.allowances().crowds(own.rule);
    if (kept == null
        || kept.allowances() != allowances
        || !kept.unheard().equals(context.unheard())) {
      Map<SiteId, Steps> bySite =
          KeySnapshot.ownCeilings(key, own.rule, Span.from(Time.MIN_TIME), context);
      List<Ceiling> all = Ceiling.ofAll(bySite, own.rule, context);
      all.removeIf(ceiling -> ceiling.steps().equals(Steps.NONE));
      kept = new Ceilings(all, allowances, context.unheard());
      own.ceilings = kept;
    }
    return withRoomWhenCutOff(kept.all(), own.rule, key, context);
  }

  private static List<Ceiling> withRoomWhenCutOff(
      List<Ceiling> ceilings, LaneRule rule, KeyState key, EvaluationContext context) {
    int cutOff = key.sitesWithEventsAmong(context.unheard());
    if (cutOff == 0) {
      return ceilings;
    }
    int room = KeySnapshot.roomWhenCutOff(rule, key.parties().size());
    Steps always = Steps.NONE.raise(Time.MIN_TIME, Time.MAX_TIME, room);
    return Stream.concat(ceilings.stream(), Stream.of(new Ceiling(null, always, cutOff, false)))
        .toList();
  }

  /** It is after the last end if there is none. Spans are halved as in {@link Windows}. */
  private static long firstInDoubt(
      UnderRule own, List<Ceiling> ceilings, Span ends, WorkBudget work) {
    if (!mayHit(own, ceilings, ends, work)) {
      return ends.lastMs() + 1;
    }
    long lengthMs = ends.lastMs() - ends.firstMs();
    if (lengthMs < own.known.sliceMs) {
      return ends.firstMs();
    }
    // The ends may go on for ever, and what tells them apart lies in the first few windows.
    long middleMs = ends.firstMs() + Math.min(lengthMs / 2, 2 * own.rule.withinMs());
    long earlyMs = firstInDoubt(own, ceilings, new Span(ends.firstMs(), middleMs), work);
    return earlyMs <= middleMs
        ? earlyMs
        : firstInDoubt(own, ceilings, new Span(middleMs + 1, ends.lastMs()), work);
  }

  private static boolean mayHit(UnderRule own, List<Ceiling> ceilings, Span ends, WorkBudget work) {
    work.charge(Windows.UNITS_PER_EVENT * (16 + ceilings.size()));
    Span events = ends.events(own.rule.withinMs());
    // Only a relevant event makes a window.
    boolean mayEnd = own.known.mayHaveEventIn(ends);
    double unseen = 0;
    for (Ceiling ceiling : ceilings) {
      mayEnd = mayEnd || ceiling.highest(ends) > WeightLevel.NONE;
      unseen += ceiling.sites() * own.rule.partOfHit(ceiling.highest(events));
    }
    return mayEnd && own.rule.mayHit(own.known.over(events, work), unseen);
  }

  @Override
  public void onPush(PushedEvent pushed, @Nullable Projection earlier) {
    byRule.values().removeIf(own -> !takes(own, pushed, earlier));
  }

  private static boolean takes(UnderRule own, PushedEvent pushed, @Nullable Projection earlier) {
    try {
      if (earlier == null || !earlier.covers(own.rule.columns())) {
        own.known.add(pushed, WorkBudget.of(KeyWeigher.MOST_UNITS));
      }
      return true;
    } catch (RuntimeException stop) {
      own.rule.noteStop(stop);
      return false;
    }
  }

  @Override
  public void onCeiling(int rule) {
    for (UnderRule own : byRule.values()) {
      if (rule == Statement.ALL_RULES || rule == own.rule.id()) {
        own.ceilings = null;
      }
    }
  }

  @Override
  public long heapBytes() {
    long bytes = 0;
    for (UnderRule own : byRule.values()) {
      bytes += BYTES_PER_RULE + own.known.heapBytes();
      bytes += own.ceilings == null ? 0 : (long) BYTES_PER_CEILING * own.ceilings.all().size();
    }
    return bytes;
  }
}

package dev.insitu.coordinator.evaluation;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Request;
import dev.insitu.rules.Rule;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** For the ends that a {@link KeyEvaluation} can't decide, chooses the span and level of a pull. */
public final class PullPlanner {

  /** Levels are dealt this many steps below the highest that would do, to leave room for change. */
  private static final int MARGIN_LEVELS = 1;

  /** The same under the allowance, where a further pull would again go to every site. */
  private static final int BROADCAST_MARGIN = 3;

  /**
   * Below this share of one event's weight, a ceiling would hold back too little to be worth it.
   */
  private static final double LEAST_USEFUL = 1.0 / 4096;

  // Far from a hit, each site's share is at least this level, and the known events weigh less.
  private static final int AMPLE = WeightLevel.atMost(1.0 / 32);
  private static final double FAR_WEIGHT = 0.75;

  private static final int FEW_CLAIMANTS = 12;
  private static final int RUSH_EVENTS = 2_048;
  private static final double RUSH_WEIGHT = 0.25;

  private final Lane lane;
  private final LaneRule member;
  private final Rule rule;
  private final KeyEvaluation.Input input;
  private final EvaluationContext context;
  private final Windows heard;

  private @Nullable PullPlan plan;

  public PullPlanner(KeyEvaluation.Input input, Windows heard) {
    this.input = input;
    this.context = input.key().context();
    this.lane = context.lane();
    this.member = input.key().rule();
    this.rule = member.rule();
    this.heard = heard;
  }

  /** A pull can wait if no event that it bears on can be saved before it is surely answered. */
  public static boolean isUrgent(long endMs, EvaluationContext context) {
    return endMs < context.nowMs() + Time.EARLIEST_MS + 3 * Request.LINGER_MS;
  }

  /**
   * Whether a pull for the evidence alone would be the first for every event, and at most the
   * second.
   */
  public boolean mayPullEvidence() {
    PullPlan last = input.lastPull();
    return input.answeredRounds() == 0
        || input.answeredRounds() == 1
            && last != null
            && (last.level() > WeightLevel.NONE || last.onlyLists());
  }

  /** The pull that decides them all, if there are any. */
  public @Nullable PullPlan plan() {
    return plan;
  }

  public boolean hasUrgentPull() {
    return plan != null && plan.urgent();
  }

  /**
   * Plans a pull of every event that the heard sites have for these held ends, and returns whether
   * they may have any. It goes before a pull that can wait, which is then planned again.
   */
  public boolean addHeld(Span ends) {
    boolean urgent = isUrgent(ends.firstMs(), context);
    // While no window ends there yet, it is enough to hear of any event that would end one.
    Span events =
        ends.firstMs() <= context.nowMs() || rule.endsInAbsence()
            ? ends.events(member.withinMs())
            : ends;
    if (!heard.mayHoldUnseen(events.firstMs(), events.lastMs())) {
      return false;
    }
    plan = urgent || plan == null ? PullPlan.ofHeld(events, urgent) : plan;
    return true;
  }

  /**
   * Adds the cheapest pull that decides the doubt from this end on, and returns the last that it
   * decides.
   *
   * @param nextQuietMs after this end, a later alert stands for the windows
   */
  public long add(long firstMs, Span ends, long nextQuietMs) {
    Span near = reachFrom(firstMs, nextQuietMs).within(firstMs, ends.lastMs());
    Span doubted =
        new Span(firstMs, Objects.requireNonNullElse(heard.lastOpen(near), near).lastMs());
    boolean urgent = isUrgent(firstMs, context);

    Span events = doubted.events(member.withinMs());
    if (lane.plan() == Plan.ADAPTIVE && urgent && heard.isRuledOutByLimitedSites(doubted)) {
      // A flood need not move if the other sites turn out to hold too little for a hit.
      plan = PullPlan.both(plan, new PullPlan(events, WeightLevel.NONE, true).sparingUnlimited());
      return doubted.lastMs();
    }
    PullPlan move = urgent && plan == null ? MovePlanner.plan(input, heard, doubted) : null;
    if (move != null) {
      plan = move;
      return doubted.lastMs();
    }
    Span sure = heard.under(WeightLevel.NONE).firstOpen(doubted);
    int level =
        sure != null
                || (plan != null && plan.level() == WeightLevel.NONE)
                || hasDealtInVain(doubted, urgent)
                || (urgent && isRush(firstMs))
                || lane.plan() != Plan.ADAPTIVE
            ? WeightLevel.NONE
            : levelFor(doubted);
    long fromMs = firstMs - member.withinMs() + 1;
    long lastMs = doubted.lastMs();
    if (lane.plan() == Plan.EVEN) {
      lastMs += member.withinMs();
    } else if (sure != null && !rule.settles() && sure.firstMs() + rule.quietMs() > lastMs) {
      lastMs = sure.firstMs();
    } else if (level > WeightLevel.NONE || (isCrowd() && member.isCertain())) {
      // Held for a window beyond the doubt: the hysteresis that keeps a storm from flapping.
      lastMs += member.withinMs();
    }
    if (!urgent
        && sure == null
        && !rule.endsInAbsence()
        && (level == WeightLevel.NONE || heard.hasUnlimited())) {
      // No window ends there yet. It is enough to hear of any event that would end one.
      plan = PullPlan.both(plan, new PullPlan(doubted, WeightLevel.NONE, false));
    } else {
      plan = PullPlan.both(plan, new PullPlan(new Span(fromMs, lastMs), level, urgent));
      if (level > WeightLevel.NONE && plan != null && isCrowdedByClaims(level)) {
        plan =
            new PullPlan(
                plan.events(),
                Math.max(highestAllowance(), WeightLevel.NONE + 1),
                plan.urgent(),
                true,
                false);
      } else if (plan != null && isFarFromHit(plan.level(), firstMs)) {
        plan = new PullPlan(plan.events(), plan.level(), plan.urgent(), true, false);
      }
    }
    return doubted.lastMs();
  }

  /**
   * The ends that one pull should decide: a window's worth, unless the last pull only led to the
   * next doubt. Late events may have left hundreds, too many for a round trip each.
   */
  private Span reachFrom(long firstMs, long nextQuietMs) {
    long lastMs = firstMs + member.withinMs();
    long newestMs = context.nowMs() + Time.EARLIEST_MS;
    PullPlan last = input.lastPull();
    if (last != null && last.urgent() && last.events().lastMs() < firstMs && firstMs < newestMs) {
      return new Span(firstMs, Math.max(lastMs, newestMs));
    }
    return new Span(firstMs, Math.min(lastMs, nextQuietMs));
  }

  /**
   * Whether so many events are known, and so much of a hit, that the rest should come now. Dealing
   * lower ceilings would put off thousands of events to the moment at which the alert is due.
   */
  private boolean isRush(long endMs) {
    return member.heaviest() * RUSH_EVENTS < 1
        && heard.window(endMs).size() > RUSH_EVENTS
        && heard.weight(endMs) > RUSH_WEIGHT;
  }

  /**
   * Whether a level has been dealt, and the answers leave these ends in doubt. The events in an
   * answer can also put earlier ends in doubt. Those get a level of their own: to pull all of their
   * events would do the same to the window before, and so on through the hour.
   */
  private boolean hasDealtInVain(Span doubted, boolean urgent) {
    PullPlan last = input.lastPull();
    if (last == null || input.answeredRounds() == 0 || knowsNeeds()) {
      return false;
    } else if (input.answeredRounds() == 1 && isCrowd() && !member.isCertain()) {
      // The heavy events that a level brings out often call for a lower one.
      return false;
    }
    return urgent
        ? doubted.events(member.withinMs()).firstMs() >= last.events().firstMs()
        : last.events().contains(doubted);
  }

  /**
   * Whether the doubt comes from a few claims, and not from known events. The sites are then first
   * asked what they need, as an equal share would make a busy one push most of its harmless events.
   */
  private boolean isFarFromHit(int level, long endMs) {
    return !member.isTight()
        && input.answeredRounds() == 0
        && level >= Math.max(AMPLE, highestAllowance())
        && !heard.hasUnlimited()
        && heard.under(WeightLevel.NONE).weight(endMs) < FAR_WEIGHT;
  }

  /** Whether the last round only asked that. */
  private boolean knowsNeeds() {
    PullPlan last = input.lastPull();
    return !member.isTight() && last != null && last.asksNeeds() && input.answeredRounds() > 0;
  }

  /**
   * Whether it is better to ask each claimant what it needs than to deal equal shares. Among very
   * many claimants the margins of their answers would add up to too much.
   */
  private boolean isCrowdedByClaims(int level) {
    int allowance = highestAllowance();
    return member.isTight()
        && level >= allowance
        && (member.isCertain()
            || input.key().ownCeilings().values().stream()
                    .filter(ceiling -> ceiling.highest(Time.MIN_TIME, Time.MAX_TIME) > allowance)
                    .count()
                <= FEW_CLAIMANTS);
  }

  /** Whether many sites have a part in a count. */
  private boolean isCrowd() {
    return member.isTight() && input.key().heardParties() > FEW_CLAIMANTS;
  }

  private int highestAllowance() {
    return context.allowances().crowds(member).keySet().stream()
        .mapToInt(allowance -> allowance.highest(Time.MIN_TIME, Time.MAX_TIME))
        .max()
        .orElse(WeightLevel.NONE);
  }

  /** A level that rules out these ends if every site keeps under it, or none. */
  private int levelFor(Span ends) {
    int least = WeightLevel.atLeast(LEAST_USEFUL * member.heaviest());
    int low = least + MARGIN_LEVELS;
    if (heard.under(low).firstOpen(ends) != null) {
      return WeightLevel.NONE;
    }
    for (int high = WeightLevel.WHOLE; high - low > 1; ) {
      int middle = (low + high) / 2;
      if (heard.under(middle).firstOpen(ends) == null) {
        low = middle;
      } else {
        high = middle;
      }
    }
    int margin = isCrowd() && low <= highestAllowance() + 1 ? BROADCAST_MARGIN : MARGIN_LEVELS;
    // A first claim may hide a heavy event, and one that turned up later would take another round.
    return Math.min(
        Math.max(least, low - margin),
        member.isTight() || knowsNeeds() ? low : Lane.STANDARD_CLAIM - 1);
  }
}

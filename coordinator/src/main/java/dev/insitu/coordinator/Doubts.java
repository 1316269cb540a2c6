package dev.insitu.coordinator;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Rule;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns the ends that one {@link Hearing} can't decide into a pull: which span, and how low. */
final class Doubts {
  /** A pull is for the future, and can wait, if no event can yet exist that it bears on. */
  static final long FUTURE_MS = Time.EARLIEST_MS + 3 * Uplinks.GATHER_MS;

  /** Levels are dealt this many steps below the highest that would do, to leave room for change. */
  private static final int MARGIN_LEVELS = 1;

  /**
   * Below this share of one event's weight, a ceiling would hold back too little to be worth it.
   */
  private static final double LEAST_USEFUL = 1.0 / 4096;

  private static final int RUSH_EVENTS = 2_048;
  private static final double RUSH_WEIGHT = 0.25;

  private final Lane lane;
  private final Rule rule;
  private final Case open;
  private final Windows reachable;
  private final long nowMs;
  private Inquiry.@Nullable Want want;

  Doubts(Lane lane, Rule rule, Case open, Windows reachable, long nowMs) {
    this.lane = lane;
    this.rule = rule;
    this.open = open;
    this.reachable = reachable;
    this.nowMs = nowMs;
  }

  /** The pull that decides them all, if there are any. */
  Inquiry.@Nullable Want want() {
    return want;
  }

  /**
   * Adds the cheapest pull that decides the doubt from this end on, and returns the last that it
   * decides.
   *
   * @param nextQuietMs after this end, a later alert stands for the windows
   */
  long add(long firstMs, Span ends, long nextQuietMs) {
    Span near = reachFrom(firstMs, nextQuietMs).within(firstMs, ends.lastMs());
    Span doubted =
        new Span(firstMs, Objects.requireNonNullElse(reachable.lastOpen(near), near).lastMs());
    boolean urgent = firstMs < nowMs + FUTURE_MS;

    Span sure = reachable.under(Level.NONE).firstOpen(doubted);
    int level =
        sure != null
                || (want != null && want.level() == Level.NONE)
                || (urgent && Inquiry.roundAfter(open.inquiry) > 0)
                || (urgent && isRush(firstMs))
                || lane.plan() != Plan.ADAPTIVE
            ? Level.NONE
            : levelFor(doubted);
    long fromMs = firstMs - rule.withinMs() + 1;
    long lastMs = doubted.lastMs();
    if (lane.plan() == Plan.EVEN) {
      lastMs += rule.withinMs();
    } else if (sure != null && sure.firstMs() + rule.quietMs() > lastMs) {
      lastMs = sure.firstMs();
    } else if (level > Level.NONE) {
      // Held for a window beyond the doubt: the hysteresis that keeps a storm from flapping.
      lastMs += rule.withinMs();
    }
    if (!urgent && sure == null && (level == Level.NONE || reachable.hasUnlimited())) {
      // No window ends there yet. It is enough to hear of any event that would end one.
      want = new Inquiry.Want(doubted, Level.NONE, false).and(want);
    } else {
      want = new Inquiry.Want(new Span(fromMs, lastMs), level, urgent).and(want);
    }
    return doubted.lastMs();
  }

  /**
   * The ends that one pull should decide: a window's worth, unless the last pull only led to the
   * next doubt. Late events may have left hundreds, too many for a round trip each.
   */
  private Span reachFrom(long firstMs, long nextQuietMs) {
    long lastMs = firstMs + rule.withinMs();
    long newestMs = nowMs + Time.EARLIEST_MS;
    Inquiry last = open.inquiry;
    if (last != null
        && last.want.urgent()
        && last.want.events().lastMs() < firstMs
        && firstMs < newestMs) {
      return new Span(firstMs, Math.max(lastMs, newestMs));
    }
    return new Span(firstMs, Math.min(lastMs, nextQuietMs));
  }

  /**
   * Whether so many events are known, and so much of a hit, that the rest should come now. Dealing
   * lower ceilings would put off thousands of events to the moment at which the alert is due.
   */
  private boolean isRush(long endMs) {
    return reachable.window(endMs).size() > RUSH_EVENTS
        && open.dossier.weight(endMs - rule.withinMs() + 1, endMs) > RUSH_WEIGHT;
  }

  /** A level that rules out these ends if every site keeps under it, or none. */
  private int levelFor(Span ends) {
    int low = Level.atLeast(LEAST_USEFUL * lane.heaviest()) + MARGIN_LEVELS;
    if (reachable.under(low).firstOpen(ends) != null) {
      return Level.NONE;
    }
    for (int high = Level.WHOLE; high - low > 1; ) {
      int middle = (low + high) / 2;
      if (reachable.under(middle).firstOpen(ends) == null) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low - MARGIN_LEVELS;
  }
}

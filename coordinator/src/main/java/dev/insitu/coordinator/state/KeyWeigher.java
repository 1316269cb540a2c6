package dev.insitu.coordinator.state;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.rules.Event;
import dev.insitu.rules.WorkBudget;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Tells how near a key is to a hit, without an evaluation, and notes whether it is notable. */
public final class KeyWeigher {
  /** The most that weighing a key under one rule may take. */
  public static final long MOST_UNITS = WorkBudget.UNITS_PER_MILLISECOND / 2;

  /** What a hit needs, less a margin for rounding. */
  static final double WHOLE = 1 - 1e-9;

  /** More events than this are not weighed one by one. */
  public static final int MOST_EVENTS = 1024;

  /** So few events are weighed again sooner than their distance is found among many rules'. */
  private static final int FEW_EVENTS = 4;

  private KeyWeigher() {}

  /** Whether so much is less than a hit needs, in whichever order it was added up. */
  public static boolean fallsShort(double part) {
    return part < WHOLE - 1e-9;
  }

  /**
   * Whether the key's {@link Distance} rules out a hit in these windows.
   *
   * @param mostAllowed what their allowances may yet rise to
   * @param allowed what the sites may give toward a hit beside their claims and pushed events
   */
  public static boolean isPlainlyClear(
      KeyState key, double mostAllowed, LaneRule rule, Span ends, double allowed, WorkBudget work) {
    Span span = ends.events(rule.withinMs());
    double most = Math.max(allowed, mostAllowed);
    if (hasTooFewSites(key, rule, most)) {
      return true;
    }
    double claimed = claimedPart(key, rule, span);
    if (fallsShort(rule.partOfEvents(key.eventCount()) + claimed + most)) {
      return true;
    }
    if (rule.isCertain()
        && rule.countsSites()
        && key.hasEvents()
        && !hasMoreThan(MOST_EVENTS, key, span)
        && !key.isPaged()) {
      double present = partOfPresentSites(key, rule, span);
      key.notable |= present + mostAllowed >= WHOLE;
      return present + allowed < WHOLE;
    }
    double unseen = claimed + allowed;
    double known = key.hasEvents() ? 1 : 0;
    boolean isClear = known + unseen < WHOLE;
    try {
      Distance distance =
          known > 0 && unseen < WHOLE ? distance(key, rule, span, unseen, work) : null;
      if (distance != null) {
        isClear = distance.rulesOut(rule, unseen, work);
        known = distance.part();
      }
    } catch (RuntimeException stop) {
      rule.noteStop(stop);
      isClear = false;
    }
    key.notable |= claimed + known + mostAllowed >= WHOLE;
    return isClear;
  }

  /** Whether the key has too few sites for a hit, beside others that give so much toward one. */
  public static boolean hasTooFewSites(KeyState key, LaneRule rule, double allowed) {
    return fallsShort(rule.partOfSites(key.parties.size()) + allowed);
  }

  /** Whether the key has over so many events in a span. It then counts as notable. */
  public static boolean hasMoreThan(int events, KeyState key, Span span) {
    boolean tooMany =
        !key.isPaged()
            && key.eventCount() > events
            && PushedEvent.between(key.eventsFrom(span.firstMs()), span.firstMs(), span.lastMs())
                    .size()
                > events;
    key.notable |= tooMany;
    return tooMany;
  }

  /** Whether the {@link #nearness} is infinite. The key's distance tells that of most keys. */
  public static boolean holdsHit(KeyState key, LaneRule rule, Span ends, LongPredicate isAlerted) {
    if (ends.isEmpty() || key.isPaged() || !endsAnyWindow(key, ends)) {
      return false;
    }
    Distance kept = kept(key, rule, ends.events(rule.withinMs()));
    try {
      if (kept != null && kept.rulesOut(rule, 0, WorkBudget.of(MOST_UNITS / 4))) {
        return false;
      }
    } catch (RuntimeException stop) {
      rule.noteStop(stop);
      return false;
    }
    return Double.isInfinite(nearness(key, rule, ends, isAlerted));
  }

  private static boolean endsAnyWindow(KeyState key, Span ends) {
    List<PushedEvent> events = key.eventsFrom(ends.firstMs());
    return !PushedEvent.between(events, ends.firstMs(), ends.lastMs()).isEmpty();
  }

  /**
   * The most that the known events give toward a hit, in a window with one of these ends. It is
   * infinite if they make a hit that has no alert. It only orders the work, so it gives up on a
   * costly key.
   */
  public static double nearness(KeyState key, LaneRule rule, Span ends, LongPredicate isAlerted) {
    if (ends.isEmpty() || key.isPaged() || !key.hasEvents()) {
      return 0;
    }
    Span span = ends.events(rule.withinMs());
    List<PushedEvent> pushed =
        PushedEvent.between(key.eventsFrom(span.firstMs()), span.firstMs(), span.lastMs());
    WorkBudget work = WorkBudget.of(MOST_UNITS / 4);
    List<Event> known = new ArrayList<>();
    DoubleList partsBefore = DoubleArrayList.of(0);
    double most = 0;
    try {
      for (int i = 0, first = 0; i < pushed.size() && pushed.size() <= MOST_EVENTS; i++) {
        if (pushed.get(i).countsFor(rule, work)) {
          Event last = pushed.get(i).event();
          partsBefore.add(partsBefore.getDouble(known.size()) + rule.partOfHit(last));
          known.add(last);
          while (known.get(first).time() <= last.time() - rule.withinMs()) {
            first++;
          }
          double part = partsBefore.getDouble(known.size()) - partsBefore.getDouble(first);
          if (part >= WHOLE
              && last.time() >= ends.firstMs()
              && rule.mayHit(known.subList(first, known.size()), List.of(), work)
              && !isAlerted.test(last.time())) {
            return Double.POSITIVE_INFINITY;
          }
          most = Math.max(most, Math.min(1, part));
        }
      }
    } catch (RuntimeException stop) {
      rule.noteStop(stop);
      return most;
    }
    return most;
  }

  /** The most that the key's events of one instant give toward a hit of any rule. */
  public static double partAt(KeyState key, Lane lane, long timeMs) {
    WorkBudget work = WorkBudget.of(MOST_UNITS / 4);
    double most = 0;
    List<PushedEvent> events = PushedEvent.between(key.eventsFrom(timeMs), timeMs, timeMs);
    for (LaneRule rule : lane.members()) {
      try {
        for (PushedEvent pushed : events) {
          most = Math.max(most, pushed.countsFor(rule, work) ? rule.partOfHit(pushed.event()) : 0);
        }
      } catch (RuntimeException stop) {
        rule.noteStop(stop);
        return most;
      }
    }
    return most;
  }

  /** The key's distance under the rule, if that counts all events of the span. */
  private static @Nullable Distance kept(KeyState key, LaneRule rule, Span span) {
    Distance kept = key.distance(rule.id());
    return kept != null && kept.fromMs <= span.firstMs() ? kept : null;
  }

  /** Null if the events are too many. */
  private static @Nullable Distance distance(
      KeyState key, LaneRule rule, Span span, double unseen, WorkBudget work) {
    Distance kept = kept(key, rule, span);
    if (kept != null && (kept.isCurrentFrom(span.firstMs()) || kept.rulesOut(rule, unseen, work))) {
      return kept;
    }
    List<PushedEvent> newer = key.eventsFrom(span.firstMs());
    List<PushedEvent> pushed = PushedEvent.between(newer, span.firstMs(), span.lastMs());
    if (pushed.size() > MOST_EVENTS) {
      return null;
    }
    Distance distance = Distance.of(rule, span.firstMs(), pushed, unseen, work);
    if ((pushed.size() > FEW_EVENTS || distance.hasHeadroom())
        && !key.isPaged()
        && PushedEvent.indexOf(newer, span.lastMs() + 1) == newer.size()) {
      key.keep(rule.id(), distance);
    }
    return distance;
  }

  /** Notes whether the claims that all rules share are too many for a rule that may yet join. */
  public static void noteSharedClaims(KeyState key, Lane lane, long fromMs) {
    double weight = lane.allowances();
    for (KeyState.Party party : key.parties) {
      weight += WeightLevel.weight(party.terms.shared().highest(fromMs, Time.MAX_TIME));
    }
    key.notable |= weight >= WHOLE;
  }

  /** Notes whether a higher allowance or a new rule could make a hit from this instant on. */
  public static void noteNearness(KeyState key, Lane lane, Roster roster, long fromMs) {
    noteSharedClaims(key, lane, fromMs);
    for (int i = 0; i < lane.members().size() && !key.notable; i++) {
      LaneRule rule = lane.members().get(i);
      key.notable =
          partOfHit(key, rule, Span.from(fromMs)) + lane.allowances(rule, roster) >= WHOLE;
    }
  }

  /** The most that the claims in a span give toward a hit, or at least 1. */
  private static double claimedPart(KeyState key, LaneRule rule, Span span) {
    double part = 0;
    for (int i = 0; i < key.parties.size() && part < 1; i++) {
      KeyState.Party party = key.parties.get(i);
      part +=
          party.isMissing(span.firstMs())
              ? 1
              : rule.partOfHit(party.terms.highest(rule.id(), span.firstMs(), span.lastMs()));
    }
    return part;
  }

  /** Where sites are counted, one with events and a claim gives no more than with either. */
  private static double partOfPresentSites(KeyState key, LaneRule rule, Span span) {
    BitSet seats = new BitSet();
    List<PushedEvent> newer = key.eventsFrom(span.firstMs());
    for (PushedEvent pushed : PushedEvent.between(newer, span.firstMs(), span.lastMs())) {
      if (pushed.columns().covers(rule.columns())) {
        seats.set(pushed.site().seat());
      }
    }
    double part = 0;
    for (KeyState.Party party : key.parties) {
      part +=
          seats.get(party.site.seat()) || party.isMissing(span.firstMs())
              ? rule.partOfSites(1)
              : rule.partOfHit(party.terms.highest(rule.id(), span.firstMs(), span.lastMs()));
    }
    return part;
  }

  /** The most that the claims and the pushed events in a span give toward a hit, or at least 1. */
  static double partOfHit(KeyState key, LaneRule rule, Span span) {
    double part = claimedPart(key, rule, span);
    if (!key.hasEvents() || part >= 1) {
      return part;
    }
    List<PushedEvent> pushed = PushedEvent.between(key.events(), span.firstMs(), span.lastMs());
    part += pushed.size() > MOST_EVENTS ? 1 : 0;
    WorkBudget work = WorkBudget.of(MOST_UNITS);
    try {
      for (int i = 0; i < pushed.size() && part < 1; i++) {
        part += pushed.get(i).countsFor(rule, work) ? rule.partOfHit(pushed.get(i).event()) : 0;
      }
    } catch (RuntimeException stop) {
      rule.noteStop(stop);
      return part + 1;
    }
    return part;
  }
}

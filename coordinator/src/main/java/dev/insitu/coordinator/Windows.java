package dev.insitu.coordinator;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.EventSeries;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The windows of one key under one rule, as far as they are known: the pushed events, and the
 * ceilings over the unseen ones. It finds the window ends at which a hit is not ruled out.
 *
 * <p>More events never lower a probability. So a whole span of ends is ruled out at once if even
 * the union of its windows is no hit, and the search halves a span only where that fails.
 */
final class Windows {
  private static final int SHORTEST_TAIL = 32;

  private final Lane.Member member;
  private final long withinMs;
  private final List<Sighting> known;
  private final List<Event> events;
  private final Map<SiteView, Steps> ceilings;
  private final int cap;
  private final Effort effort;

  /** Counts the events looked at, so that a coordinator can pause between keys. */
  static final class Effort {
    long spent;
  }

  private Windows(
      Lane.Member member,
      List<Sighting> known,
      List<Event> events,
      Map<SiteView, Steps> ceilings,
      int cap,
      Effort effort) {
    this.member = member;
    this.withinMs = member.rule().withinMs();
    this.known = known;
    this.events = events;
    this.cap = cap;
    this.ceilings = ceilings;
    this.effort = effort;
  }

  /** The windows that end in a span, under the rule at this position in the lane. */
  static Windows of(Board board, int position, Dossier dossier, Span ends, Effort effort) {
    Lane.Member member = board.lane().members().get(position);
    long firstMs = ends.firstMs() - member.rule().withinMs() + 1;
    List<Sighting> known = board.known(dossier, firstMs, ends.lastMs());
    known.removeIf(sighting -> (sighting.relevance() >> position & 1) == 0);
    Map<SiteView, Steps> ceilings = board.ceilings(dossier, firstMs, ends.lastMs());
    for (Sighting sighting : known) {
      if (!sighting.site().reachable) {
        // A site that is cut off can't push what passes its ceiling, so it may hold a few more.
        Steps more =
            Steps.NONE.raise(
                Time.floor(sighting.timeMs()),
                Time.ceil(sighting.timeMs() + member.rule().withinMs()),
                board.lane().firstClaim());
        ceilings.merge(sighting.site(), more, Steps::max);
      }
    }
    return new Windows(
        member, known, EventSeries.of(Standpoint.events(known)), ceilings, Level.UNLIMITED, effort);
  }

  /** The events looked at so far, for this key and others. */
  long spent() {
    return effort.spent;
  }

  List<Sighting> known() {
    return known;
  }

  /** The known events of the window that ends at this instant. */
  List<Sighting> window(long endMs) {
    return Sighting.between(known, endMs - withinMs + 1, endMs);
  }

  /** Whether the known events alone make a hit of the window that ends at this instant. */
  boolean isKnownHit(long endMs) {
    List<Event> window = between(endMs - withinMs + 1, endMs);
    return tails(window).stream().anyMatch(member.evaluator()::isHit)
        || member.evaluator().isHit(window);
  }

  private List<Event> between(long firstMs, long lastMs) {
    return events.subList(Sighting.indexOf(known, firstMs), Sighting.indexOf(known, lastMs + 1));
  }

  /** The same, as if the unreachable sites held no unseen event. */
  Windows amongReachable() {
    if (ceilings.keySet().stream().allMatch(site -> site.reachable)) {
      return this;
    }
    Map<SiteView, Steps> reachable = new LinkedHashMap<>(ceilings);
    reachable.keySet().removeIf(site -> !site.reachable);
    return new Windows(member, known, events, reachable, cap, effort);
  }

  /** The same, as if every site kept under this level. */
  Windows under(int level) {
    return new Windows(
        member, known, events, level == Level.NONE ? Map.of() : ceilings, level, effort);
  }

  /** Whether every event of the window that ends at this instant is known. */
  boolean isComplete(long endMs) {
    return !mayHoldUnseen(endMs - withinMs + 1, endMs);
  }

  boolean mayHoldUnseen(long firstMs, long lastMs) {
    for (Steps ceiling : ceilings.values()) {
      if (ceiling.highest(firstMs, lastMs) > Level.NONE) {
        return true;
      }
    }
    return false;
  }

  /** Whether some site is free of all limits at some time. */
  boolean hasUnlimited() {
    return ceilings.values().stream()
        .anyMatch(ceiling -> ceiling.highest(Time.DAWN, Time.FOREVER) == Level.UNLIMITED);
  }

  /** The first stretch of ends, with the same window at each, at which a hit is not ruled out. */
  @Nullable Span firstOpen(Span ends) {
    return search(ends, true);
  }

  @Nullable Span lastOpen(Span ends) {
    return search(ends, false);
  }

  private @Nullable Span search(Span ends, boolean forward) {
    if (ends.isEmpty() || !mayEndIn(ends) || !mayHit(ends)) {
      return null;
    }
    long middleMs = middleChange(ends);
    if (middleMs == Time.FOREVER) {
      return ends;
    }
    Span early = new Span(ends.firstMs(), middleMs - 1);
    Span late = new Span(middleMs, ends.lastMs());
    Span found = search(forward ? early : late, forward);
    return found != null ? found : search(forward ? late : early, forward);
  }

  /** Only a relevant event ends a window. */
  private boolean mayEndIn(Span ends) {
    return !Sighting.between(known, ends.firstMs(), ends.lastMs()).isEmpty()
        || mayHoldUnseen(ends.firstMs(), ends.lastMs());
  }

  private boolean mayHit(Span ends) {
    long firstMs = ends.firstMs() - withinMs + 1;
    Map<String, Double> unseen = new LinkedHashMap<>(2 * ceilings.size());
    ceilings.forEach(
        (site, ceiling) -> {
          int level = Math.min(cap, ceiling.highest(firstMs, ends.lastMs()));
          if (level > Level.NONE) {
            unseen.put(site.name, Level.weight(level));
          }
        });
    List<Event> union = between(firstMs, ends.lastMs());
    for (List<Event> tail : tails(union)) {
      effort.spent += tail.size();
      if (member.evaluator().isHit(tail)) {
        return true;
      }
    }
    effort.spent += 16 + union.size() + ceilings.size();
    return member.mayHit(union, unseen, WorkBudget.unlimited());
  }

  /**
   * Ever longer ends of a crowded window. Far above its threshold, a short one is a hit already.
   */
  static <T> List<List<T>> tails(List<T> window) {
    List<List<T>> tails = new ArrayList<>(0);
    for (int size = SHORTEST_TAIL; 4L * size <= window.size(); size *= 4) {
      tails.add(window.subList(window.size() - size, window.size()));
    }
    return tails;
  }

  /** An end, after the first, at which the window changes: near the middle of all such. */
  private long middleChange(Span ends) {
    List<Sighting> entering = Sighting.between(known, ends.firstMs() + 1, ends.lastMs());
    List<Sighting> leaving =
        Sighting.between(known, ends.firstMs() + 1 - withinMs, ends.lastMs() - withinMs);
    if (entering.size() + leaving.size() > 0) {
      return entering.size() >= leaving.size()
          ? entering.get(entering.size() / 2).timeMs()
          : leaving.get(leaving.size() / 2).timeMs() + withinMs;
    }
    LongList changes = new LongArrayList();
    for (Steps ceiling : ceilings.values()) {
      for (int step = 1; step < ceiling.size(); step++) {
        for (long changeMs : new long[] {ceiling.start(step), ceiling.start(step) + withinMs - 1}) {
          if (changeMs > ends.firstMs() && changeMs <= ends.lastMs()) {
            changes.add(changeMs);
          }
        }
      }
    }
    changes.sort(null);
    return changes.isEmpty() ? Time.FOREVER : changes.getLong(changes.size() / 2);
  }
}

package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Unseen;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.filters.StepComparison;
import dev.insitu.rules.probability.totals.EventSeries;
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
public final class Windows {
  /** What it costs of a {@link WorkBudget} to look at an event or a ceiling. */
  static final long UNITS_PER_EVENT = 50;

  private static final int SHORTEST_TAIL = 32;

  private final LaneRule member;
  private final long withinMs;
  private final List<PushedEvent> known;
  private final List<Event> events;
  private final List<Ceiling> ceilings;
  private final int cap;
  private final EvaluationContext context;
  private final WorkBudget work;

  private Windows(
      LaneRule member,
      List<PushedEvent> known,
      List<Event> events,
      List<Ceiling> ceilings,
      int cap,
      EvaluationContext context,
      WorkBudget work) {
    this.member = member;
    this.withinMs = member.withinMs();
    this.known = known;
    this.events = events;
    this.cap = cap;
    this.ceilings = ceilings;
    this.context = context;
    this.work = work;
  }

  /** The windows that end in a span. */
  public static Windows of(KeySnapshot key, Span ends, WorkBudget work) {
    EvaluationContext context = key.context();
    LaneRule member = key.rule();
    Span span = ends.events(member.withinMs());
    List<PushedEvent> inSpan = PushedEvent.between(key.events(), span.firstMs(), span.lastMs());
    work.charge(UNITS_PER_EVENT * (inSpan.size() + key.ownCeilings().size()));
    List<PushedEvent> known =
        PagedList.filter(
            PagedList.charging(inSpan, work), pushed -> pushed.countsFor(member, work));
    return new Windows(
        member,
        known,
        EventSeries.of(PushedEvent.events(known)),
        ceilingsOf(key, span, known),
        WeightLevel.UNLIMITED,
        context,
        work);
  }

  private static List<Ceiling> ceilingsOf(KeySnapshot key, Span span, List<PushedEvent> known) {
    EvaluationContext context = key.context();
    LaneRule member = key.rule();
    Map<SiteId, Steps> own = key.ownCeilings();
    if (!context.unheard().isEmpty()) {
      own = new LinkedHashMap<>(own);
      int room = KeySnapshot.roomWhenCutOff(member, key.parties());
      for (PushedEvent pushed : known) {
        if (!context.hears(pushed.site())) {
          long untilMs = Time.ceil(pushed.timeMs() + member.withinMs());
          own.put(
              pushed.site(),
              own.getOrDefault(pushed.site(), key.ceilingOf(pushed.site()))
                  .raise(Time.floor(pushed.timeMs()), untilMs, room));
        }
      }
    }
    List<Ceiling> ceilings = Ceiling.ofAll(own, member, context);
    ceilings.removeIf(ceiling -> ceiling.highest(span) == WeightLevel.NONE);
    return ceilings;
  }

  public List<PushedEvent> known() {
    return known;
  }

  boolean isHit(List<PushedEvent> some) {
    return member.evaluator().isHit(eventsOf(some), work);
  }

  double probability(List<PushedEvent> some) {
    return member.evaluator().probability(eventsOf(some), work);
  }

  /**
   * Some of the known events. If they are a whole stretch, evaluators can reuse earlier work on it.
   */
  private List<Event> eventsOf(List<PushedEvent> some) {
    if (known instanceof PagedList<PushedEvent> paged) {
      Integer start = paged.startOf(some);
      return start == null ? PushedEvent.events(some) : events.subList(start, start + some.size());
    }
    work.charge(UNITS_PER_EVENT * some.size());
    int end =
        some.isEmpty() ? 0 : PushedEvent.indexOf(known, some.get(some.size() - 1).timeMs() + 1);
    boolean stretch = end >= some.size();
    for (int i = 0; stretch && i < some.size(); i++) {
      stretch = some.get(i) == known.get(end - some.size() + i);
    }
    return stretch ? events.subList(end - some.size(), end) : PushedEvent.events(some);
  }

  /** The most that the events of the window that ends at this instant weigh, seen or not. */
  public double weight(long endMs) {
    return window(endMs).stream().mapToDouble(pushed -> pushed.weight(member, work)).sum()
        + ceilings.stream()
            .mapToDouble(
                ceiling ->
                    ceiling.sites()
                        * WeightLevel.weight(
                            ceiling.highest(new Span(endMs - withinMs + 1, endMs))))
            .sum();
  }

  /** The known events of the window that ends at this instant. */
  public List<PushedEvent> window(long endMs) {
    return PushedEvent.between(known, endMs - withinMs + 1, endMs);
  }

  /** Whether the known events alone make a hit of the window that ends at this instant. */
  boolean isKnownHit(long endMs) {
    List<Event> window = between(endMs - withinMs + 1, endMs);
    return tails(window).stream().anyMatch(tail -> member.evaluator().isHit(tail, work))
        || member.evaluator().isHit(window, work);
  }

  /**
   * Whether an alert for this hit would show too little, and the sites have more. The exhibits of a
   * pattern should be a hit by themselves, as then they show each step.
   */
  boolean lacksExhibits(long endMs) {
    List<PushedEvent> window = window(endMs);
    if (member.patternEvidence() == null) {
      return PushedEvent.lackExhibits(window, member, work);
    }
    List<PushedEvent> basis = tails(window).stream().filter(this::isHit).findFirst().orElse(window);
    List<PushedEvent> exhibits = PagedList.filter(basis, PushedEvent::isExhibit);
    return exhibits.size() < basis.size() && !isHit(exhibits);
  }

  private List<Event> between(long firstMs, long lastMs) {
    return events.subList(indexOf(firstMs), indexOf(lastMs + 1));
  }

  private int indexOf(long timeMs) {
    return PushedEvent.indexOf(known, timeMs);
  }

  /** The same, as if the unheard sites held no unseen event. */
  Windows amongHeard() {
    if (context.unheard().isEmpty()) {
      return this;
    }
    List<Ceiling> heard = new ArrayList<>(ceilings);
    return heard.removeIf(ceiling -> !ceiling.isHeard())
        ? new Windows(member, known, events, heard, cap, context, work)
        : this;
  }

  /** The same, as if every site kept under this level. */
  public Windows under(int level) {
    return new Windows(
        member,
        known,
        events,
        level == WeightLevel.NONE ? List.of() : ceilings,
        level,
        context,
        work);
  }

  /** The same, as if no site but this one held unseen events from an instant on. */
  public Windows leftTo(@Nullable SiteId site, long fromMs) {
    List<Ceiling> cut =
        ceilings.stream()
            .map(
                it ->
                    site != null && site.equals(it.site())
                        ? it
                        : it.with(it.steps().lower(fromMs, Time.MAX_TIME, WeightLevel.NONE)))
            .toList();
    return new Windows(member, known, events, cut, cap, context, work);
  }

  /** Whether every event of the window that ends at this instant is known. */
  boolean isComplete(long endMs) {
    return !mayHoldUnseen(endMs - withinMs + 1, endMs);
  }

  public boolean mayHoldUnseen(long firstMs, long lastMs) {
    for (Ceiling ceiling : ceilings) {
      if (ceiling.steps().highest(firstMs, lastMs) > WeightLevel.NONE) {
        return true;
      }
    }
    return false;
  }

  /**
   * The first instant from this one on at which an event may be unseen, or {@link Time#MAX_TIME}.
   */
  public long firstUnseenFrom(long timeMs) {
    Steps earlier = Steps.NONE.raise(Time.MIN_TIME, timeMs, WeightLevel.UNLIMITED);
    return ceilings.stream()
        .mapToLong(ceiling -> ceiling.steps().firstAbove(earlier))
        .reduce(Time.MAX_TIME, Math::min);
  }

  /**
   * The most steps of a pattern that the unseen events of these windows are expected to satisfy.
   */
  public double unseenSteps(Span ends) {
    return ceilings.stream()
        .mapToDouble(it -> it.sites() * member.stepsUnder(it.highest(ends.events(withinMs))))
        .sum();
  }

  /** Whether some site is free of all limits at some time. */
  public boolean hasUnlimited() {
    return ceilings.stream()
        .anyMatch(ceiling -> ceiling.highest(Span.from(Time.MIN_TIME)) == WeightLevel.UNLIMITED);
  }

  /**
   * Whether some site is free of all limits in these windows, and yet they are ruled out if the
   * other sites hold no unseen event.
   */
  public boolean isRuledOutByLimitedSites(Span ends) {
    Span span = ends.events(withinMs);
    List<Ceiling> unlimited =
        ceilings.stream()
            .filter(ceiling -> ceiling.highest(span) == WeightLevel.UNLIMITED)
            .toList();
    return !unlimited.isEmpty()
        && new Windows(member, known, events, unlimited, cap, context, work).firstOpen(ends)
            == null;
  }

  /** The first stretch of ends, with the same window at each, at which a hit is not ruled out. */
  public @Nullable Span firstOpen(Span ends) {
    return search(ends, true);
  }

  public @Nullable Span lastOpen(Span ends) {
    return search(ends, false);
  }

  private @Nullable Span search(Span ends, boolean forward) {
    if (ends.isEmpty() || !mayEndIn(ends) || !mayHit(ends)) {
      return null;
    }
    long middleMs = middleChange(ends);
    if (middleMs == Time.MAX_TIME) {
      return ends;
    }
    Span early = new Span(ends.firstMs(), middleMs - 1);
    Span late = new Span(middleMs, ends.lastMs());
    Span found = search(forward ? early : late, forward);
    return found != null ? found : search(forward ? late : early, forward);
  }

  /** Only a relevant event makes a window. */
  private boolean mayEndIn(Span ends) {
    long firstMs = ends.firstMs() - member.rule().leadMs();
    long lastMs = ends.lastMs() - member.rule().leadMs();
    return mayHoldUnseen(firstMs, lastMs) || indexOf(firstMs) < indexOf(lastMs + 1);
  }

  private boolean mayHit(Span ends) {
    long firstMs = ends.firstMs() - withinMs + 1;
    List<Unseen> unseen = new ArrayList<>(ceilings.size());
    for (Ceiling ceiling : ceilings) {
      int level = Math.min(cap, ceiling.steps().highest(firstMs, ends.lastMs()));
      if (level > WeightLevel.NONE) {
        SiteId site = ceiling.site();
        unseen.add(
            new Unseen(
                site == null ? null : site.name(), WeightLevel.weight(level), ceiling.sites()));
      }
    }
    List<Event> union = between(firstMs, ends.lastMs());
    for (List<Event> tail : tails(union)) {
      if (member.evaluator().isHit(tail, work)) {
        return true;
      }
    }
    work.charge(UNITS_PER_EVENT * (16 + ceilings.size()));
    return member.mayHit(union, unseen, work)
        && (unseen.isEmpty() || mayMatch(union, new Span(firstMs, ends.lastMs())));
  }

  /** Whether the comparison of two steps may hold, given when and where events may be unseen. */
  private boolean mayMatch(List<Event> union, Span span) {
    StepComparison comparison = member.comparison();
    if (comparison == null) {
      return true;
    }
    List<StepComparison.Box> unseen = new ArrayList<>();
    for (Ceiling ceiling : ceilings) {
      Steps steps = ceiling.steps();
      SiteId site = ceiling.site();
      for (int step = steps.stepAt(span.firstMs()); step <= steps.stepAt(span.lastMs()); step++) {
        int level = Math.min(cap, steps.level(step));
        if (WeightLevel.weight(level) < member.heaviest()) {
          continue;
        } else if (site == null) {
          return true;
        }
        Span own = span.within(steps.start(step), steps.end(step) - 1);
        unseen.add(member.unseenAt(site.name(), own.firstMs(), own.lastMs(), level));
      }
    }
    return comparison.mayMatch(unseen, union, work) || member.evaluator().isHit(union, work);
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
    int firstEntering = indexOf(ends.firstMs() + 1);
    int entering = indexOf(ends.lastMs() + 1) - firstEntering;
    int firstLeaving = indexOf(ends.firstMs() + 1 - withinMs);
    int leaving = indexOf(ends.lastMs() + 1 - withinMs) - firstLeaving;
    if (entering + leaving > 0) {
      return entering >= leaving
          ? known.get(firstEntering + entering / 2).timeMs()
          : known.get(firstLeaving + leaving / 2).timeMs() + withinMs;
    }
    LongList changes = new LongArrayList();
    for (Ceiling each : ceilings) {
      Steps ceiling = each.steps();
      for (int step = 1; step < ceiling.size(); step++) {
        for (long changeMs : new long[] {ceiling.start(step), ceiling.start(step) + withinMs - 1}) {
          if (changeMs > ends.firstMs() && changeMs <= ends.lastMs()) {
            changes.add(changeMs);
          }
        }
      }
    }
    changes.sort(null);
    return changes.isEmpty() ? Time.MAX_TIME : changes.getLong(changes.size() / 2);
  }
}

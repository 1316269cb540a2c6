package dev.insitu.rules.probability.patterns;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.predicates.Odds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the events that show how a pattern matched. Weights can't do that, as a filter weighs
 * only one step. Safe for concurrent use.
 */
public final class PatternEvidence {
  /** A match is first looked for among so many of the likeliest events of each step. */
  private static final int CANDIDATES_PER_STEP = 3;

  /** Up to so many events are eliminated one by one, and more in blocks. */
  private static final int MOST_ONE_BY_ONE = 12;

  /** After this much work, the search for the likeliest match settles for any. */
  private static final long QUICK_SEARCH_UNITS = 5 * WorkBudget.UNITS_PER_MILLISECOND;

  /** Of a paged window, the match is chosen among no more events than this. */
  private static final int MOST_NARROWED = 1_024;

  private final Evaluator evaluator;

  /** One for each step. Steps with the same predicate share theirs. */
  private final List<Odds> steps;

  private PatternEvidence(Rule rule, Evaluator evaluator, List<Rule.Step> steps) {
    Map<Predicate, Odds> odds = new HashMap<>();
    this.evaluator = evaluator;
    this.steps =
        steps.stream()
            .map(step -> odds.computeIfAbsent(step.predicate(), test -> new Odds(rule, test)))
            .toList();
  }

  /** Null unless the rule is a pattern. */
  public static @Nullable PatternEvidence of(Rule rule, Evaluator evaluator) {
    if (rule.body() instanceof Rule.Pattern pattern) {
      return new PatternEvidence(rule, evaluator, pattern.steps());
    }
    return rule.body() instanceof Rule.Sequence sequence
        ? new PatternEvidence(rule, evaluator, sequence.steps())
        : null;
  }

  public int steps() {
    return steps.size();
  }

  /**
   * The likeliest event for each step in turn, then the next likeliest, and so on. Of events that
   * are equally likely the first step takes the earliest, and the others the latest.
   */
  public <T> List<T> likeliest(List<T> items, Function<T, Event> eventOf, int perStep) {
    List<Event> events = items.stream().map(eventOf).toList();
    return likeliest(events, perStep).stream().map(items::get).toList();
  }

  private Set<Integer> likeliest(List<Event> events, int perStep) {
    Map<Odds, List<Integer>> latestFirst = new HashMap<>();
    List<List<Integer>> rankings = new ArrayList<>();
    for (Odds step : steps) {
      rankings.add(
          rankings.isEmpty()
              ? ranking(step, events, 1)
              : latestFirst.computeIfAbsent(step, odds -> ranking(odds, events, -1)));
    }
    Set<Integer> chosen = new LinkedHashSet<>();
    for (int round = 0; round < perStep; round++) {
      for (List<Integer> ranking : rankings) {
        ranking.stream()
            .filter(event -> !chosen.contains(event))
            .findFirst()
            .ifPresent(chosen::add);
      }
    }
    return chosen;
  }

  private static List<Integer> ranking(Odds step, List<Event> events, int direction) {
    double[] chances = events.stream().mapToDouble(step::chance).toArray();
    return IntStream.range(0, chances.length)
        .filter(event -> chances[event] > 0)
        .boxed()
        .sorted(
            Comparator.<Integer>comparingDouble(event -> -chances[event])
                .thenComparingLong(event -> direction * events.get(event).time()))
        .toList();
  }

  /**
   * All of the events, those that a match needs most first. If they hold a match, then the first
   * {@link #steps} of them do.
   *
   * @param items relevant events of one window, in time order
   * @param work if it runs out, the likeliest events of each step come first instead
   */
  public <T> List<T> matchFirst(List<T> items, Function<T, Event> eventOf, WorkBudget work) {
    if (items.size() <= steps.size()) {
      return items;
    }
    List<Event> events = items.stream().map(eventOf).toList();
    List<Integer> all = IntStream.range(0, events.size()).boxed().toList();
    Set<Integer> likeliest = likeliest(events, CANDIDATES_PER_STEP);
    Set<Integer> order = new LinkedHashSet<>();
    try {
      List<Integer> candidates = likeliest.stream().sorted().toList();
      boolean suffice = evaluator.isHit(at(candidates, events), work);
      order.addAll(eliminate(suffice ? candidates : all, events, work));
    } catch (WorkBudget.Exceeded tooCostly) {
      order.addAll(likeliest);
    }
    order.addAll(all);
    return order.stream().map(items::get).toList();
  }

  /**
   * The same, but if the first so many items hold no match when the quick search is over, it goes
   * on for as long as it takes.
   *
   * @throws WorkBudget.Exceeded if that takes more than {@code work} allows
   */
  public <T> List<T> matchAmongFirst(
      int count, List<T> items, Function<T, Event> eventOf, WorkBudget work) {
    if (items instanceof PagedList<T> paged) {
      return matchAmongFirst(count, narrow(paged, eventOf, work), eventOf, work);
    }
    WorkBudget quick = WorkBudget.of(QUICK_SEARCH_UNITS);
    List<T> ranked = matchFirst(items, eventOf, quick);
    work.charge(quick.spent());
    if (ranked.size() <= count) {
      return ranked;
    }
    List<Event> first =
        ranked.stream()
            .limit(count)
            .map(eventOf)
            .sorted(Comparator.comparingLong(Event::time))
            .toList();
    if (evaluator.probability(first, work) > 0) {
      return ranked;
    }
    List<Integer> all = IntStream.range(0, items.size()).boxed().toList();
    return eliminate(all, items.stream().map(eventOf).toList(), work).stream()
        .map(items::get)
        .toList();
  }

  /**
   * Backward elimination: takes away the block of events that the probability misses least, until
   * one for each step is left. There are more blocks than steps, so some block holds no part of a
   * given match, and a match always remains. Returns the survivors, and then the last to go first.
   */
  private List<Integer> eliminate(List<Integer> candidates, List<Event> events, WorkBudget work) {
    List<Integer> kept = new ArrayList<>(candidates);
    List<Integer> eliminated = new ArrayList<>();
    double probability = evaluator.probability(at(kept, events), work);
    while (kept.size() > steps.size()) {
      int blocks = kept.size() <= MOST_ONE_BY_ONE ? kept.size() : steps.size() + 1;
      int spared = 0;
      double best = -1;
      for (int block = 0; block < blocks && best < probability; block++) {
        List<Integer> rest = new ArrayList<>(kept);
        block(rest, block, blocks).clear();
        double without = evaluator.probability(at(rest, events), work);
        if (without > best) {
          spared = block;
          best = without;
        }
      }
      eliminated.addAll(0, block(kept, spared, blocks));
      block(kept, spared, blocks).clear();
      probability = best;
    }
    kept.addAll(eliminated);
    return kept;
  }

  /** Eliminates blocks of paged items in the same way, until the rest are few enough to hold. */
  private <T> List<T> narrow(PagedList<T> items, Function<T, Event> eventOf, WorkBudget work) {
    PagedList<T> kept = items;
    int blocks = steps.size() + 1;
    double probability = evaluator.probability(kept.map(eventOf), work);
    while (kept.size() > Math.max(blocks, Math.min(MOST_NARROWED, items.mostHeld()))) {
      PagedList<T> likeliest = kept;
      double best = -1;
      long size = kept.size();
      for (int block = 0; block < blocks && best < probability; block++) {
        PagedList<T> rest =
            kept.without((int) (size * block / blocks), (int) (size * (block + 1) / blocks));
        double without = evaluator.probability(rest.map(eventOf), work);
        if (without > best) {
          likeliest = rest;
          best = without;
        }
      }
      kept = likeliest;
      probability = best;
    }
    return List.copyOf(kept);
  }

  private static List<Integer> block(List<Integer> all, int block, int blocks) {
    return all.subList(all.size() * block / blocks, all.size() * (block + 1) / blocks);
  }

  private static List<Event> at(List<Integer> positions, List<Event> events) {
    return positions.stream().map(events::get).toList();
  }
}

package dev.insitu.rules.judge;

import dev.insitu.rules.Event;
import dev.insitu.rules.Exact;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Judge;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Ties;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Threshold;
import dev.insitu.rules.probability.predicates.Condition;
import dev.insitu.rules.probability.predicates.Ways;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Judges a pattern that may have negated steps, or be strict. */
public final class StepsJudge implements Judge {
  private static final long UNITS_A_PATH = 60;

  /** A partial match, and the chance that its own events take their steps and none ends it. */
  private record Path(double chance, List<Judge.Role> roles) {}

  private final Exact.Steps body;
  private final StepGraph graph;
  private final Ways ways;
  private final List<Condition> predicates;
  private final Threshold threshold;
  private final Rule rule;

  /** It is compiled for the first alert, which sites never raise. */
  private volatile @Nullable Ties ties;

  /** The envelope, if it is all that the pattern asks for. */
  private final @Nullable Judge plain;

  /** Whether only the first step is uncertain, and each event that may take it is tried alone. */
  private final boolean triesEachStart;

  public StepsJudge(Rule rule, Exact.Steps body) {
    this.body = body;
    graph = new StepGraph(body);
    ways = new Ways(rule, new Predicate.Always(), List.of(), graph.predicates);
    predicates = graph.predicates.stream().map(it -> Condition.of(it, true)).toList();
    threshold = Threshold.of(rule);
    this.rule = rule;
    plain = body.isPlain() ? Judge.of(rule.envelope()) : null;
    triesEachStart =
        body.endsInAbsence()
            && !body.links().isEmpty()
            && Expressions.operands(graph.predicates.get(0))
                .flatMapToInt(operand -> Expressions.columns(operand).stream())
                .anyMatch(column -> !rule.stream().columns().get(column).type().isCertain());
  }

  @Override
  public Judge.Series over(List<Event> events, WorkBudget work) {
    return plain != null ? plain.over(events, work) : new Scans(events, work);
  }

  private final class Scans implements Judge.Series {
    private final List<Event> events;
    private final WorkBudget work;

    // No window between these positions is a hit.
    private int clearFrom;
    private int clearUntil;

    Scans(List<Event> events, WorkBudget work) {
      this.events = events;
      this.work = work;
    }

    @Override
    public double probability(int from, int until) {
      return triesEachStart
          ? ofAnyStart(events.subList(from, until))
          : scan(from, until).probability();
    }

    /**
     * Events before or after a match can't undo it, unless it ends in an absence. So one scan that
     * goes on beyond its window also rules out the later windows that it covers.
     */
    @Override
    public boolean isHit(int from, int until) {
      if (body.endsInAbsence()) {
        return probability(from, until) >= threshold.exact();
      } else if (from < clearFrom || until > clearUntil) {
        clearFrom = from;
        clearUntil =
            from
                + scan(from, until + Math.min(events.size() - until, until - from))
                    .countBelow(threshold.exact());
      }
      return until > clearUntil;
    }

    private StepScan scan(int from, int until) {
      return new StepScan(
          body,
          graph,
          events.subList(from, until),
          position -> waysOf(events.get(from + position), work),
          work);
    }

    private double ofAnyStart(List<Event> window) {
      Map<BitSet, Double> starts = Map.of(BitSet.valueOf(new long[] {1}), 1.0);
      int after = 1;
      while (after < window.size() && window.get(after).time() == window.get(0).time()) {
        after++;
      }
      double none = 1;
      for (int start = 0; start < after; start++) {
        List<Event> rest = window.subList(start, window.size());
        int beside = after - start;
        IntFunction<Map<BitSet, Double>> alone =
            position ->
                position == 0
                    ? starts
                    : position < beside
                        ? Map.of(new BitSet(), 1.0)
                        : waysOf(rest.get(position), work);
        double chance = chancesOf(rest.get(0), work)[0];
        none *=
            chance == 0
                ? 1
                : 1 - chance * new StepScan(body, graph, rest, alone, work).probability();
      }
      return 1 - none;
    }
  }

  private Map<BitSet, Double> waysOf(Event event, WorkBudget work) {
    Map<BitSet, Double> chances = new LinkedHashMap<>(4);
    ways.forEach(
        event,
        work,
        (world, chance) -> {
          BitSet holding = new BitSet();
          for (int i = 0; i < predicates.size(); i++) {
            holding.set(i, predicates.get(i).holds(world));
          }
          chances.merge(holding, chance, Double::sum);
        });
    return chances;
  }

  /** The chance of each predicate by itself. */
  private double[] chancesOf(Event event, WorkBudget work) {
    double[] chances = new double[predicates.size()];
    waysOf(event, work)
        .forEach((holding, chance) -> holding.stream().forEach(i -> chances[i] += chance));
    return chances;
  }

  @Override
  public boolean makesWindow(Event event, WorkBudget work) {
    if (!body.endsInAbsence()) {
      return true;
    }
    double[] chances = chancesOf(event, work);
    return graph.nodes.get(0).moves().stream().anyMatch(move -> chances[move.test().own()] > 0);
  }

  @Override
  public double standing(List<Event> latest, WorkBudget work) {
    if (!body.endsInAbsence()) {
      return probability(latest, work);
    }
    Judge.Series series = over(latest, work);
    double highest = 0;
    for (int start = 0; start < latest.size() && highest < 1; start++) {
      if (start == 0 || latest.get(start).time() > latest.get(start - 1).time()) {
        highest = Math.max(highest, series.probability(start, latest.size()));
      }
    }
    return highest;
  }

  /**
   * Keeps the likeliest path to each partial match, and of equally likely ones the first of the
   * latest instant.
   */
  @Override
  public List<Judge.Role> match(List<Event> window, WorkBudget work) {
    PartialMatches partials = new PartialMatches(graph, window, work);
    Map<Integer, Path> old = new TreeMap<>();
    for (int position = 0; position < window.size(); ) {
      Map<Integer, Path> kept = new TreeMap<>(old);
      Map<Integer, Path> made = new TreeMap<>();
      if (position == 0 || !body.endsInAbsence()) {
        old.put(PartialMatches.START, new Path(1, List.of()));
      }
      long timeMs = window.get(position).time();
      for (; position < window.size() && window.get(position).time() == timeMs; position++) {
        Event event = window.get(position);
        double[] chances = chancesOf(event, work);
        work.charge(UNITS_A_PATH * (1 + old.size()));
        for (Map.Entry<Integer, Path> path : old.entrySet()) {
          int partial = path.getKey();
          for (StepGraph.Move move : partials.nodeOf(partial).moves()) {
            if (chances[move.test().own()] > 0 && partials.compares(partial, move.test(), event)) {
              List<Judge.Role> roles = new ArrayList<>(path.getValue().roles());
              roles.add(new Judge.Role(position, move.step()));
              made.merge(
                  partials.after(partial, move, position),
                  new Path(path.getValue().chance() * chances[move.test().own()], roles),
                  (first, next) -> likelier(next, first));
            }
          }
        }
        kept.replaceAll(
            (partial, path) ->
                partials
                    .nodeOf(partial)
                    .absent()
                    .filter(
                        absent ->
                            chances[absent.own()] > 0 && partials.compares(partial, absent, event))
                    .map(
                        absent ->
                            new Path(path.chance() * (1 - chances[absent.own()]), path.roles()))
                    .orElse(path));
      }
      kept.entrySet()
          .removeIf(
              path ->
                  path.getValue().chance() <= 0
                      || (body.strict() && path.getKey() < partials.firstWhole()));
      made.forEach((partial, path) -> kept.merge(partial, path, StepsJudge::likelier));
      old = kept;
    }
    return old.entrySet().stream()
        .filter(path -> path.getKey() >= partials.firstWhole())
        .map(Map.Entry::getValue)
        .reduce(StepsJudge::likelier)
        .map(Path::roles)
        .orElse(List.of());
  }

  @Override
  public List<Judge.Role> shown(List<Event> window, WorkBudget work) {
    List<Judge.Role> match = match(window, work);
    if (!body.strict() && body.absences().isEmpty()) {
      return match;
    }
    Ties known = Objects.requireNonNullElseGet(ties, () -> Ties.of(rule, body));
    ties = known;
    return known.withSpared(match, window, work);
  }

  private static Path likelier(Path earlier, Path later) {
    return later.chance() >= earlier.chance() ? later : earlier;
  }
}

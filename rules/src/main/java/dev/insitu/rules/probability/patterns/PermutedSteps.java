package dev.insitu.rules.probability.patterns;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule.Step;
import dev.insitu.rules.Schema;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.predicates.Condition;
import dev.insitu.rules.probability.predicates.Odds;
import dev.insitu.rules.probability.predicates.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Evaluates stages whose steps come in any order. It is best to finish each stage as early as
 * possible. Within a stage an event may suit several steps, so a world's state is all the subsets
 * of the steps that it could have taken by now. A subset is a number, and a state has a bit for
 * each.
 */
public final class PermutedSteps implements SequenceEvaluator.Reading {
  private static final int NOTHING_TAKEN = 1;
  private static final int TRANSITION_UNITS = 60;

  private final List<Event> events;

  /** For each stage and event, the probability that the event suits exactly each subset. */
  private final List<double[][]> suits = new ArrayList<>();

  PermutedSteps(List<List<Step>> stages, List<Odds> odds, List<Event> events, WorkBudget work) {
    this.events = events;
    for (int stage = 0; stage < stages.size(); stage++) {
      int first = stages.indexOf(stages.get(stage));
      suits.add(first < stage ? suits.get(first) : read(stages.get(stage), odds.get(stage), work));
    }
  }

  /** A stage of several steps settles all that they read, since one event may suit several. */
  public static Odds odds(Schema stream, List<String> sites, List<Step> stage) {
    return stage.size() == 1
        ? new Odds(stream, sites, stage.get(0).predicate())
        : new Odds(
            stream,
            sites,
            new Predicate.Always(),
            List.of(),
            stage.stream().map(Step::predicate).toList());
  }

  private double[][] read(List<Step> stage, Odds odds, WorkBudget work) {
    List<Condition> tests = tests(stage, odds);
    double[][] read = new double[events.size()][];
    for (int event = 0; event < read.length; event++) {
      read[event] = suits(tests, odds, events.get(event), work);
    }
    return read;
  }

  static List<Condition> tests(List<Step> stage, Odds odds) {
    return stage.stream().map(step -> odds.condition(step.predicate())).toList();
  }

  static double[] suits(List<Condition> tests, Odds odds, Event event, WorkBudget work) {
    work.charge((long) TRANSITION_UNITS * tests.size() + odds.cost(event));
    double[] chances = new double[1 << tests.size()];
    double any =
        odds.forEachWay(
            event,
            (chance, world) -> chances[tests.size() == 1 ? 1 : suited(tests, world)] += chance);
    chances[0] += 1 - any;
    return chances;
  }

  private static int suited(List<Condition> tests, World world) {
    int subset = 0;
    for (int step = 0; step < tests.size(); step++) {
      subset |= tests.get(step).holds(world) ? 1 << step : 0;
    }
    return subset;
  }

  @Override
  public double probability(int from, int until, WorkBudget work) {
    List<Map<Integer, Double>> states = firstStates(suits.size());
    for (int first = from, next; first < until; first = next) {
      next = SequenceEvaluator.endOfInstant(events, first, until);
      work.charge(suits.size());
      // From the last stage to the first, so that no world takes two steps at one instant.
      for (int stage = suits.size() - 1; stage >= 0; stage--) {
        if (!states.get(stage).isEmpty()) {
          double[] offered = offered(suits.get(stage), first, next, work);
          states.set(stage, advance(states.get(stage), offered, states.get(stage + 1), work));
        }
      }
    }
    return Math.min(1, states.get(suits.size()).getOrDefault(NOTHING_TAKEN, 0.0));
  }

  /** The probability that these events take every step. It holds none of them. */
  static double fold(
      List<List<Step>> stages, List<Odds> odds, List<Event> events, WorkBudget work) {
    List<Map<Integer, Double>> states = firstStates(stages.size());
    List<List<Condition>> tests = new ArrayList<>();
    for (int stage = 0; stage < stages.size(); stage++) {
      tests.add(tests(stages.get(stage), odds.get(stage)));
    }
    for (int first = 0, next; first < events.size(); first = next) {
      next = SequenceEvaluator.endOfInstant(events, first, events.size());
      for (int stage = stages.size() - 1; stage >= 0; stage--) {
        if (!states.get(stage).isEmpty()) {
          double[] offered = suits(tests.get(stage), odds.get(stage), events.get(first), work);
          for (int event = first + 1; event < next; event++) {
            work.charge((long) offered.length * offered.length);
            offered =
                joined(offered, suits(tests.get(stage), odds.get(stage), events.get(event), work));
          }
          states.set(stage, advance(states.get(stage), offered, states.get(stage + 1), work));
        }
      }
    }
    return Math.min(1, states.get(stages.size()).getOrDefault(NOTHING_TAKEN, 0.0));
  }

  /** For each stage and for the end, the weight of each state before any event. */
  private static List<Map<Integer, Double>> firstStates(int stages) {
    List<Map<Integer, Double>> states = new ArrayList<>();
    for (int stage = 0; stage <= stages; stage++) {
      states.add(new TreeMap<>());
    }
    states.get(0).put(NOTHING_TAKEN, 1.0);
    return states;
  }

  /** The probability that the events of one instant together suit exactly each subset. */
  private static double[] offered(double[][] suits, int from, int until, WorkBudget work) {
    double[] offered = suits[from];
    work.charge((long) offered.length * offered.length * (until - from));
    for (int event = from + 1; event < until; event++) {
      offered = joined(offered, suits[event]);
    }
    return offered;
  }

  private static double[] joined(double[] offered, double[] suits) {
    double[] joined = new double[offered.length];
    for (int before = 0; before < offered.length; before++) {
      for (int more = 0; more < offered.length; more++) {
        joined[before | more] += offered[before] * suits[more];
      }
    }
    return joined;
  }

  /** Returns the states that stay in the stage, and adds those that finish it to the next one. */
  private static Map<Integer, Double> advance(
      Map<Integer, Double> states, double[] offered, Map<Integer, Double> later, WorkBudget work) {
    work.charge((long) TRANSITION_UNITS * states.size() * offered.length);
    Map<Integer, Double> staying = new TreeMap<>();
    states.forEach(
        (state, weight) -> {
          for (int suited = 0; suited < offered.length; suited++) {
            if (weight * offered[suited] > 0) {
              int after = take(state, suited);
              boolean finished = after >> (offered.length - 1) != 0;
              (finished ? later : staying)
                  .merge(finished ? NOTHING_TAKEN : after, weight * offered[suited], Double::sum);
            }
          }
        });
    return staying;
  }

  /** The state with every subset extended by each one of the suited steps. */
  private static int take(int state, int suited) {
    int after = state;
    for (int subsets = state; subsets != 0; subsets &= subsets - 1) {
      for (int steps = suited; steps != 0; steps &= steps - 1) {
        after |= 1 << (Integer.numberOfTrailingZeros(subsets) | Integer.lowestOneBit(steps));
      }
    }
    return after;
  }
}

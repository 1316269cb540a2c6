package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Exact;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A pattern whose partial matches can be ended, by a negated step or under STRICT by any event. It
 * carries the distribution of the set of those that are alive through the events.
 */
final class StepsModel extends JudgedModel {
  private static final double NEGLIGIBLE = 1e-24;

  /** The steps that it has taken, and the events of those that are yet to be compared with. */
  private record Partial(BitSet taken, Map<Integer, Event> remembered) {}

  /** The partial matches from before the instant in hand, those of them that last, and new ones. */
  private record State(Set<Partial> old, Set<Partial> lasting, Set<Partial> made) {
    Set<Partial> alive() {
      Set<Partial> alive = new HashSet<>(lasting);
      alive.addAll(made);
      return alive;
    }
  }

  private final Exact.Steps body;
  private final List<Rule.Step> steps;

  private final Worlds worlds;

  /** The columns that links read, with the site and the time if they do. */
  private final Set<Integer> compared = new HashSet<>();

  /** For each step and for the end, the number of steps in earlier stages. */
  private final List<Integer> stepsBefore = new ArrayList<>();

  /** By the number of steps before them. */
  private final Map<Integer, Exact.Absence> absences = new HashMap<>();

  StepsModel(Model envelope, Exact.Steps body) {
    super(envelope, body);
    this.body = body;
    steps = body.sequence().steps();

    worlds = new Worlds(new Predicate.Always(), body.operands());
    body.links().stream()
        .flatMap(link -> Expressions.operands(link.test()))
        .forEach(operand -> Expressions.forEachLeaf(operand, this::noteCompared));
    List<List<Rule.Step>> stages = body.sequence().stages();
    stages.forEach(
        stage -> stepsBefore.addAll(Collections.nCopies(stage.size(), stepsBefore.size())));
    stepsBefore.add(steps.size());
    for (Exact.Absence absence : body.absences()) {
      absences.put(stages.subList(0, absence.stage()).stream().mapToInt(List::size).sum(), absence);
    }
  }

  private void noteCompared(Predicate.Operand leaf) {
    if (leaf instanceof Predicate.ColumnRef own) {
      compared.add(own.column());
    } else if (leaf instanceof Predicate.EarlierRef earlier) {
      compared.add(earlier.column());
    }
  }

  /**
   * The event without what no link reads. Those that compare alike then make one partial match,
   * where each subset of them would be a state of its own.
   */
  private Event asCompared(Event event) {
    return new Event(
        compared.contains(Predicate.TIME) ? event.time() : 0,
        compared.contains(Predicate.SITE) ? event.site() : "",
        IntStream.range(0, event.values().size())
            .mapToObj(column -> compared.contains(column) ? event.value(column) : Value.ABSENT)
            .toList());
  }

  @Override
  public boolean makesWindow(Event event) {
    boolean[] starts = {!body.endsInAbsence()};
    if (body.endsInAbsence()) {
      List<Rule.Step> first = body.sequence().stages().get(0);
      worlds.forEach(
          event,
          (world, weight) ->
              starts[0] |= first.stream().anyMatch(step -> Worlds.holds(step.predicate(), world)));
    }
    return starts[0];
  }

  @Override
  public double probability(List<Event> window) {
    return scanOf(window).probability();
  }

  private Scan scanOf(Iterable<Event> window) {
    Scan scan = new Scan();
    for (Iterator<Event> each = window.iterator(); each.hasNext() && !scan.states.isEmpty(); ) {
      scan.take(each.next());
    }
    return scan;
  }

  /** Expiry only takes matches away, so a scan that forgets nothing gives an upper bound. */
  @Override
  Tracker tracker() {
    return new Tracker() {
      private Scan unforgetting = new Scan();

      @Override
      public void add(Event newest) {
        if (!body.endsInAbsence()) {
          unforgetting.take(newest);
        }
      }

      @Override
      public void remove(Event oldest) {}

      @Override
      public boolean reaches(double target, Iterable<Event> window) {
        if (body.endsInAbsence() || unforgetting.probability() >= 0.999_999 * target) {
          unforgetting = scanOf(window);
        }
        return unforgetting.probability() >= target;
      }
    };
  }

  private final class Scan {
    private Map<State, Double> states = Map.of(new State(Set.of(), Set.of(), Set.of()), 1.0);
    private long nowMs = Long.MIN_VALUE;
    private double matched;

    double probability() {
      double alive = 0;
      for (Map.Entry<State, Double> state : states.entrySet()) {
        alive += body.endsInAbsence() && hasWhole(state.getKey().alive()) ? state.getValue() : 0;
      }
      return Math.min(1, matched + alive);
    }

    void take(Event event) {
      if (event.time() > nowMs) {
        beginInstant(nowMs == Long.MIN_VALUE || !body.endsInAbsence());
        nowMs = event.time();
      }
      Map<State, Double> next = new LinkedHashMap<>();
      Event asCompared = asCompared(event);
      worlds.forEach(
          event,
          (world, chance) ->
              states.forEach(
                  (state, weight) -> {
                    State later = after(state, asCompared, world);
                    if (!body.endsInAbsence() && hasWhole(later.made())) {
                      matched += weight * chance;
                    } else if (weight * chance > NEGLIGIBLE) {
                      next.merge(later, weight * chance, Double::sum);
                    }
                  }));
      states = next;
    }

    private void beginInstant(boolean mayStart) {
      Map<State, Double> next = new LinkedHashMap<>();
      states.forEach(
          (state, weight) -> {
            Set<Partial> old = state.alive();
            if (mayStart) {
              old.add(new Partial(new BitSet(), Map.of()));
            }
            // A partial match that nothing can end makes those of earlier stages needless.
            int safe =
                old.stream()
                    .filter(it -> !canEnd(it) && it.remembered().isEmpty())
                    .mapToInt(it -> stage(it))
                    .max()
                    .orElse(0);
            old.removeIf(it -> stage(it) < safe);
            Set<Partial> lasting = new HashSet<>(old);
            lasting.removeIf(
                it -> it.taken().isEmpty() || (body.strict() && stage(it) < steps.size()));
            if (!old.isEmpty()) {
              next.merge(new State(old, lasting, Set.of()), weight, Double::sum);
            }
          });
      states = next;
    }
  }

  private State after(State state, Event event, Row world) {
    Set<Partial> lasting = new HashSet<>(state.lasting());
    lasting.removeIf(
        partial -> {
          Exact.Absence absence = absences.get(partial.taken().cardinality());
          return absence != null
              && Worlds.holds(absence.step().predicate(), world)
              && absence.link().stream()
                  .allMatch(
                      link -> compares(link, event, partial.remembered().get(link.earlier())));
        });
    Set<Partial> made = new HashSet<>(state.made());
    for (int step = 0; step < steps.size(); step++) {
      if (Worlds.holds(steps.get(step).predicate(), world)) {
        for (Partial partial : state.old()) {
          extend(partial, step, event, made);
        }
      }
    }
    return new State(state.old(), lasting, made);
  }

  private void extend(Partial partial, int step, Event event, Set<Partial> made) {
    if (partial.taken().get(step) || stepsBefore.get(step) != stage(partial)) {
      return;
    }
    Map<Integer, Event> events = new HashMap<>(partial.remembered());
    events.put(step, event);
    if (body.sequence().links().stream()
        .allMatch(link -> compares(link, events.get(link.step()), events.get(link.earlier())))) {
      BitSet taken = (BitSet) partial.taken().clone();
      taken.set(step);
      BitSet remembered = body.remembered(taken);
      events.keySet().removeIf(it -> !remembered.get(it));
      made.add(new Partial(taken, events));
    }
  }

  /** A link that lacks one of its events has been tested already, or is yet to be. */
  private static boolean compares(Rule.Link link, @Nullable Event own, @Nullable Event earlier) {
    return own == null || earlier == null || Worlds.holds(link.test(), new Row.Pair(own, earlier));
  }

  private boolean canEnd(Partial partial) {
    return body.strict() || absences.containsKey(partial.taken().cardinality());
  }

  private boolean hasWhole(Set<Partial> partials) {
    return partials.stream().anyMatch(it -> stage(it) == steps.size());
  }

  private int stage(Partial partial) {
    return stepsBefore.get(partial.taken().nextClearBit(0));
  }
}

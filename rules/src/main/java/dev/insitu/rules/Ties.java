package dev.insitu.rules;

import dev.insitu.rules.probability.predicates.Condition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds events of one key and one instant whose order would matter to a pattern. They have no
 * order, so neither follows the other, and neither lies between the other and a further step. Where
 * times are whole seconds, that often decides a verdict. Safe for concurrent use.
 */
public final class Ties {
  private static final long UNITS_AN_EVENT = 100;

  /** What an event plays that a STRICT pattern would not let lie between two steps. */
  private static final Rule.Step ANY = new Rule.Step("STRICT", new Predicate.Always());

  /**
   * A step, or something that undoes a match.
   *
   * @param place twice the number of its stage. An absence has the odd number between two stages.
   */
  private record Part(String name, int place, Evaluator test, Optional<Rule.Link> link) {}

  private final Exact.Steps body;

  /** The steps, then the absences, and last what stands for STRICT. */
  private final List<Part> parts = new ArrayList<>();

  private final int steps;

  private Ties(Rule rule, Exact.Steps body) {
    this.body = body;
    List<List<Rule.Step>> stages = body.sequence().stages();
    for (int stage = 0; stage < stages.size(); stage++) {
      for (Rule.Step step : stages.get(stage)) {
        parts.add(new Part(step.name(), 2 * stage, testOf(rule, step), Optional.empty()));
      }
    }
    steps = parts.size();
    for (Exact.Absence absence : body.absences()) {
      Rule.Step step = absence.step();
      parts.add(
          new Part(
              "NOT " + step.name(), 2 * absence.stage() - 1, testOf(rule, step), absence.link()));
    }
    if (body.strict() && steps > 1) {
      parts.add(new Part(ANY.name(), -1, testOf(rule, ANY), Optional.empty()));
    }
  }

  public static Ties of(Rule rule, Exact.Steps body) {
    return new Ties(rule, body);
  }

  /** Empty unless the rule is a pattern. */
  public static Optional<Ties> of(Rule rule) {
    if (rule.body() instanceof Rule.Judged judged && judged.exact() instanceof Exact.Steps steps) {
      return Optional.of(new Ties(rule, steps));
    }
    Rule.Body body =
        rule.body() instanceof Rule.Pattern pattern
            ? new Rule.Sequence(pattern.steps().stream().map(List::of).toList(), List.of())
            : rule.body();
    return body instanceof Rule.Sequence sequence
        ? Optional.of(new Ties(rule, new Exact.Steps(sequence, List.of(), false)))
        : Optional.empty();
  }

  private static Evaluator testOf(Rule rule, Rule.Step step) {
    Rule.Body alone = new Rule.Pattern(List.of(step));
    return Evaluator.of(
        new Rule(
            rule.name(),
            rule.stream(),
            rule.sites(),
            rule.key(),
            rule.withinMs(),
            alone,
            1,
            1,
            false,
            rule.text()));
  }

  /** Counts the instants that have a tie. It belongs to one thread. */
  public static final class Tally {
    private long instants;
    private String first = "";

    public void add(String key, long timeMs) {
      if (instants++ == 0) {
        first = Instant.ofEpochMilli(timeMs) + " for the key " + key;
      }
    }

    /** For the rule's author, if there are any. */
    public Optional<String> warning() {
      return instants == 0
          ? Optional.empty()
          : Optional.of(
              ("Warning: equal times may have decided the pattern at %,d instant%s, such as %s."
                      + " Events with the same time can't follow each other, and don't undo a match. Give them finer times.")
                  .formatted(instants, instants == 1 ? "" : "s", first));
    }
  }

  /** Goes through the events of one key, in time order. */
  public final class Watch {
    private final BitSet played = new BitSet(0);
    private @Nullable Event last;
    private boolean found;

    /** Whether this event is the first to show that its instant has a tie. */
    public boolean isTiedBy(Event event) {
      Event before = last;
      last = event;
      if (before == null || before.time() != event.time()) {
        played.clear();
        found = false;
        return false;
      } else if (found) {
        return false;
      }
      partsOf(before).forEach(played::set);
      found = partsOf(event).anyMatch(own -> played.stream().anyMatch(other -> meet(own, other)));
      return found;
    }
  }

  public Watch watch() {
    return new Watch();
  }

  private IntStream partsOf(Event event) {
    return IntStream.range(0, parts.size()).filter(i -> parts.get(i).test().isRelevant(event));
  }

  /** Whether the pattern tells in which order the events of these two parts come. */
  private boolean meet(int one, int other) {
    int step = Math.min(one, other);
    int part = Math.max(one, other);
    int place = parts.get(part).place();
    return step != part
        && step < steps
        && (place < 0 || Math.abs(place - parts.get(step).place()) <= 2);
  }

  /**
   * The match, and for each part that could undo it, one event that did not since it has the time
   * of a step beside it. They are in time order.
   */
  public List<Judge.Role> withSpared(List<Judge.Role> match, List<Event> window, WorkBudget work) {
    Set<Integer> taken = new HashSet<>(match.stream().map(Judge.Role::position).toList());
    List<Judge.Role> roles = new ArrayList<>(match);
    for (Part part : parts.subList(steps, parts.size())) {
      IntStream.range(0, match.size())
          .filter(step -> borders(part, step))
          .flatMap(step -> instantOf(match.get(step).position(), window))
          .filter(position -> !taken.contains(position))
          .filter(position -> undoes(part, window.get(position), match, window, work))
          .findFirst()
          .ifPresent(
              position -> {
                taken.add(position);
                roles.add(new Judge.Role(position, part.name() + " (same time)"));
              });
    }
    roles.sort(Comparator.comparingInt(Judge.Role::position));
    return roles;
  }

  /** Whether the match's event of this number comes just before or just after the part. */
  private boolean borders(Part part, int step) {
    long before = parts.stream().limit(steps).filter(it -> it.place() < part.place()).count();
    return part.place() < 0 || step == before - 1 || step == before;
  }

  private static IntStream instantOf(int position, List<Event> window) {
    long timeMs = window.get(position).time();
    return IntStream.concat(
        IntStream.iterate(
            position + 1, i -> i < window.size() && window.get(i).time() == timeMs, i -> i + 1),
        IntStream.iterate(position - 1, i -> i >= 0 && window.get(i).time() == timeMs, i -> i - 1));
  }

  private boolean undoes(
      Part part, Event event, List<Judge.Role> match, List<Event> window, WorkBudget work) {
    work.charge(UNITS_AN_EVENT);
    Rule.Link link = part.link().orElse(null);
    if (link == null || !part.test().isRelevant(event)) {
      return part.test().isRelevant(event);
    }
    String compared = body.sequence().steps().get(link.earlier()).name();
    return match.stream()
        .filter(role -> role.step().equals(compared))
        .anyMatch(
            role ->
                Condition.of(link.test(), true)
                    .holds(new Row.Pair(event, window.get(role.position()))));
  }
}

package dev.insitu.rules.syntax;

import dev.insitu.rules.Exact;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Join;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Link;
import dev.insitu.rules.Rule.Step;
import dev.insitu.rules.probability.Cost;
import dev.insitu.rules.probability.patterns.UncertainPair;
import dev.insitu.rules.syntax.grammar.RulesParser.DefinitionContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PatternContext;
import dev.insitu.rules.syntax.grammar.RulesParser.StageContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a PATTERN, and refuses what could not be evaluated in bounded time. */
final class PatternReader {
  private static final int MOST_STEPS = 100;

  /** The sets of steps that may have been taken so far can be in 167 states for four steps. */
  private static final int MOST_PERMUTED = 4;

  private static final int MOST_FRAGILE = 16;

  /** A definition: what it asks of its own event, and what it compares with an earlier step. */
  private record Definition(
      DefinitionContext place, Predicate own, @Nullable NameContext earlier, Predicate link) {}

  private record Comparison(NameContext place, Link link, boolean negated) {}

  private final Scope scope;
  private final List<Comparison> comparisons = new ArrayList<>();
  private final ExpressionReader expressions;
  private final PredicateReader predicates;
  private final Map<String, Definition> definitions = new LinkedHashMap<>();
  private final List<List<Step>> stages = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();

  private final List<Exact.Absence> absences = new ArrayList<>();
  private final OptionalLong settleMs;

  private PatternReader(Scope scope, OptionalLong settleMs) {
    this.settleMs = settleMs;
    this.scope = scope;
    this.expressions = new ExpressionReader(scope);
    this.predicates = new PredicateReader(scope, expressions);
  }

  static Rule.Body read(PatternContext pattern, Scope scope, OptionalLong settleMs) {
    if (pattern.STRICT() != null && settleMs.isEmpty()) {
      throw Mistakes.at(
          pattern,
          "a late event can undo a strict order",
          Mistakes.NEEDS_SETTLE.formatted("STRICT"));
    }
    Rule.Body body = new PatternReader(scope, settleMs).body(pattern);
    CostLimits.checkSize(pattern, body);
    CostLimits.checkEvent(
        pattern.definition().isEmpty() ? pattern : pattern.definition(0),
        new Cost(scope.stream(), body));
    return body;
  }

  private Rule.Body body(PatternContext pattern) {
    Set<String> names = new HashSet<>();
    for (DefinitionContext definition : pattern.definition()) {
      ScriptReader.requireNew(names, definition.step, "step");
      scope.bind(definition.step, definition.stream);
    }
    for (DefinitionContext definition : pattern.definition()) {
      definitions.put(definition.step.getText(), define(definition));
    }
    pattern.stage().forEach(this::add);
    definitions.forEach(
        (name, definition) -> {
          if (positionsOf(name).isEmpty()
              && absences.stream().noneMatch(it -> it.step().name().equals(name))) {
            throw Mistakes.at(
                definition.place(),
                "step " + name + " is never used",
                "add it to PATTERN, or remove it");
          }
        });
    boolean strict = pattern.STRICT() != null;
    List<Link> links =
        IntStream.range(0, steps.size())
            .mapToObj(step -> link(steps.get(step), step, false))
            .flatMap(Optional::stream)
            .toList();
    absences.replaceAll(
        it ->
            new Exact.Absence(
                it.stage(), it.step(), link(it.step(), stepsBefore(it.stage()), true)));
    Exact.Steps exact =
        new Exact.Steps(
            new Rule.Sequence(List.copyOf(stages), links), List.copyOf(absences), strict);
    comparisons.forEach(comparison -> requireTractable(comparison, exact));
    boolean permutes = stages.size() < steps.size();
    Rule.Body positive =
        links.isEmpty() && !permutes
            ? new Rule.Pattern(List.copyOf(steps))
            : new Rule.Sequence(List.copyOf(stages), permutes ? List.of() : links);
    if (settleMs.isEmpty() && exact.isPlain()) {
      return positive;
    }
    if (fragileMatches(strict) > MOST_FRAGILE && !exact.operands().allMatch(scope::isCertain)) {
      throw Mistakes.at(
              pattern,
              "over "
                  + MOST_FRAGILE
                  + " partial matches could each be undone or not, in every combination of the uncertain events",
              strict
                  ? "use fewer steps, or test only certain columns"
                  : "use fewer negated steps, or test only certain columns")
          .asTooCostly();
    }
    return new Rule.Judged(positive, exact, settleMs);
  }

  /**
   * How many partial matches a later event can end. Those of a first step that repeats go together.
   */
  private long fragileMatches(boolean strict) {
    return strict
        ? stages.stream()
                .dropWhile(List.of(steps.get(0))::equals)
                .mapToLong(stage -> (1L << stage.size()) - 1)
                .sum()
            + absences.size()
        : absences.size();
  }

  private Definition define(DefinitionContext definition) {
    scope.enter(definition.step.getText());
    expressions.enter(definition.step.getText());
    Predicate whole = predicates.read(definition.predicate());
    Join join = scope.stream().join();
    if (join != null) {
      whole = Predicate.both(join.isOf(definition.stream.getText()), whole);
    }
    List<NameContext> others = expressions.otherSteps();
    if (others.isEmpty()) {
      return new Definition(definition, whole, null, new Predicate.Always());
    }
    for (NameContext other : others) {
      if (!other.getText().equals(others.get(0).getText())) {
        throw Mistakes.at(
            other, "a step can be compared with only one earlier step", "remove this comparison");
      }
    }
    Map<Boolean, List<Predicate>> byLinking =
        whole.conjuncts().collect(Collectors.groupingBy(PatternReader::readsEarlier));
    Predicate link =
        PredicateReader.join(byLinking.getOrDefault(true, List.of()), Predicate.And::new);
    if (!scope.isCertain(link)) {
      throw Mistakes.at(
              others.get(0),
              "steps can be compared only on certain columns",
              "test uncertain columns apart, joined to the comparison by AND")
          .asTooCostly();
    }
    Predicate own =
        PredicateReader.join(byLinking.getOrDefault(false, List.of()), Predicate.And::new);
    return new Definition(definition, own, others.get(0), link);
  }

  private static boolean readsEarlier(Predicate predicate) {
    return Expressions.operands(predicate)
        .flatMap(Expressions::leaves)
        .anyMatch(Predicate.EarlierRef.class::isInstance);
  }

  private void add(StageContext stage) {
    if (stage.NOT() != null) {
      addAbsence(stage);
      return;
    }
    if (stage.name().size() > MOST_PERMUTED) {
      throw Mistakes.at(
              stage.name(MOST_PERMUTED),
              "PERMUTE takes at most " + MOST_PERMUTED + " steps",
              "count kinds of events with HAVING COUNT(*) FILTER (WHERE ...)")
          .asTooCostly();
    }
    long repeats = stage.repeats == null ? 1 : Literals.wholeNumber(stage.repeats);
    if (repeats < 1) {
      throw Mistakes.at(stage.repeats, "a step occurs at least once", "remove the step");
    }
    List<Step> members = stage.name().stream().map(name -> step(name.getText())).toList();
    for (long i = 0; i < repeats; i++) {
      stages.add(members);
      steps.addAll(members);
      if (steps.size() > MOST_STEPS) {
        throw Mistakes.at(
            stage,
            "a pattern has at most " + MOST_STEPS + " steps",
            "count repeated events with HAVING COUNT(*)");
      }
    }
  }

  private void addAbsence(StageContext stage) {
    if (stages.isEmpty()) {
      throw Mistakes.at(
          stage,
          "a pattern can't begin with NOT",
          "put a step before it, or count with HAVING COUNT(*) FILTER (WHERE ...) = 0");
    } else if (stage.PERMUTE() != null
        || (stage.repeats != null && Literals.wholeNumber(stage.repeats) != 1)) {
      throw Mistakes.at(
          stage, "NOT takes a single step", "define one step that joins the tests with OR");
    } else if (absences.stream().anyMatch(it -> it.stage() == stages.size())) {
      throw Mistakes.at(
          stage,
          "a pattern can't have two NOT in a row",
          "define one step that joins both tests with OR");
    } else if (settleMs.isEmpty()) {
      throw Mistakes.at(
          stage, "a late event can undo an absence", Mistakes.NEEDS_SETTLE.formatted("NOT"));
    }
    absences.add(new Exact.Absence(stages.size(), step(stage.name(0).getText()), Optional.empty()));
  }

  /** A step that is not defined matches any event. */
  private Step step(String name) {
    Definition definition = definitions.get(name);
    return new Step(name, definition == null ? new Predicate.Always() : definition.own());
  }

  private int stepsBefore(int stage) {
    return stages.subList(0, stage).stream().mapToInt(List::size).sum();
  }

  /** The stage of the step at a position. After the last step it is the number of stages. */
  private int stageOf(int position) {
    return (int)
        IntStream.rangeClosed(1, stages.size())
            .filter(stage -> stepsBefore(stage) <= position)
            .count();
  }

  /** The link of a step that follows so many others, if it has one. */
  private Optional<Link> link(Step step, int position, boolean negated) {
    Definition definition = definitions.get(step.name());
    NameContext name = definition == null ? null : definition.earlier();
    if (definition == null || name == null) {
      return Optional.empty();
    }
    Link link = new Link(earlier(name, position), position, definition.link());
    comparisons.add(new Comparison(name, link, negated));
    return Optional.of(link);
  }

  private void requireTractable(Comparison comparison, Exact.Steps exact) {
    requireOneRemembered(comparison, exact);
    if (exact.isPlain()
        ? UncertainPair.of(scope.stream(), List.of(), exact.sequence()).isPresent()
        : onlyStartIsUncertain()) {
      return;
    }
    int stage = stageOf(comparison.link().step());
    boolean isLast = !comparison.negated() && stages.get(stage).size() == 1;
    requireCertain(
        comparison.place(),
        steps.subList(0, stepsBefore(isLast || comparison.negated() ? stage : stage + 1)));
    requireCertain(
        comparison.place(),
        absences.stream()
            .filter(it -> it.stage() < (isLast ? stage : stage + 1))
            .map(Exact.Absence::step)
            .toList());
  }

  /** The few events at a window's start can then be tried one by one. */
  private boolean onlyStartIsUncertain() {
    return stages.get(0).size() == 1
        && absences.stream().anyMatch(it -> it.stage() == stages.size())
        && Stream.concat(steps.stream().skip(1), absences.stream().map(Exact.Absence::step))
            .allMatch(it -> scope.isCertain(it.predicate()));
  }

  private int earlier(NameContext name, int step) {
    List<Integer> positions = positionsOf(name.getText());
    if (positions.size() != 1 || positions.get(0) >= step) {
      throw Mistakes.at(
          name,
          name.getText() + " is not an earlier step that occurs once",
          "give the step that you mean a name of its own in PATTERN");
    }
    return positions.get(0);
  }

  /** No partial match that has just taken one of the two steps may remember another besides. */
  private void requireOneRemembered(Comparison comparison, Exact.Steps exact) {
    Link link = comparison.link();
    NameContext name = comparison.place();
    if (remembersTwo(link.earlier(), exact)
        || (stageOf(link.step()) == stageOf(link.earlier()) && remembersTwo(link.step(), exact))) {
      throw Mistakes.at(
              name,
              "the events of two steps would have to be remembered in every combination",
              "compare each step with the one before it, or all with the same one")
          .asTooCostly();
    }
  }

  private boolean remembersTwo(int step, Exact.Steps exact) {
    int first = stepsBefore(stageOf(step));
    for (int set = 0; set < 1 << stages.get(stageOf(step)).size(); set++) {
      BitSet taken = new BitSet();
      taken.set(0, first);
      taken.set(step);
      BitSet.valueOf(new long[] {set}).stream().forEach(member -> taken.set(first + member));
      if (exact.remembered(taken).cardinality() > 1) {
        return true;
      }
    }
    return false;
  }

  private void requireCertain(NameContext name, List<Step> some) {
    for (Step step : some) {
      if (!scope.isCertain(step.predicate())) {
        throw Mistakes.at(
                name,
                "step %s is uncertain, so a comparison in it or after it would have to be tried in every world"
                    .formatted(step.name()),
                "test uncertain columns only in the last step that compares, and after it. Or have just two steps,"
                    + " with one test of <, > or <> between an expression of each")
            .asTooCostly();
      }
    }
  }

  private List<Integer> positionsOf(String name) {
    List<Integer> positions = new ArrayList<>();
    for (int i = 0; i < steps.size(); i++) {
      if (steps.get(i).name().equals(name)) {
        positions.add(i);
      }
    }
    return positions;
  }
}

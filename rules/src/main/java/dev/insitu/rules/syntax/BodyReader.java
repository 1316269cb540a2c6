package dev.insitu.rules.syntax;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.probability.Cost;
import dev.insitu.rules.syntax.grammar.RulesParser.AggregateContext;
import dev.insitu.rules.syntax.grammar.RulesParser.DefinitionContext;
import dev.insitu.rules.syntax.grammar.RulesParser.DemandContext;
import dev.insitu.rules.syntax.grammar.RulesParser.HavingContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PatternContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;

/** Checks a HAVING or a PATTERN, and refuses what could not be evaluated in bounded time. */
final class BodyReader {
  private static final int MOST_STEPS = 100;
  private static final int MOST_DEMANDS = 100;

  private final Scope scope;
  private final PredicateReader predicates;

  BodyReader(Scope scope) {
    this.scope = scope;
    this.predicates = new PredicateReader(scope);
  }

  Rule.Having having(HavingContext having) {
    Predicate where =
        having.predicate() == null ? new Predicate.Always() : predicates.read(having.predicate());
    List<Demand> demands = new ArrayList<>();
    for (DemandContext text : having.demand()) {
      Demand demand = demand(text);
      if (isDistinct(demand) && demands.stream().anyMatch(BodyReader::isDistinct)) {
        throw Mistakes.at(
                text,
                "two COUNT(DISTINCT) can't be evaluated exactly in bounded time",
                "keep one, or write two rules")
            .asTooCostly();
      }
      demands.add(demand);
      if (demands.size() > MOST_DEMANDS) {
        throw Mistakes.at(text, "more than " + MOST_DEMANDS + " aggregates", "remove some");
      }
    }
    Rule.Having body = new Rule.Having(where, List.copyOf(demands));
    Cost cost = new Cost(scope.stream(), body);
    if (cost.states() > Cost.MOST_STATES) {
      throw Mistakes.at(
              having.demand(0),
              String.format(
                  Locale.ROOT, "an exact answer needs more than %,d states", Cost.MOST_STATES),
              "the bounds multiply: lower or remove one, or sum in coarser units")
          .asTooCostly();
    }
    if (cost.rows() > Cost.MOST_ROWS) {
      throw Mistakes.at(
              having.demand(0),
              String.format(
                  Locale.ROOT,
                  "the bounds besides the highest multiply to more than %,d",
                  Cost.MOST_ROWS),
              "lower or remove one, or sum in coarser units")
          .asTooCostly();
    }
    refuseEntangled(having, cost);
    return body;
  }

  Rule.Pattern pattern(PatternContext pattern) {
    if (pattern.name().size() > MOST_STEPS) {
      throw Mistakes.at(
          pattern.name(MOST_STEPS),
          "a pattern has at most " + MOST_STEPS + " steps",
          "count repeated events with HAVING COUNT(*)");
    }
    Map<String, Predicate> defined = new LinkedHashMap<>();
    Set<String> names = new HashSet<>();
    for (DefinitionContext definition : pattern.definition()) {
      ScriptReader.requireNew(names, definition.name(), "step");
      Predicate predicate = predicates.read(definition.predicate());
      defined.put(definition.name().getText(), predicate);
    }
    List<Rule.Step> steps = new ArrayList<>();
    for (NameContext name : pattern.name()) {
      Predicate predicate = defined.get(name.getText());
      if (predicate == null) {
        throw Mistakes.at(
            name,
            "step " + name.getText() + " is not defined",
            "add it to DEFINE, or use " + Mistakes.anyOf(defined.keySet()));
      }
      steps.add(new Rule.Step(name.getText(), predicate));
    }
    for (DefinitionContext definition : pattern.definition()) {
      String name = definition.name().getText();
      if (steps.stream().noneMatch(step -> step.name().equals(name))) {
        throw Mistakes.at(
            definition, "step " + name + " is never used", "add it to PATTERN, or remove it");
      }
    }
    Rule.Pattern body = new Rule.Pattern(List.copyOf(steps));
    refuseEntangled(pattern.definition(0), new Cost(scope.stream(), body));
    return body;
  }

  private Demand demand(DemandContext demand) {
    String comparison = demand.comparison().getText();
    if (!comparison.startsWith(">")) {
      throw Mistakes.at(
          demand.comparison(),
          "an aggregate can't be compared with " + comparison,
          "use > or >=, so that a late event can't undo an alert");
    }
    long bound = Literals.wholeNumber(demand.number());
    boolean strict = comparison.equals(">") && bound < Long.MAX_VALUE;
    long atLeast = Math.max(0, strict ? bound + 1 : bound);
    AggregateContext aggregate = demand.aggregate();
    if (aggregate.name() == null) {
      return new Demand(Aggregate.COUNT, 0, atLeast);
    }
    int column = scope.column(aggregate.name());
    Schema.Type type = scope.type(column);
    String name = aggregate.name().getText();
    if (aggregate.DISTINCT() != null) {
      if (!type.isCertain()) {
        throw Mistakes.at(
                aggregate.name(),
                "the distinct values of the uncertain "
                    + name
                    + " can't be counted in bounded time",
                "count a TEXT or INT column, or site")
            .asTooCostly();
      }
      return new Demand(Aggregate.COUNT_DISTINCT, column, atLeast);
    }
    if (type != Schema.Type.INT && type != Schema.Type.UNCERTAIN_INT) {
      throw Mistakes.at(
          aggregate.name(), name + " is not a number", "sum an INT or UNCERTAIN INT column");
    }
    if (scope.stream().columns().get(column).fallback() instanceof Value.Int fallback
        && fallback.number() < 0) {
      throw Mistakes.at(
          aggregate.name(),
          name + " has a negative DEFAULT",
          "sum a column that is never negative");
    }
    return new Demand(Aggregate.SUM, column, atLeast);
  }

  private static void refuseEntangled(ParserRuleContext place, Cost cost) {
    if (cost.mostUnitsAnEvent() > Cost.MOST_UNITS_AN_EVENT) {
      throw Mistakes.at(
              place,
              String.format(
                  Locale.ROOT,
                  "uncertain columns have to be tried in every combination, so one event may cost"
                      + " %,.1f times the most that is allowed",
                  Math.ceil(10 * cost.mostUnitsAnEvent() / Cost.MOST_UNITS_AN_EVENT) / 10),
              "test each uncertain column in one place, and sum fewer of them")
          .asTooCostly();
    }
  }

  private static boolean isDistinct(Demand demand) {
    return demand.aggregate() == Aggregate.COUNT_DISTINCT;
  }
}

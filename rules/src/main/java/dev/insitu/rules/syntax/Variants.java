package dev.insitu.rules.syntax;

import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.syntax.grammar.RulesParser.ConjunctionContext;
import dev.insitu.rules.syntax.grammar.RulesParser.CreateRuleContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NegationContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PredicateContext;
import dev.insitu.rules.syntax.grammar.RulesParser.TestContext;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;

/**
 * A rule with one of its numbers moved at a time: its threshold, and the first lower bounds of its
 * HAVING.
 *
 * @param loosest has a hit wherever the rule or any variant has one
 */
public record Variants(Rule rule, List<Dial> dials, Rule loosest) {
  private static final int MOST_BOUNDS = 3;
  private static final List<BigDecimal> THRESHOLDS =
      numbers("0.01 0.05 0.1 0.2 0.3 0.4 0.5 0.6 0.7 0.8 0.9 0.95 0.99");
  private static final List<BigDecimal> FACTORS = numbers("0.8 1 1.25 1.5 2 5 10");

  /**
   * One number of the rule.
   *
   * @param of what stands before it, such as {@code SUM(duration) >}
   * @param settings in rising order, the rule's own among them
   */
  public record Dial(String of, List<Setting> settings) {}

  public record Setting(BigDecimal value, Rule rule) {}

  private record Place(String of, Token number, Stream<BigDecimal> values) {}

  /** A variant that would be refused, as too costly for example, is left out. */
  public static Variants of(Rule rule) {
    List<Dial> dials = new ArrayList<>();
    Map<Token, BigDecimal> lowest = new HashMap<>();
    Rule loosest = rule;
    for (Place place : placesIn(rule)) {
      BigDecimal own = valueOf(place.number());
      SortedMap<BigDecimal, Rule> settings = new TreeMap<>(Map.of(own, rule));
      for (BigDecimal value : place.values().filter(it -> it.compareTo(own) != 0).toList()) {
        edited(rule, Map.of(place.number(), value)).ifPresent(it -> settings.put(value, it));
      }
      lowest.put(place.number(), settings.firstKey());
      Optional<Rule> looser = edited(rule, lowest);
      if (looser.isEmpty()) {
        lowest.remove(place.number());
        settings.headMap(own).clear();
      }
      loosest = looser.orElse(loosest);
      dials.add(
          new Dial(
              place.of(),
              settings.entrySet().stream()
                  .map(it -> new Setting(it.getKey(), it.getValue()))
                  .toList()));
    }
    return new Variants(rule, List.copyOf(dials), loosest);
  }

  /** Each gets only one lower value, since all keys that come near the loosest rule are fetched. */
  private static List<Place> placesIn(Rule rule) {
    CreateRuleContext text = ScriptReader.parser(rule.text()).singleRule().createRule();
    List<Place> places = new ArrayList<>();
    if (text.threshold != null && !Filter.isCertain(rule)) {
      BigDecimal own = valueOf(text.threshold.getStop());
      long lower = THRESHOLDS.stream().filter(it -> it.compareTo(own) < 0).count();
      places.add(
          new Place(
              "PROBABILITY >=",
              text.threshold.getStop(),
              THRESHOLDS.stream().skip(Math.max(0, lower - 1))));
    }
    if (text.having() != null) {
      lowerBounds(text.having().goal).stream()
          .limit(MOST_BOUNDS)
          .map(Variants::placeOf)
          .forEach(places::add);
    }
    return places;
  }

  private static Place placeOf(TestContext bound) {
    BigDecimal own = valueOf(bound.right.getStop());
    return new Place(
        Mistakes.source(bound.left).replaceAll("\\s+", " ") + " " + bound.comparison().getText(),
        bound.right.getStop(),
        FACTORS.stream().map(it -> own.multiply(it).setScale(own.scale(), RoundingMode.HALF_UP)));
  }

  private static List<TestContext> lowerBounds(PredicateContext goal) {
    List<TestContext> bounds = new ArrayList<>();
    for (ConjunctionContext conjunction : goal.conjunction()) {
      for (NegationContext part : conjunction.negation()) {
        TestContext test = part.test();
        PredicateContext inner = PredicateReader.inner(test);
        if (!part.NOT().isEmpty()) {
          continue;
        } else if (inner != null) {
          bounds.addAll(lowerBounds(inner));
        } else if (test.comparison() != null
            && test.comparison().getText().startsWith(">")
            && test.right.getText().matches("[0-9.]+")) {
          bounds.add(test);
        }
      }
    }
    return bounds;
  }

  private static Optional<Rule> edited(Rule rule, Map<Token, BigDecimal> numbers) {
    StringBuilder text = new StringBuilder(rule.text());
    numbers.entrySet().stream()
        .sorted(Comparator.comparingInt(number -> -number.getKey().getStartIndex()))
        .forEach(
            number -> {
              int start = text.offsetByCodePoints(0, number.getKey().getStartIndex());
              text.replace(
                  start,
                  start + number.getKey().getText().length(),
                  number.getValue().toPlainString());
            });
    try {
      return Optional.of(
          ScriptReader.rule(text.toString(), rule.stream().sources(), null, List.of()));
    } catch (RuleException refused) {
      return Optional.empty();
    }
  }

  private static BigDecimal valueOf(Token number) {
    return new BigDecimal(number.getText());
  }

  private static List<BigDecimal> numbers(String text) {
    return Stream.of(text.split(" ")).map(BigDecimal::new).toList();
  }
}

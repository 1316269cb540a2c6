package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.PhoneNumbers;
import dev.insitu.rules.Predicate.Call;
import dev.insitu.rules.Predicate.Literal;
import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Value;
import dev.insitu.rules.syntax.Typed.Kind;
import dev.insitu.rules.syntax.grammar.RulesParser.ArgumentsContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PrimaryContext;
import dev.insitu.rules.syntax.grammar.RulesParser.SumContext;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Resolves and type-checks the calls of functions. */
final class CallReader {
  /** The functions that nodes below feature level 15 lack. */
  static final List<String> OF_LEVEL_15 =
      List.of(
          "CONCAT",
          "E164",
          "LOOKUP",
          "LOOKUP_PREFIX",
          "MONTH",
          "REPLACE",
          "RIGHT",
          "SUBSTRING",
          "TRIM");

  private static final int MOST_GROWTH = 8;

  private static final Map<String, List<Kind>> PARAMETERS =
      Map.ofEntries(
          Map.entry("ABS", List.of(Kind.NUMBER)),
          Map.entry("SQRT", List.of(Kind.NUMBER)),
          Map.entry("LOWER", List.of(Kind.TEXT)),
          Map.entry("LENGTH", List.of(Kind.TEXT)),
          Map.entry("LEFT", List.of(Kind.TEXT, Kind.NUMBER)),
          Map.entry("RIGHT", List.of(Kind.TEXT, Kind.NUMBER)),
          Map.entry("SUBSTRING", List.of(Kind.TEXT, Kind.NUMBER, Kind.NUMBER)),
          Map.entry("TRIM", List.of(Kind.TEXT, Kind.TEXT)),
          Map.entry("REPLACE", List.of(Kind.TEXT, Kind.TEXT, Kind.TEXT)),
          Map.entry("CONCAT", List.of(Kind.TEXT, Kind.TEXT)),
          Map.entry("E164", List.of(Kind.TEXT, Kind.TEXT)),
          Map.entry("HOUR", List.of(Kind.NUMBER, Kind.TEXT)),
          Map.entry("DAYOFWEEK", List.of(Kind.NUMBER, Kind.TEXT)),
          Map.entry("MONTH", List.of(Kind.NUMBER, Kind.TEXT)));

  /** What stands for a last argument that is left out. */
  private static final Map<String, Value> DEFAULTS =
      Map.of("SUBSTRING", new Value.Int(Integer.MAX_VALUE), "TRIM", new Value.Text(" "));

  private final ExpressionReader expressions;

  CallReader(ExpressionReader expressions) {
    this.expressions = expressions;
  }

  Typed read(PrimaryContext term) {
    List<Typed> arguments = arguments(term);
    ScalarFunction function = ScalarFunction.valueOf(ExpressionReader.function(term));
    Typed first = arguments.get(0);
    check(term, function, arguments);
    Operand[] operands = arguments.stream().map(Typed::operand).toArray(Operand[]::new);
    Operand result =
        function == ScalarFunction.CONCAT
            ? Stream.of(operands)
                .reduce((head, next) -> Expressions.call(function, head, next))
                .orElseThrow()
            : Expressions.call(function, operands);
    if (result instanceof Literal constant) {
      return Typed.constant(term, constant.value());
    }
    BigInteger denominator =
        function == ScalarFunction.SQRT ? BigInteger.ZERO : first.denominator();
    Kind kind = function == ScalarFunction.LENGTH ? Kind.NUMBER : first.kind();
    return new Typed(term, result, kind, denominator, false);
  }

  private List<Typed> arguments(PrimaryContext term) {
    String name = ExpressionReader.function(term);
    if (ExpressionReader.AGGREGATES.contains(name)) {
      throw Mistakes.at(
          term,
          name + " can stand only in HAVING, and not inside another aggregate",
          "write a bound there, such as COUNT(*) >= 10");
    }
    List<Kind> parameters = PARAMETERS.get(name);
    if (parameters == null) {
      throw Mistakes.at(
          term,
          "there is no function " + term.first.getText(),
          "use "
              + Mistakes.anyOf(
                  Stream.concat(
                          PARAMETERS.keySet().stream(),
                          Stream.of("COALESCE", "LOOKUP", "LOOKUP_PREFIX"))
                      .sorted()
                      .toList()));
    }
    ArgumentsContext given = term.arguments();
    int lacking = parameters.size() - given.sum().size();
    Value fallback = lacking == 1 ? DEFAULTS.get(name) : null;
    if (!(lacking == 0 || fallback != null || (lacking < 0 && name.equals("CONCAT")))
        || given.DISTINCT() != null
        || given.FILTER() != null) {
      throw Mistakes.at(
          given,
          "these are not the arguments of " + name,
          "give " + String.join(", and then ", parameters.stream().map(it -> it.words).toList()));
    }
    List<Typed> arguments = new ArrayList<>();
    for (SumContext argument : given.sum()) {
      Kind kind = parameters.get(Math.min(arguments.size(), parameters.size() - 1));
      arguments.add(expressions.read(argument).require(kind));
    }
    if (fallback != null) {
      arguments.add(Typed.constant(given, fallback));
    }
    return arguments;
  }

  private static void check(PrimaryContext term, ScalarFunction function, List<Typed> arguments) {
    Typed last = arguments.get(arguments.size() - 1);
    switch (function) {
      case LEFT -> requireWhole(last);
      case RIGHT, SUBSTRING -> arguments.stream().skip(1).forEach(CallReader::requirePlace);
      case HOUR, DAYOFWEEK, MONTH -> {
        requireWhole(arguments.get(0));
        requireZone(last);
      }
      case TRIM -> constant(last);
      case REPLACE -> requireShort(term, arguments);
      case E164 -> {
        if (!PhoneNumbers.isRegion(constant(last))) {
          throw Mistakes.at(
              last.place(),
              "this is not a country's code",
              "name the one whose numbers may lack a prefix, such as 'HR'");
        }
      }
      default -> {}
    }
  }

  /**
   * Refuses a LEFT with a count that is written as negative. Databases disagree on what that means.
   * It gives an empty text in a rule that is stored already, since all builds must agree on that.
   */
  static void refuseNegativeLeft(PrimaryContext term) {
    if (ExpressionReader.function(term).equals("LEFT") && term.arguments().sum().size() == 2) {
      SumContext count = term.arguments().sum(1);
      if (count.getText().matches("\\(*+(-(?!0++\\)*+$)|0-)[^-+]*")) {
        throw Mistakes.at(
            count,
            "LEFT can't take a negative count",
            "to drop the last 2 characters, write LEFT(text, LENGTH(text) - 2)");
      }
    }
  }

  private static void requirePlace(Typed number) {
    requireWhole(number);
    if (number.operand() instanceof Literal constant && Numbers.signum(constant.value()) < 0) {
      throw Mistakes.at(
          number.place(),
          "a position or a count can't be negative",
          "use RIGHT(text, 2) for the last 2 characters, and SUBSTRING(text, 3) for all but the first 2");
    }
  }

  private static void requireShort(PrimaryContext term, List<Typed> arguments) {
    constant(arguments.get(1));
    constant(arguments.get(2));
    if (arguments.get(0).operand() instanceof Literal) {
      throw Mistakes.at(arguments.get(0).place(), "REPLACE changes a column", "put its name here");
    }
    Call call = new Call(ScalarFunction.REPLACE, arguments.stream().map(Typed::operand).toList());
    if (Expressions.growth(call) > MOST_GROWTH) {
      throw Mistakes.at(
              term,
              "this could make a text over " + MOST_GROWTH + " times as long",
              "use a shorter replacement, or CASE")
          .asTooCostly();
    }
  }

  private static String constant(Typed text) {
    if (text.operand() instanceof Literal literal) {
      return ((Value.Text) literal.value()).text();
    }
    throw Mistakes.at(text.place(), "this must be a constant", "use text, in single quotes");
  }

  private static void requireWhole(Typed number) {
    if (!number.denominator().equals(BigInteger.ONE)) {
      throw Mistakes.at(number.place(), "this may not be a whole number", "use one that always is");
    }
  }

  private static void requireZone(Typed zone) {
    try {
      ZoneId.of(
          zone.operand() instanceof Literal name ? ((Value.Text) name.value()).text() : "a column");
    } catch (DateTimeException unknown) {
      throw Mistakes.at(
          zone.place(), "this is not a time zone", "name one, such as 'Europe/Zagreb' or 'UTC'");
    }
  }
}

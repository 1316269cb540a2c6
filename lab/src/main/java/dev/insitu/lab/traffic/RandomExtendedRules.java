package dev.insitu.lab.traffic;

import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Random rules that also use BOOLEAN and DECIMAL, expressions, computed keys, compound goals,
 * repeats, PERMUTE and comparisons between steps.
 */
public sealed class RandomExtendedRules extends RandomRules permits RandomListRules {
  /** Whether the tests that are being drawn must read only certain columns. */
  boolean certain;

  public RandomExtendedRules(
      SplittableRandom random, List<String> sites, long withinMs, boolean nullable) {
    super(random, sites, withinMs, nullable);
  }

  @Override
  public String schemaText() {
    return SCHEMA_TEXT.replace("\n);", ",\n  price DECIMAL(12, 2), prepaid BOOLEAN\n);");
  }

  @Override
  public List<Value> eventValues(int key) {
    List<Value> values = new ArrayList<>(super.eventValues(key));
    for (int held : new int[] {25 * random.nextInt(9), random.nextInt(2)}) {
      values.add(nullable && oneIn(5) ? Value.ABSENT : new Value.Int(held));
    }
    return values;
  }

  /** Draws again if the rule would cost too much. Any other refusal is a mistake here. */
  @Override
  public String ruleText(String name) {
    while (true) {
      certain = oneIn(3);
      String text = super.ruleText(name);
      try {
        Rule rule = Script.parse(schemaText() + text).rules().get(0);
        return Filter.isCertain(rule) && oneIn(2)
            ? text.replaceAll("WITH PROBABILITY >= [0-9.]+", "")
            : text;
      } catch (RuleException refusal) {
        if (!refusal.isTooCostly()) {
          throw new IllegalStateException(text, refusal);
        }
      }
    }
  }

  @Override
  String key() {
    if (oneIn(2)) {
      return super.key();
    }
    return oneIn(12)
        ? ""
        : "PARTITION BY "
            + oneOf(
                "subject, prepaid",
                "LEFT(label, 1), account",
                "account * 0.5",
                "LOWER(subject)",
                "subject, site",
                "account, price");
  }

  @Override
  String having() {
    return (oneIn(3) ? "" : "WHERE " + predicate(1) + " ") + "HAVING " + goal(2);
  }

  private String goal(int depth) {
    return depth == 0 || oneIn(3)
        ? bound()
        : "(" + several(2, oneOf(" AND ", " OR "), () -> goal(depth - 1)) + ")";
  }

  private String bound() {
    String filter = oneIn(2) ? " FILTER (WHERE " + predicate(1) + ")" : "";
    String above = filter + oneOf(" > ", " >= ");
    int few = random.nextInt(4);
    return switch (random.nextInt(10)) {
      case 0 -> "COUNT(" + oneOf("*", "*", text()) + ")" + above + few;
      case 1 -> "NOT COUNT(*)" + filter + oneOf(" < ", " <= ") + few;
      case 2, 3 ->
          "COUNT(DISTINCT " + oneOf("site", "site", "LEFT(label, 1)", "price") + ")" + above + few;
      case 4 -> "SUM(" + number() + ")" + above + (2 * few);
      case 5 ->
          few
              + ".25 < SUM("
              + oneOf("price", "amount / 2", "ABS(" + number() + " - 2)")
              + ")"
              + filter;
      case 6 -> "SUM(" + number() + " * amount + 1)" + above + (3 * few);
      case 7 -> certain ? "SUM(price * 1234567)" + above + (few + 1) + "000000.01" : bound();
      case 8 -> "MAX(" + expression() + ")" + above + few;
      default -> "MIN(" + expression() + ")" + filter + oneOf(" < ", " <= ") + few;
    };
  }

  @Override
  String pattern() {
    if (oneIn(2)) {
      return "PATTERN (%s) DEFINE x AS %s, y AS %s"
          .formatted(
              oneOf(
                  "x{2} y",
                  "x z y{2}",
                  "PERMUTE(x, y)",
                  "PERMUTE(x, y, z)",
                  "y PERMUTE(x, x, y)",
                  "PERMUTE(x, y){2}",
                  "PERMUTE(x, y, z, y) x"),
              predicate(1),
              predicate(1));
    }
    String last = predicate(1);
    String after = predicate(1);
    certain = true;
    String first = "DEFINE a AS " + predicate(1);
    String linked = "z AS " + last + " AND " + link("z", "a");
    return switch (random.nextInt(6)) {
      case 0 -> "PATTERN (a z t) %s, %s, t AS %s".formatted(first, linked, after);
      case 1 -> "PATTERN (b a b z) %s, %s, b AS %s".formatted(first, linked, predicate(0));
      case 2 -> "PATTERN (a b{2} z) %s, %s, b AS %s".formatted(first, linked, link("b", "a"));
      case 3 ->
          "PATTERN (a b z) %s, b AS %s, z AS %s AND %s"
              .formatted(first, link("b", "a"), last, link("z", "b"));
      default -> "PATTERN (a z) %s, %s".formatted(first, linked);
    };
  }

  String link(String step, String earlier) {
    return oneOf(
            "#.site <> @.site",
            "#.site <> @.site AND #.time < @.time + 3 * @.seconds",
            "amount > @.amount",
            "(@.label = label OR @.prepaid)",
            "ABS(#.price - @.price) / (#.time - @.time) < 0.3",
            "NOT #.prepaid = @.prepaid")
        .replace("#", step)
        .replace("@", earlier);
  }

  @Override
  String test() {
    if (!certain && oneIn(2)) {
      return super.test();
    }
    String not = oneIn(3) ? " NOT" : "";
    return switch (random.nextInt(10)) {
      case 0 -> oneOf("prepaid", "NOT prepaid", "prepaid = " + (certain ? "TRUE" : "risky"));
      case 1 -> "price" + oneOf(" > ", " <= ", " <> ") + oneOf("0.5", "1", "0.755", "amount");
      case 2 -> expression() + not + " BETWEEN 0.5 AND " + oneOf("2", number());
      case 3 -> expression() + not + " IN (0, 0.5, 1, -1)";
      case 4 -> text() + not + " LIKE '" + oneOf("%a", "%b%", "a%b", "%a%a%", "b%", "%") + "'";
      case 5 -> "LEFT(" + text() + ", amount) >= LOWER('" + oneOf("A", "Ab", "B") + "')";
      case 6 -> oneOf("HOUR", "DAYOFWEEK") + "(time + seconds * 3600000, 'Europe/Zagreb') > 3";
      case 7 -> expression() + " IS" + (nullable ? not : " NOT") + " NULL";
      default -> expression() + oneOf(" < ", " >= ", " <> ") + oneOf("1", "1.5", expression());
    };
  }

  String expression() {
    return switch (random.nextInt(6)) {
      case 0 -> "SQRT(" + number() + " - price)";
      case 1 -> "ABS(-" + number() + " + 1.5)";
      case 2 -> "(" + number() + " + 1) / amount";
      case 3 -> number() + oneOf(" + ", " - ", " * ", " / ") + oneOf("price", "2", number());
      default -> oneOf("price", number());
    };
  }

  String number() {
    return certain ? "amount" : oneOf("amount", "size");
  }

  String text() {
    return certain ? "label" : oneOf("label", "kind");
  }
}

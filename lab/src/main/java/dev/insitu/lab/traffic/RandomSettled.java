package dev.insitu.lab.traffic;

import dev.insitu.rules.RuleException;
import dev.insitu.rules.Script;
import java.util.regex.Pattern;

/** Random rules that a late event can undo, and some others that need a judge. */
public final class RandomSettled {
  private static final Pattern BODY =
      Pattern.compile("(?s)(WITHIN \\d+ MILLISECONDS\n).*?\n(WITH PROBABILITY >= [0-9.]+)?");

  private final RandomExtendedRules rules;

  private RandomSettled(RandomExtendedRules rules) {
    this.rules = rules;
  }

  /**
   * A CREATE RULE statement on the stream of these rules. It draws again if one would cost too
   * much.
   */
  public static String ruleText(RandomExtendedRules rules, String name) {
    RandomSettled parts = new RandomSettled(rules);
    while (true) {
      String ordinary = rules.ruleText(name);
      rules.certain = rules.oneIn(3);
      boolean settles = !rules.oneIn(8);
      String body =
          !settles
              ? rules.oneIn(3) ? parts.permuted("") : parts.rising()
              : rules.oneIn(12)
                  ? parts.permuted(rules.oneOf(" NOT a", " NOT z b"))
                  : rules.oneIn(2) ? parts.pattern() : parts.where() + "HAVING " + parts.goal(2);
      String clauses =
          body
              + "\nWITH PROBABILITY >= "
              + rules.oneOf("0.01", "0.2", "0.5", "0.8", "1")
              + (settles
                  ? " SETTLE "
                      + rules.oneOf(
                          "0 SECONDS",
                          "700 MILLISECONDS",
                          "3 SECONDS",
                          "3 SECONDS",
                          "20 SECONDS",
                          "100 SECONDS")
                  : "");
      String text = BODY.matcher(ordinary).replaceFirst("$1" + clauses);
      try {
        Script.parse(rules.schemaText() + text);
        return text;
      } catch (RuleException refusal) {
        if (!refusal.isTooCostly()) {
          throw new IllegalStateException(text, refusal);
        }
      }
    }
  }

  private String where() {
    return rules.oneIn(2) ? "" : "WHERE " + rules.predicate(1) + " ";
  }

  private String goal(int depth) {
    return depth == 0 || rules.oneIn(3)
        ? test()
        : (rules.oneIn(6) ? "NOT (" : "(")
            + rules.several(2, rules.oneOf(" AND ", " AND ", " OR "), () -> goal(depth - 1))
            + ")";
  }

  private String test() {
    if (rules instanceof RandomTableRules tables && rules.oneIn(2)) {
      return tables.ownBound();
    }
    String order = rules.oneOf(" = ", " <> ", " < ", " <= ", " > ", " >= ", " > ", " >= ");
    return switch (rules.random.nextInt(12)) {
      case 0, 1 -> count() + " >= " + few();
      case 2 ->
          rules.oneOf("2 * ", "", "0.5 * ")
              + count()
              + order
              + count()
              + rules.oneOf("", " + 1", " - 1");
      case 3 -> total() + " / " + total() + order + rules.oneOf("0.5", "1", "2");
      case 4 -> total() + rules.oneOf(" + ", " - ", " * ") + total() + order + few();
      case 5 ->
          total()
              + rules.oneOf(
                  " BETWEEN 1 AND 3",
                  " NOT BETWEEN 0.5 AND 2",
                  " IN (1, 3)",
                  " NOT IN (0, 2)",
                  " IS NULL",
                  " IS NOT NULL");
      case 6 ->
          rules.oneOf("ABS(%s - 2)", "COALESCE(%s, 1)", "-%s + 3").formatted(total())
              + order
              + few();
      case 7 ->
          rules.oneOf("MIN(", "MAX(")
              + rules.text()
              + ")"
              + filter()
              + rules.oneOf(order + "'ab'", order + "MIN(label)", " LIKE 'a%'", " IN ('a', 'b')");
      case 8 -> few() + order + total();
      default -> total() + order + few();
    };
  }

  private String rising() {
    String sum = "SUM(" + rules.oneOf("price", rules.number()) + ")" + filter();
    return where()
        + "HAVING "
        + switch (rules.random.nextInt(4)) {
          case 0 -> count() + " + 2 * " + count();
          case 1 -> sum + " / 2 + " + count();
          case 2 -> count() + " * " + count();
          default -> "MAX(%s) - MIN(%s)".formatted(rules.number(), rules.number());
        }
        + rules.oneOf(" > ", " >= ")
        + few();
  }

  private String total() {
    String amount =
        rules.oneOf(
            "price",
            rules.number(),
            rules.number() + " - 2",
            "CASE WHEN prepaid THEN -1 ELSE price END",
            rules.number() + " - price");
    return switch (rules.random.nextInt(5)) {
      case 0, 1 -> count();
      case 2 -> "SUM(" + amount + ")" + filter();
      case 3 -> "AVG(" + amount + ")" + filter();
      default ->
          rules.oneOf("MIN(", "MAX(") + rules.oneOf(amount, rules.expression()) + ")" + filter();
    };
  }

  private String count() {
    return "COUNT("
        + rules.oneOf("*", "*", "*", rules.text(), "DISTINCT site", "DISTINCT price")
        + ")"
        + filter();
  }

  private String filter() {
    return rules.oneIn(2) ? " FILTER (WHERE " + rules.predicate(0) + ")" : "";
  }

  private String few() {
    return rules.oneOf("0", "1", "1.5", "2", "2", "3", "4", "-1");
  }

  /** Comparisons beside a PERMUTE, and within one. */
  private String permuted(String rest) {
    String any = rules.predicate(1);
    rules.certain = true;
    String steps =
        rules.oneOf("a PERMUTE(b, z)", "PERMUTE(a, z) b", "PERMUTE(a, b, z)", "PERMUTE(a, b) z");
    return "PATTERN (%s) DEFINE a AS %s, b AS %s, z AS %s"
        .formatted(steps + rest, rules.predicate(1), any, rules.link("z", "a"));
  }

  private String pattern() {
    String strict = rules.oneIn(3) ? "STRICT " : "";
    if (!rules.oneIn(3)) {
      return strict
          + "PATTERN (%s) DEFINE x AS %s, y AS %s"
              .formatted(
                  rules.oneOf(
                      "x y",
                      "x NOT y",
                      "x NOT y",
                      "x NOT y x",
                      "x NOT z y",
                      "x{2} NOT y",
                      "x NOT x y NOT y",
                      "z NOT x y z",
                      "PERMUTE(x, y) NOT x",
                      "x NOT y PERMUTE(x, z)",
                      "PERMUTE(x, y, z)",
                      "x NOT y z NOT x y"),
                  rules.predicate(1),
                  rules.predicate(1));
    }
    String any = rules.predicate(1);
    String other = rules.predicate(1);
    rules.certain = true;
    String certain = rules.predicate(1);
    return strict
        + switch (rules.random.nextInt(5)) {
          case 0 ->
              "PATTERN (a NOT n) DEFINE a AS %s, n AS %s".formatted(any, rules.link("n", "a"));
          case 1 ->
              "PATTERN (a NOT n z) DEFINE a AS %s, n AS %s, z AS %s"
                  .formatted(certain, rules.link("n", "a"), any);
          case 2 ->
              "PATTERN (a NOT n z) DEFINE a AS %s, n AS %s, z AS %s AND %s"
                  .formatted(certain, other, any, rules.link("z", "a"));
          case 3 ->
              "PATTERN (a z NOT n) DEFINE a AS %s, z AS %s, n AS %s"
                  .formatted(any, rules.link("z", "a"), rules.link("n", rules.oneOf("a", "z")));
          default ->
              "PATTERN (a z NOT n) DEFINE a AS %s, z AS %s AND %s, n AS %s"
                  .formatted(certain, any, rules.link("z", "a"), other);
        };
  }
}

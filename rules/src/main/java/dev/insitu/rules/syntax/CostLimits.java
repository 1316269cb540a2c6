package dev.insitu.rules.syntax;

import dev.insitu.rules.Rule;
import dev.insitu.rules.probability.Cost;
import dev.insitu.rules.probability.predicates.CompiledSize;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;

/** Refuses rules that would cost too much. */
final class CostLimits {
  private CostLimits() {}

  /** This must come before a {@link Cost} is worked out, since that compiles the rule. */
  static void checkSize(ParserRuleContext place, Rule.Body body) {
    long tests = CompiledSize.tests(body);
    if (tests > CompiledSize.MOST_TESTS) {
      throw Mistakes.at(
              place,
              String.format(
                  Locale.ROOT,
                  "this compiles to %,d tests, and a rule may have %,d",
                  tests,
                  CompiledSize.MOST_TESTS),
              "tests count once for each aggregate or step that they serve: list alternatives with IN")
          .asTooCostly();
    }
  }

  static boolean fitsTable(Cost cost) {
    return cost.states() <= Cost.MOST_STATES && cost.rows() <= Cost.MOST_ROWS;
  }

  /** The rows are the combinations of the bounds that {@code which} names. */
  static void checkTable(ParserRuleContext place, String which, double states, double rows) {
    if (states > Cost.MOST_STATES) {
      throw Mistakes.at(
              place,
              String.format(
                  Locale.ROOT, "an exact answer needs more than %,d states", Cost.MOST_STATES),
              "the bounds multiply: lower or remove one, or sum in coarser units")
          .asTooCostly();
    }
    if (rows > Cost.MOST_ROWS) {
      throw Mistakes.at(
              place,
              String.format(
                  Locale.ROOT, "the bounds %s multiply to more than %,d", which, Cost.MOST_ROWS),
              "lower or remove one, or sum in coarser units")
          .asTooCostly();
    }
  }

  static void checkEvent(ParserRuleContext place, Cost cost) {
    if (cost.mostUnitsAnEvent() > Cost.MOST_UNITS_AN_EVENT) {
      throw Mistakes.at(
              place,
              String.format(
                  Locale.ROOT,
                  "one event may cost %,.1f times the most that is allowed, with its uncertain columns"
                      + " tried in every combination",
                  Math.ceil(10 * cost.mostUnitsAnEvent() / Cost.MOST_UNITS_AN_EVENT) / 10),
              "test each uncertain column in one place, sum fewer of them, and shorten expressions")
          .asTooCostly();
    }
  }
}

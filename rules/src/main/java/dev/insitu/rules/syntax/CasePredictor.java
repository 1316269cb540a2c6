package dev.insitu.rules.syntax;

import dev.insitu.rules.syntax.grammar.RulesParser;
import dev.insitu.rules.syntax.grammar.RulesParser.BranchContext;
import dev.insitu.rules.syntax.grammar.RulesParser.ChoiceContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PrimaryContext;
import java.util.function.Predicate;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.misc.IntervalSet;

/**
 * Tells by counting that a CASE inside another is no column, where ANTLR would try every reading of
 * the whole nest. If as many sure ENDs follow as there are open CASEs and words CASE together, then
 * no valid text has a column among those words. The same holds for WHEN and THEN. All else is left
 * to ANTLR.
 */
final class CasePredictor extends ParserATNSimulator {
  // Alternatives of a primary, and of the start of a choice.
  private static final int CHOICE = 1;
  private static final int NO_SUBJECT = 2;

  /** No expression goes on past these, and only after them may a name follow a name. */
  private static final IntervalSet BOUNDS =
      new IntervalSet(Token.EOF, RulesParser.CREATE, RulesParser.WITHIN);

  /** An END or THEN after one of these is no name. */
  private static final IntervalSet VALUE_ENDS =
      RulesParser._ATN
          .nextTokens(RulesParser._ATN.ruleToStartState[RulesParser.RULE_name])
          .or(
              new IntervalSet(
                  RulesParser.NUMBER, RulesParser.STRING, RulesParser.TRUE, RulesParser.FALSE))
          .subtract(
              new IntervalSet(
                  RulesParser.BETWEEN,
                  RulesParser.LIST,
                  RulesParser.SEVERITY,
                  RulesParser.CASE,
                  RulesParser.WHEN,
                  RulesParser.THEN,
                  RulesParser.ELSE));

  CasePredictor(RulesParser parser) {
    super(
        parser,
        parser.getATN(),
        parser.getInterpreter().decisionToDFA,
        parser.getInterpreter().getSharedContextCache());
  }

  @Override
  public int adaptivePredict(TokenStream tokens, int decision, ParserRuleContext place) {
    if (place instanceof PrimaryContext
        && place.getChildCount() == 0
        && tokens.LA(1) == RulesParser.CASE) {
      // The outermost is left to ANTLR, so that one with a mistake is called incomplete.
      int open = around(place, outer -> outer instanceof ChoiceContext);
      if (open > 0 && allClose(tokens, open, RulesParser.CASE, RulesParser.END)) {
        return CHOICE;
      }
    } else if (place instanceof ChoiceContext
        && place.getChildCount() == 1
        && tokens.LA(1) == RulesParser.WHEN) {
      int open = around(place, outer -> outer instanceof BranchContext it && it.THEN() == null);
      if (allClose(tokens, open, RulesParser.WHEN, RulesParser.THEN)) {
        return NO_SUBJECT;
      }
    }
    return super.adaptivePredict(tokens, decision, place);
  }

  private static int around(ParserRuleContext place, Predicate<ParserRuleContext> counts) {
    int count = 0;
    for (ParserRuleContext outer = place; outer != null; outer = outer.getParent()) {
      count += counts.test(outer) ? 1 : 0;
    }
    return count;
  }

  /** Whether, up to some point ahead, all that are open and all opening words are surely closed. */
  private static boolean allClose(TokenStream tokens, int open, int opening, int closing) {
    int left = open;
    for (int at = tokens.index();
        at < tokens.index() + ExpressionReader.MOST_TOKENS
            && !BOUNDS.contains(tokens.get(at).getType());
        at++) {
      if (tokens.get(at).getType() == opening) {
        left++;
      } else if (tokens.get(at).getType() == closing
          && endsValue(tokens.get(at - 1))
          && --left == 0) {
        return true;
      }
    }
    return false;
  }

  private static boolean endsValue(Token token) {
    return VALUE_ENDS.contains(token.getType()) || token.getText().equals(")");
  }
}

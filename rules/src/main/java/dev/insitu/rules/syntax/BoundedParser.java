package dev.insitu.rules.syntax;

import dev.insitu.rules.syntax.grammar.RulesLexer;
import dev.insitu.rules.syntax.grammar.RulesParser;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/**
 * The generated parser, with limits on how deep it recurses and how far it looks ahead.
 *
 * <p>It recurses at each parenthesis and at each CASE. CASE may also name a column, so the parser
 * looks ahead for its END, again at each level of nesting that {@link CasePredictor} can't decide.
 * No valid CASE is longer than an expression may be, so neither looking ahead nor reading a CASE
 * goes on for much longer than that.
 */
final class BoundedParser extends RulesParser {
  private static final int DEEPEST_NESTING = 50;

  /** What follows an expression may be needed to tell where it ends. */
  private static final int FARTHEST_TOKENS = ExpressionReader.MOST_TOKENS + 50;

  private static final class Tokens extends CommonTokenStream {
    /** Where the parser began to look ahead, or -1 if it is not doing so. */
    private int lookingFrom = -1;

    Tokens(String text) {
      super(new RulesLexer(CharStreams.fromString(text)));
      fill();
      refuseDeepParentheses();
    }

    @Override
    public int mark() {
      lookingFrom = index();
      return super.mark();
    }

    @Override
    public void release(int marker) {
      lookingFrom = -1;
    }

    @Override
    public void consume() {
      if (lookingFrom >= 0) {
        requireNear(get(lookingFrom), LT(1));
      }
      super.consume();
    }

    private void refuseDeepParentheses() {
      int depth = 0;
      for (Token token : getTokens()) {
        if (token.getText().equals(")")) {
          depth--;
        } else if (token.getText().equals("(") && ++depth > DEEPEST_NESTING) {
          throw Mistakes.at(
              token,
              "parentheses are nested more than " + DEEPEST_NESTING + " deep",
              "a chain of ANDs or of ORs needs none");
        }
      }
    }
  }

  BoundedParser(String text) {
    super(new Tokens(text));
    setInterpreter(new CasePredictor(this));
    removeErrorListeners();
    addErrorListener(new Mistakes());
  }

  @Override
  public void enterRule(ParserRuleContext entered, int state, int ruleIndex) {
    super.enterRule(entered, state, ruleIndex);
    if (entered instanceof ChoiceContext) {
      for (ParserRuleContext outer = entered; outer != null; outer = outer.getParent()) {
        if (outer instanceof ChoiceContext) {
          requireNear(outer.getStart(), entered.getStart());
        }
      }
    }
  }

  private static void requireNear(Token first, Token reached) {
    if (reached.getTokenIndex() - first.getTokenIndex() > FARTHEST_TOKENS) {
      throw ExpressionReader.tooLong(first);
    }
  }
}

package dev.insitu.rules.syntax;

import dev.insitu.rules.RuleException;
import dev.insitu.rules.syntax.grammar.RulesParser;
import java.util.Collection;
import java.util.List;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.ATN;
import org.antlr.v4.runtime.misc.Interval;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.jspecify.annotations.Nullable;

/** Explains mistakes to the person who wrote the rule, and stops the parser at the first one. */
final class Mistakes extends BaseErrorListener {
  /** The end of a hint about something that a late event can undo. */
  static final String NEEDS_SETTLE =
      "%s needs SETTLE, as in SETTLE 10 SECONDS, which goes before QUIET";

  private static final int LONGEST_QUOTE = 40;

  /** The text as it was written, with its spaces. */
  static String source(ParserRuleContext place) {
    Interval span = Interval.of(place.getStart().getStartIndex(), place.getStop().getStopIndex());
    return place.getStart().getInputStream().getText(span);
  }

  static String quote(ParserRuleContext place) {
    return shortened(source(place));
  }

  static RuleException at(ParserRuleContext place, String reason, String hint) {
    return at(place.getStart(), reason, hint);
  }

  static RuleException at(Token place, String reason, String hint) {
    return new RuleException(place.getLine(), place.getCharPositionInLine() + 1, reason, hint);
  }

  /** Lists choices as "a, b or c". */
  static String anyOf(Collection<String> choices) {
    List<String> all = List.copyOf(choices);
    int last = all.size() - 1;
    return last < 1
        ? String.join("", all)
        : String.join(", ", all.subList(0, last)) + " or " + all.get(last);
  }

  @Override
  public void syntaxError(
      Recognizer<?, ?> recognizer,
      Object offender,
      int line,
      int column,
      String message,
      @Nullable RecognitionException cause) {
    Token token = (Token) offender;
    if (token.getText().equals("'")) {
      throw at(token, "this text is never closed", "end it with ' on the same line");
    }
    if (token.getText().equals("\"")) {
      throw at(token, "unexpected \"", "text goes in single quotes, and names in none");
    }
    int first = token.getText().codePointAt(0);
    if (Character.isSpaceChar(first) || Character.getType(first) == Character.FORMAT) {
      throw at(
          token,
          "unexpected U+%04X, %s".formatted(first, Character.getName(first)),
          "this character is invisible, and often comes with pasted text; type a plain space");
    }
    // CASE is no reserved word, so one that does not parse is taken for a column, and fails just
    // after.
    Token before =
        ((Parser) recognizer).getTokenStream().get(Math.max(0, token.getTokenIndex() - 1));
    if (before.getType() == RulesParser.CASE) {
      throw at(
          before,
          "this CASE is not complete",
          "write CASE WHEN test THEN value ELSE value END, where no value is a test");
    }
    // The cause has a set too, but it can date from a choice that was made some tokens ago.
    IntervalSet expected = ((Parser) recognizer).getExpectedTokens();
    throw at(token, "unexpected " + quote(token), "expected " + describe(expected));
  }

  private static String quote(Token token) {
    if (token.getType() == Token.EOF) {
      return "end of text";
    }
    return shortened(token.getText());
  }

  private static String shortened(String text) {
    return text.length() > LONGEST_QUOTE ? text.substring(0, LONGEST_QUOTE) + "..." : text;
  }

  private static String describe(IntervalSet expected) {
    IntervalSet shown = expected;
    if (expected.contains(RulesParser.NAME)) {
      ATN grammar = RulesParser._ATN;
      IntervalSet names = grammar.nextTokens(grammar.ruleToStartState[RulesParser.RULE_name]);
      shown = expected.subtract(names).or(IntervalSet.of(RulesParser.NAME));
    }
    return anyOf(shown.toList().stream().map(Mistakes::describe).toList());
  }

  private static String describe(int tokenType) {
    return switch (tokenType) {
      case Token.EOF -> "the end";
      case RulesParser.NAME -> "a name";
      case RulesParser.NUMBER -> "a number";
      case RulesParser.STRING -> "'text'";
      default -> {
        String keyword = RulesParser.VOCABULARY.getSymbolicName(tokenType);
        yield keyword == null ? RulesParser.VOCABULARY.getLiteralName(tokenType) : keyword;
      }
    };
  }
}

package dev.insitu.rules.syntax;

import dev.insitu.rules.Numbers;
import dev.insitu.rules.Value;
import dev.insitu.rules.syntax.grammar.RulesParser;
import dev.insitu.rules.syntax.grammar.RulesParser.DurationContext;
import dev.insitu.rules.syntax.grammar.RulesParser.LiteralContext;
import java.math.BigDecimal;
import java.util.concurrent.TimeUnit;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.TerminalNode;

/** Reads numbers, texts and durations. */
final class Literals {
  private Literals() {}

  static Value value(LiteralContext literal) {
    return literal.STRING() == null
        ? number(literal.number())
        : new Value.Text(text(literal.STRING()));
  }

  /** A whole number of 64 bits, or a decimal of about as many digits. */
  static Value number(ParserRuleContext number) {
    String text = number.getText();
    if (text.matches("-?[0-9]+")) {
      return new Value.Int(wholeNumber(number));
    }
    if (!text.matches("-?[0-9]{0,18}(\\.[0-9]{1,18})?([eE][+-]?1?[0-9])?")) {
      throw Mistakes.at(
          number, "this number has too many digits", "write 18 at most on each side of the point");
    }
    return Numbers.of(new BigDecimal(text));
  }

  static String text(TerminalNode quoted) {
    String text = quoted.getText();
    return text.substring(1, text.length() - 1).replace("''", "'");
  }

  static long wholeNumber(ParserRuleContext number) {
    try {
      return Long.parseLong(number.getText());
    } catch (NumberFormatException notWhole) {
      throw Mistakes.at(
          number, "this is not a whole number of 64 bits", "write only digits, 18 at most");
    }
  }

  /** Saturates instead of overflowing. */
  static long milliseconds(DurationContext duration) {
    long count = wholeNumber(duration.number());
    if (count < 0) {
      throw Mistakes.at(duration, "a duration can't be negative", "remove the minus sign");
    }
    TimeUnit unit =
        switch (duration.unit.getType()) {
          case RulesParser.DAYS -> TimeUnit.DAYS;
          case RulesParser.HOURS -> TimeUnit.HOURS;
          case RulesParser.MINUTES -> TimeUnit.MINUTES;
          case RulesParser.SECONDS -> TimeUnit.SECONDS;
          default -> TimeUnit.MILLISECONDS;
        };
    return unit.toMillis(count);
  }
}

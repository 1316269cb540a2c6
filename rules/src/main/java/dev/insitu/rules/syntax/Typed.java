package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.math.BigInteger;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * An expression, with what is known of its values.
 *
 * @param denominator a number that makes every value whole when multiplied by it; 0 if none does
 * @param mayBeNegative even if no column is
 */
record Typed(
    ParserRuleContext place,
    Predicate.Operand operand,
    Kind kind,
    BigInteger denominator,
    boolean mayBeNegative) {

  enum Kind {
    NUMBER("a number", "use a number, without quotes"),
    TEXT("text", "use text, in single quotes"),
    TRUTH("true or false", "use TRUE or FALSE; only WITH PROBABILITY tests a probability");

    final String words;
    final String hint;

    Kind(String words, String hint) {
      this.words = words;
      this.hint = hint;
    }
  }

  Typed(ParserRuleContext place, Predicate.Operand operand, Kind kind) {
    this(place, operand, kind, BigInteger.ONE, false);
  }

  static Typed constant(ParserRuleContext place, Value value) {
    Predicate.Literal literal = new Predicate.Literal(value);
    if (value instanceof Value.Absent) {
      throw Mistakes.at(
          place,
          "this never has a value",
          "don't divide by 0, take a negative number's root, or give E164 what is no number");
    }
    return value instanceof Value.Text
        ? new Typed(place, literal, Kind.TEXT)
        : new Typed(
            place, literal, Kind.NUMBER, Numbers.denominator(value), Numbers.signum(value) < 0);
  }

  /** The value of a column, from the expression that gives it as it is held. */
  static Typed ofColumn(ParserRuleContext place, Predicate.Operand held, Schema.Column column) {
    if (column.scale() > 0) {
      BigInteger unit = BigInteger.TEN.pow(column.scale());
      Predicate.Operand value =
          Expressions.call(ScalarFunction.DIVIDE, held, new Predicate.Literal(Numbers.of(unit)));
      return new Typed(place, value, Kind.NUMBER, unit, false);
    }
    return new Typed(
        place,
        held,
        switch (column.type()) {
          case TEXT, UNCERTAIN_TEXT -> Kind.TEXT;
          case INT, DECIMAL, UNCERTAIN_INT -> Kind.NUMBER;
          case BOOLEAN, UNCERTAIN_BOOLEAN -> Kind.TRUTH;
        });
  }

  Typed require(Kind wanted) {
    if (kind != wanted) {
      throw Mistakes.at(place, Mistakes.quote(place) + " is not " + wanted.words, wanted.hint);
    }
    return this;
  }

  /** Refuses an expression that can't be compared with this one. */
  void requireSameKind(Typed other) {
    if (other.kind != kind) {
      throw Mistakes.at(
          other.place,
          "%s is %s, and can't be compared with %s"
              .formatted(Mistakes.quote(place), kind.words, other.kind.words),
          kind.hint);
    }
  }
}

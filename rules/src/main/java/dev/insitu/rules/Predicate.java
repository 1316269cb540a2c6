package dev.insitu.rules;

import java.util.List;
import java.util.stream.Stream;

/**
 * A test on the columns of one event. As in SQL, a test of a missing value is neither true nor
 * false, and NOT leaves it so. Only {@link IsNull} always has an answer.
 */
public sealed interface Predicate {
  /** Stands for the event's site wherever a column's position is expected. */
  int SITE = -1;

  /** The same for the event's time. */
  int TIME = -2;

  /** Both predicates, without a needless {@link Always}. */
  static Predicate both(Predicate left, Predicate right) {
    return left instanceof Always ? right : right instanceof Always ? left : new And(left, right);
  }

  /** The predicates that this one joins with AND, or else itself. */
  default Stream<Predicate> conjuncts() {
    return this instanceof And and
        ? Stream.concat(and.left().conjuncts(), and.right().conjuncts())
        : Stream.of(this);
  }

  /** Holds for every event: a missing WHERE. */
  record Always() implements Predicate {}

  /** A bare UNCERTAIN BOOLEAN column, or one that is compared with TRUE or FALSE. */
  record IsTrue(int column) implements Predicate {}

  record Compare(Operand left, Operator operator, Operand right) implements Predicate {}

  record In(Operand operand, List<Value> values) implements Predicate {
    public In {
      values = new Constants(values);
    }

    public In(int column, List<Value> values) {
      this(new ColumnRef(column), values);
    }
  }

  record StartsWith(int column, String prefix) implements Predicate {}

  record IsNull(Operand operand) implements Predicate {}

  record Not(Predicate operand) implements Predicate {}

  record And(Predicate left, Predicate right) implements Predicate {}

  record Or(Predicate left, Predicate right) implements Predicate {}

  /** An expression, which is a number or a text. Both sides of a comparison are of one kind. */
  sealed interface Operand {}

  record ColumnRef(int column) implements Operand {}

  record Literal(Value value) implements Operand {}

  /** A column of the event that an earlier step of a pattern took. */
  record EarlierRef(int column) implements Operand {}

  record Call(ScalarFunction function, List<Operand> arguments) implements Operand {}

  /** The first value where the test is true, and the second where it is false or unknown. */
  record Case(Predicate when, Operand then, Operand otherwise) implements Operand {}

  enum Operator {
    EQUAL("="),
    NOT_EQUAL("<>"),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">=");

    public final String sign;

    Operator(String sign) {
      this.sign = sign;
    }

    /** The one that says the same with the two sides swapped. */
    public Operator mirrored() {
      return switch (this) {
        case LESS -> GREATER;
        case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
        case GREATER -> LESS;
        case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
        case EQUAL, NOT_EQUAL -> this;
      };
    }

    /** The one that is true of two values where this one is false. */
    public Operator negated() {
      return switch (this) {
        case EQUAL -> NOT_EQUAL;
        case NOT_EQUAL -> EQUAL;
        case LESS -> GREATER_OR_EQUAL;
        case LESS_OR_EQUAL -> GREATER;
        case GREATER -> LESS_OR_EQUAL;
        case GREATER_OR_EQUAL -> LESS;
      };
    }
  }
}

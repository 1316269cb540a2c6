package dev.insitu.rules;

import java.util.List;

/**
 * A test on the columns of one event. As in SQL, a test of a missing value is neither true nor
 * false, and NOT leaves it so. Only {@link IsNull} always has an answer.
 */
public sealed interface Predicate {
  /** Stands for the event's site wherever a column's position is expected. */
  int SITE = -1;

  /** Holds for every event: a missing WHERE. */
  record Always() implements Predicate {}

  /** A bare UNCERTAIN BOOLEAN column, or one that is compared with TRUE or FALSE. */
  record IsTrue(int column) implements Predicate {}

  record Compare(Operand left, Operator operator, Operand right) implements Predicate {}

  record In(int column, List<Value> values) implements Predicate {}

  record StartsWith(int column, String prefix) implements Predicate {}

  record IsNull(int column) implements Predicate {}

  record Not(Predicate operand) implements Predicate {}

  record And(Predicate left, Predicate right) implements Predicate {}

  record Or(Predicate left, Predicate right) implements Predicate {}

  /** One side of a comparison. Both sides are numbers, or both are text. */
  sealed interface Operand {}

  record ColumnRef(int column) implements Operand {}

  record Literal(Value value) implements Operand {}

  enum Operator {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL
  }
}

package dev.insitu.rules;

/**
 * An aggregate of a HAVING as its author wrote it, for showing to people. Evaluation uses a {@link
 * Rule.Demand} instead, which is in whole units and may be left out if another implies it.
 *
 * @param filter the WHERE, and the aggregate's own FILTER
 * @param value what is summed, compared or told apart; COUNT ignores it
 * @param comparison what must hold between the total and the bound, such as {@code >=}. It is
 *     empty, and the bound is NaN, unless the aggregate by itself is compared with a number.
 */
public record Total(
    String text,
    Kind kind,
    Predicate filter,
    Predicate.Operand value,
    String comparison,
    double bound) {

  public enum Kind {
    COUNT,
    COUNT_DISTINCT,
    /** Of the positive amounts. */
    SUM,
    SIGNED_SUM,
    AVG,
    MIN,
    MAX
  }
}

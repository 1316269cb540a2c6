package dev.insitu.rules;

import java.util.stream.Stream;

/**
 * One total of an {@link Exact.Totals}. An average is two of them, a sum and a count.
 *
 * @param filter what an event must satisfy besides the WHERE. The value is then never missing.
 * @param value what is summed, compared or told apart. That of an uncertain sum is whole.
 * @param certain whether it is the same in every world
 * @param low the rule can't tell a lower total from this one
 * @param high nor a higher total from this one
 */
public record Aggregation(
    Kind kind, Predicate filter, Predicate.Operand value, boolean certain, long low, long high) {
  /** As {@code high}, or negated as {@code low}: the rule may tell any two totals apart. */
  public static final long UNBOUNDED = 1L << 60;

  public enum Kind {
    COUNT,
    COUNT_DISTINCT,
    SUM,
    MIN,
    MAX
  }

  /** Whether it is the sum of the events' values. Those of a count are 1. */
  public boolean isAdditive() {
    return kind == Kind.COUNT || kind == Kind.SUM;
  }

  public boolean isExtreme() {
    return kind == Kind.MIN || kind == Kind.MAX;
  }

  public Aggregation between(long least, long most) {
    return new Aggregation(kind, filter, value, certain, least, most);
  }

  public Stream<Predicate.Operand> operands() {
    return Stream.concat(Expressions.operands(filter), Stream.of(value));
  }
}

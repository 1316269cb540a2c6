package dev.insitu.rules;

import java.math.BigInteger;
import java.util.List;

/** What one column of one event holds. Callers choose values, so they have a {@link KeyedHash}. */
public sealed interface Value {
  /** No value: it is missing, as NULL is in SQL, or else it stayed at its site unread. */
  Value ABSENT = new Absent();

  /** A TEXT, or an UNCERTAIN TEXT that was sent as a plain value. */
  record Text(String text) implements Value {
    @Override
    public int hashCode() {
      return (int) KeyedHash.of(text);
    }
  }

  /**
   * An INT, or an UNCERTAIN INT that was sent as a plain value. A DECIMAL is held as its digits
   * without the point, and a BOOLEAN as 1 or 0.
   */
  record Int(long number) implements Value {
    @Override
    public int hashCode() {
      return (int) KeyedHash.of(number);
    }
  }

  /** A result of arithmetic that is no {@link Int}, in lowest terms. No event holds one. */
  record Fraction(BigInteger numerator, BigInteger denominator) implements Value {
    @Override
    public int hashCode() {
      return (int) KeyedHash.of(numerator + "/" + denominator);
    }
  }

  /** An UNCERTAIN BOOLEAN: true with this probability. */
  record Chance(double probability) implements Value {
    @Override
    public int hashCode() {
      return (int) KeyedHash.of(Double.doubleToLongBits(probability));
    }
  }

  /** An UNCERTAIN TEXT or INT: exactly one of these outcomes. */
  record Choice(List<Outcome> outcomes) implements Value {
    /** Sites refuse more, which bounds what evaluating one event can cost. */
    public static final int MOST_OUTCOMES = 64;
  }

  record Absent() implements Value {}

  /** One possibility of a {@link Choice}; the value is a {@link Text} or an {@link Int}. */
  record Outcome(Value value, double probability) {
    @Override
    public int hashCode() {
      return (int) KeyedHash.of(value.hashCode() + Double.doubleToLongBits(probability));
    }
  }
}

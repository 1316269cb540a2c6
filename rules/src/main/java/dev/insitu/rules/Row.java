package dev.insitu.rules;

/** The values that an expression can read. */
public interface Row {
  /** The value at a column's position, {@link Predicate#SITE} or {@link Predicate#TIME}. */
  Value value(int column);

  /** The same for the event of the earlier step that a pattern compares this one with. */
  default Value earlier(int column) {
    return Value.ABSENT;
  }

  /** An event, and the one of an earlier step. */
  record Pair(Event own, Event other) implements Row {
    @Override
    public Value value(int column) {
      return own.value(column);
    }

    @Override
    public Value earlier(int column) {
      return other.value(column);
    }
  }
}

package dev.insitu.rules;

import java.util.List;

/** An event as rules see it. Its values follow the order of its stream's columns. */
public record Event(long time, String site, List<Value> values) implements Row {
  @Override
  public Value value(int column) {
    if (column >= 0) {
      return values.get(column);
    }
    return column == Predicate.SITE ? new Value.Text(site) : new Value.Int(time);
  }
}

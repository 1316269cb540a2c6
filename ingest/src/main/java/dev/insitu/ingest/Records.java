package dev.insitu.ingest;

import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares two events of a stream with UNIQUE, for sites and for the readers of traces. */
public final class Records {
  private Records() {}

  /** The values that identify the event. Its stream must have these columns. */
  public static List<Value> idOf(List<String> unique, Schema stream, Event event) {
    return unique.stream().map(name -> event.value(stream.indexOf(name))).toList();
  }

  /**
   * The first column in which they differ. One that the stream gained between the two does not
   * count, since the earlier event could not give it.
   */
  public static Optional<String> difference(
      Schema earlierStream, Event earlier, Schema stream, Event event) {
    List<Schema.Column> columns = KeptFields.removeFrom(stream).columns();
    List<Schema.Column> earlierColumns = earlierStream.columns();
    for (int column = 0; column < columns.size(); column++) {
      String name = columns.get(column).name();
      int place =
          column < earlierColumns.size() && earlierColumns.get(column).name().equals(name)
              ? column
              : earlierStream.indexOf(name);
      if (place >= 0 && !areSame(earlier.value(place), event.value(column))) {
        return Optional.of(name);
      }
    }
    return Optional.empty();
  }

  /** The fields of a JSON object have no order. */
  private static boolean areSame(Value one, Value other) {
    return one.equals(other)
        || (one instanceof Value.Choice first
            && other instanceof Value.Choice second
            && Set.copyOf(first.outcomes()).equals(Set.copyOf(second.outcomes())));
  }

  /** Why an event is refused whose id belongs to another, which lies at the place named. */
  public static String conflict(
      List<String> unique, Schema stream, Event event, String place, String column) {
    String id =
        unique.stream()
            .map(stream::indexOf)
            .map(position -> show(stream.columns().get(position), event.value(position)))
            .collect(Collectors.joining(", "));
    return "the id (%s) belongs to %s, which has another %s".formatted(id, place, column);
  }

  private static String show(Schema.Column column, Value value) {
    return column.name()
        + " "
        + (value instanceof Value.Text text
            ? BadValue.quote(text.text())
            : column.format((Value.Int) value));
  }
}

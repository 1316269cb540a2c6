package dev.insitu.ingest;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Gathers a batch's events cell by cell, and makes the checks that all formats share. */
final class EventBuilder {
  /** Stands for the event's time wherever a column's position is expected. */
  static final int TIME = -1;

  static final int MAX_EVENTS = 50_000;
  static final int MAX_TEXT_BYTES = 1024;

  /** For one event's texts and outcomes, so that any message which holds it stays small. */
  private static final int MAX_EVENT_BYTES = 256 << 10;

  private static final int OUTCOME_BYTES = 16;

  /** Values that a sender leaves out take no room in the body, but they do in memory. */
  private static final int MAX_FILLED_BYTES = 2 << 20;

  /** How far from 1 the probabilities of a column's outcomes may sum. */
  private static final double SUM_TOLERANCE = 1e-9;

  private static final int QUOTED_CHARACTERS = 40;

  private final Intake intake;
  private final List<Schema.Column> columns;
  private final List<Event> events = new ArrayList<>();
  private long line = 1;
  private Value[] values;
  private long filledBytes;
  private long eventBytes;
  private boolean timed;
  private long timeMs;

  EventBuilder(Intake intake) {
    this.intake = intake;
    this.columns = intake.stream().columns();
    this.values = new Value[columns.size()];
  }

  /** Names the line that errors are blamed on from now on. */
  void moveTo(long line) {
    this.line = line;
  }

  List<Schema.Column> columns() {
    return columns;
  }

  /** The position of the named column, or {@link #TIME}. */
  int column(String name) {
    int column = intake.stream().indexOf(name);
    if (column < 0 && !name.equals("time")) {
      String known = columns.stream().map(Schema.Column::name).collect(Collectors.joining(", "));
      throw bad("unknown column " + quote(name) + "; the stream has time, " + known);
    }
    return column < 0 ? TIME : column;
  }

  void setTime(long sentMs) {
    if (timed) {
      throw bad(TIME, "is given twice");
    }
    timed = true;
    timeMs = Math.max(Time.MIN_TIME, Math.min(Time.MAX_TIME, sentMs)) + intake.shiftMs();
    if (timeMs < intake.accepted().oldestMs()) {
      throw bad(TIME, sentMs + " is too old: over an hour before now, " + senderNow());
    }
    if (timeMs > intake.accepted().newestMs()) {
      throw bad(TIME, sentMs + " is in the future: over a minute after now, " + senderNow());
    }
  }

  private String senderNow() {
    return (intake.nowMs() - intake.shiftMs()) + " in epoch milliseconds";
  }

  void set(int column, Value value) {
    if (values[column] != null) {
      throw bad(column, "is given twice");
    }
    values[column] = value;
  }

  void endEvent() {
    for (int column = 0; column < values.length; column++) {
      if (values[column] == null || values[column] instanceof Value.Absent) {
        if (columns.get(column).isRequired()) {
          throw bad(column, "is missing, and is not declared NULL or with a DEFAULT");
        }
        values[column] = columns.get(column).whenMissing();
        filledBytes += values[column] instanceof Value.Text text ? 1 + text.text().length() : 1;
      }
    }
    if (filledBytes > MAX_FILLED_BYTES) {
      throw tooLarge("the batch is too large with its NULL and DEFAULT values: send it in parts");
    }
    if (eventBytes > MAX_EVENT_BYTES) {
      throw bad("the event is too large: its texts and outcomes may take 256 KiB together");
    }
    if (events.size() == MAX_EVENTS) {
      throw tooLarge("the batch is too large: send at most " + MAX_EVENTS + " events at a time");
    }
    if (!timed) {
      setTime(intake.untimedMs() - intake.shiftMs());
    }
    events.add(new Event(timeMs, intake.site(), List.of(values)));
    values = new Value[values.length];
    timed = false;
    eventBytes = 0;
  }

  List<Event> finish() {
    if (events.isEmpty()) {
      throw bad("the batch holds no events");
    }
    return events;
  }

  Value text(int column, String text) {
    int bytes = 0;
    for (int i = 0; i < text.length(); ) {
      int point = text.codePointAt(i);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw bad(column, "holds half of a surrogate pair");
      }
      bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
      i += Character.charCount(point);
    }
    if (bytes > MAX_TEXT_BYTES) {
      throw bad(column, "is longer than " + MAX_TEXT_BYTES + " bytes");
    }
    eventBytes += bytes;
    return new Value.Text(text);
  }

  /** Reads ASCII digits after an optional minus, where Java would take those of any script. */
  long wholeNumber(int column, String text) {
    boolean plain = true;
    for (int i = text.startsWith("-") ? 1 : 0; i < text.length(); i++) {
      plain &= text.charAt(i) >= '0' && text.charAt(i) <= '9';
    }
    try {
      if (plain) {
        return Long.parseLong(text);
      }
    } catch (NumberFormatException emptyOrTooLong) {
      // Reported below, like any other text that is no number.
    }
    throw bad(column, "must be a whole number of at most 64 bits, not " + quote(text));
  }

  /** Reads a BOOLEAN or a DECIMAL. Nothing is rounded. */
  Value exact(int column, String text) {
    Schema.Column declared = columns.get(column);
    return declared
        .parse(text)
        .orElseThrow(() -> bad(column, "must be " + declared.expected() + ", not " + quote(text)));
  }

  double probability(int column, double probability) {
    if (!(probability >= 0 && probability <= 1)) {
      throw bad(column, "needs a probability from 0 to 1, not " + probability);
    }
    return Math.abs(probability); // -0.0 passes the test above
  }

  Value choice(int column, List<Value.Outcome> outcomes) {
    if (outcomes.stream().map(Value.Outcome::value).distinct().count() < outcomes.size()) {
      throw bad(column, "names an outcome twice");
    }
    double sum = outcomes.stream().mapToDouble(Value.Outcome::probability).sum();
    if (Math.abs(sum - 1) > SUM_TOLERANCE) {
      throw bad(column, "has probabilities that sum to " + sum + ", not 1");
    }
    eventBytes += (long) OUTCOME_BYTES * outcomes.size();
    return new Value.Choice(List.copyOf(outcomes));
  }

  private BadBatch tooLarge(String reason) {
    return new BadBatch(line, reason, events.size());
  }

  BadBatch bad(String reason) {
    return new BadBatch(line, reason);
  }

  BadBatch bad(int column, String complaint) {
    return bad((column == TIME ? "time" : columns.get(column).name()) + " " + complaint);
  }

  static String quote(String text) {
    boolean cut = text.length() > QUOTED_CHARACTERS;
    return "'" + (cut ? text.substring(0, QUOTED_CHARACTERS) + "..." : text) + "'";
  }
}

package dev.insitu.ingest;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.PackedEvents;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a batch's events row by row, and checks their times and the size of the batch. Its table
 * is made once, for as many rows as the body can have, since a growing one would be held twice.
 */
final class EventBuilder {
  /** Stands for the event's time wherever a column's position is expected. */
  static final int TIME = -1;

  static final int UNKNOWN = -2;

  /** Stands for the {@link RowId}. */
  static final int ID = -3;

  /** Stands for a field that its sender wants left out. */
  static final int LEFT_OUT = -4;

  static final int MAX_EVENTS = 50_000;

  /** Values that a sender leaves out take no room in the body, but they do in memory. */
  private static final int MAX_FILLED_BYTES = 2 << 20;

  /** No entry of a site's log holds more. */
  private static final int MAX_ENCODED_BYTES = 4 << 20;

  private final Intake intake;
  private final List<Schema.Column> columns;
  private final PackedEvents events;
  private final RowReader row;
  private final RowNotes.Builder notes;
  private final @Nullable TimeColumn times;
  private long line = 1;
  private boolean timed;
  private long sentMs;
  private @Nullable RowId id;

  EventBuilder(Intake intake, byte[] body, RowNotes.Builder notes) {
    this.intake = intake;
    this.notes = notes;
    this.columns = intake.stream().columns();
    // The row that breaks a limit is filled before it is refused.
    int rows = Math.min(lines(body), mostEvents(body.length, columns.size()) + 1);
    this.events = new PackedEvents(intake.site(), columns.size(), rows);
    this.row = new RowReader(intake.stream(), events);
    TimeColumn named = intake.form().times();
    this.times = named == null ? null : named.forAnotherFile();
  }

  /** Each value takes two bytes of the body, with what follows it, or else is filled in. */
  private static int mostEvents(int bodyBytes, int columns) {
    return Math.min(MAX_EVENTS, (bodyBytes / 2 + MAX_FILLED_BYTES) / Math.max(1, columns));
  }

  /** A line may end with CR, LF or both. */
  private static int lines(byte[] body) {
    int lines = 1;
    for (int i = 0; i < body.length - 1; i++) {
      if (body[i] <= '\r' && (body[i] == '\n' || (body[i] == '\r' && body[i + 1] != '\n'))) {
        lines++;
      }
    }
    return lines;
  }

  /** Names the line that errors are blamed on from now on. */
  void moveTo(long line) {
    this.line = line;
  }

  List<Schema.Column> columns() {
    return columns;
  }

  /** The position of the named column, or {@link #TIME}, or {@link #UNKNOWN}. */
  int find(String name) {
    int column = intake.stream().indexOf(name);
    return column >= 0 ? column : name.equals("time") ? TIME : UNKNOWN;
  }

  /** The position of a field's column, or {@link #TIME}, {@link #ID} or {@link #LEFT_OUT}. */
  int column(String field) {
    String name = nameOf(field);
    if (name.isEmpty() && intake.form().renamed().containsKey(field)) {
      return LEFT_OUT;
    }
    int column = intake.takesIds() && name.equals(RowId.FIELD) ? ID : find(name);
    if (column == UNKNOWN) {
      throw unknown(name);
    }
    return column;
  }

  /** What the stream calls a field of a record, or an empty text if it is to be left out. */
  String nameOf(String field) {
    return intake.form().renamed().getOrDefault(field, field);
  }

  /** Refuses a field that is meant for a column for which the event has no value. */
  void checkIsExtra(String name) {
    for (int column = 0; column < columns.size(); column++) {
      if (!row.isGiven(column) && ColumnNames.isSameWords(name, columns.get(column).name())) {
        throw unknown(name);
      }
    }
  }

  /** Dating an event by its record would misdate one whose own time is among the other fields. */
  void checkThatNoneIsItsTime(
      Map<String, CharSequence> extra, List<RecordJson.Timestamp> timestamps) {
    if (timed) {
      return;
    }
    long recordMs = intake.untimedMs();
    extra.forEach(
        (name, json) -> {
          if (ColumnNames.meansTime(name)) {
            throw timeElsewhere(List.of(name));
          }
          RecordTimes.pathOfFarTime(name, json, recordMs)
              .ifPresent(
                  path -> {
                    throw timeElsewhere(path);
                  });
        });
    for (RecordJson.Timestamp timestamp : timestamps) {
      // A producer that must fill the field writes 0 for no time.
      if (extra.containsKey(nameOf(timestamp.path().get(0)))
          && timestamp.ms() != 0
          && RecordTimes.areFarApart(timestamp.ms(), recordMs)) {
        throw timeElsewhere(timestamp.path());
      }
    }
  }

  private BadBatch timeElsewhere(List<String> path) {
    String remedy =
        path.size() == 1
            ? "in the source's \"rename\", make it \"time\", or \"\""
            : "send it as 'time', or in the source's \"rename\" make %s \"\""
                .formatted(BadValue.quote(path.get(0)));
    return bad(
        "the record has %s but no 'time'; %s to date the event by the record's timestamp"
            .formatted(BadValue.quote(String.join(".", path)), remedy));
  }

  private BadBatch unknown(String name) {
    String known = columns.stream().map(Schema.Column::name).collect(Collectors.joining(", "));
    return bad("unknown column " + BadValue.quote(name) + "; the stream has time, " + known);
  }

  /** Whether a unit, format or zone of the times has been named. */
  boolean namesTimes() {
    return times != null;
  }

  /**
   * Takes a time as it was named, or else in ISO 8601 with an offset. A local time that comes twice
   * is the one nearer to now.
   */
  void setTime(String text) {
    if (times == null) {
      setTime(RecordTimes.withOffset(text));
      return;
    }
    times.resumeAfter(intake.untimedMs() - intake.shiftMs());
    try {
      setTime(times.read(text));
    } catch (IllegalArgumentException unreadable) {
      throw bad("time: " + RowForm.inWords(unreadable));
    }
  }

  void setTime(long sentMs) {
    if (timed) {
      throw bad(TIME, "is given twice");
    }
    timed = true;
    this.sentMs = sentMs;
  }

  void setId(CharSequence text) {
    if (id != null) {
      throw bad(ID, "is given twice");
    }
    id = text.isEmpty() ? null : RowId.parse(text);
  }

  RowReader row() {
    return row;
  }

  void endEvent() {
    row.complete();
    if (row.filledBytes() > MAX_FILLED_BYTES) {
      throw tooLarge("the batch is too large with its NULL and DEFAULT values: send it in parts");
    }
    requireRoom();
    if (events.otherBytes() > MAX_ENCODED_BYTES) {
      throw BadBatch.tooLargeToSave(line, events.size() / 2);
    }
    long givenMs = timed ? sentMs : intake.untimedMs() - intake.shiftMs();
    long timeMs = Math.max(Time.MIN_TIME, Math.min(Time.MAX_TIME, givenMs)) + intake.shiftMs();
    boolean isUntimely = !intake.accepted().contain(timeMs);
    // A row with an id may be a repeat, which only its site can tell.
    if (isUntimely && id == null && intake.stream().unique().isEmpty()) {
      throw bad(intake.accepted().refusal(timeMs, givenMs, intake.senderNowMs()));
    }
    events.endRow(timeMs);
    notes.add(line, timed, id, isUntimely);
    timed = false;
    id = null;
  }

  /** Gives up the row in hand if bad rows are skipped, and otherwise the batch. */
  void reject(RuntimeException fault) {
    BadBatch bad =
        fault instanceof BadBatch known ? known : bad(Objects.requireNonNull(fault.getMessage()));
    if (!intake.skipsBadRows() || bad.maxEvents() > 0 || bad.isTooLargeToSave()) {
      throw bad;
    }
    requireRoom();
    notes.reject(line, bad.reason());
    row.abandon();
    timed = false;
    id = null;
  }

  private void requireRoom() {
    if (notes.allRows() == MAX_EVENTS) {
      throw tooLarge("the batch is too large: send at most " + MAX_EVENTS + " events at a time");
    }
  }

  List<Event> finish() {
    if (notes.allRows() == 0) {
      throw bad("the batch holds no events");
    }
    return events;
  }

  private BadBatch tooLarge(String reason) {
    return new BadBatch(line, reason, notes.allRows());
  }

  BadBatch bad(String reason) {
    return new BadBatch(line, reason);
  }

  BadBatch bad(int column, String complaint) {
    String name = column == TIME ? "time" : column == ID ? RowId.FIELD : columns.get(column).name();
    return bad(name + " " + complaint);
  }
}

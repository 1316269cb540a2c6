package dev.insitu.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.rules.Event;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The forms in which a batch of events may be sent. */
public enum BatchFormat {
  NDJSON("application/x-ndjson"),
  /** An array of objects, or else lines of them, which many senders call plain JSON. */
  JSON("application/json"),
  CSV("text/csv");

  private static final char BYTE_ORDER_MARK = 0xfeff;
  private static final char REPLACEMENT = 0xfffd;

  /** Half of a surrogate pair, which no value may hold, stands for bytes that spoil one row. */
  static final char NOT_UTF_8 = 0xdfff;

  private final String mediaType;

  BatchFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  public static Optional<BatchFormat> of(String mediaType) {
    return Arrays.stream(values()).filter(format -> format.mediaType.equals(mediaType)).findFirst();
  }

  public String mediaType() {
    return mediaType;
  }

  /** Every event of the body, with times in cluster time, or else a {@link BadBatch}. */
  public List<Event> decode(byte[] body, Intake intake) {
    return decode(body, intake, new RowNotes.Builder(intake));
  }

  /** The same, with the notes that a site needs to save rows that have ids or may be skipped. */
  public List<Event> decode(byte[] body, Intake intake, RowNotes.Builder notes) {
    return decode(body, intake, notes, null);
  }

  /**
   * @param extra gets the rows' extra cells. Without it, a batch may have none.
   */
  public List<Event> decode(
      byte[] body, Intake intake, RowNotes.Builder notes, @Nullable ExtraCells extra) {
    return build(
        new EventBuilder(intake, body, notes),
        events -> {
          switch (this) {
            case NDJSON -> new JsonDecoder(events).decodeLines(text(body, intake));
            case JSON -> new JsonDecoder(events).decodeArrayOrLines(text(body, intake));
            case CSV -> new CsvDecoder(events, extra).decode(text(body, intake));
          }
        });
  }

  /**
   * The events of a record from a topic, whose producer has other readers too and gets no answer.
   * Its JSON objects may be laid out in any way, and may have fields that the stream lacks.
   *
   * @param leftOut gets those fields of each event in turn, as JSON by their names
   */
  public static List<Event> decodeRecord(
      byte[] value,
      Intake intake,
      RowNotes.Builder notes,
      Consumer<Map<String, CharSequence>> leftOut) {
    return decodeRecord(RecordJson.withoutSchema(value), intake, notes, leftOut);
  }

  /** The same for a value that may have had a schema. */
  public static List<Event> decodeRecord(
      RecordJson value,
      Intake intake,
      RowNotes.Builder notes,
      Consumer<Map<String, CharSequence>> leftOut) {
    return build(
        new EventBuilder(intake, value.json(), notes),
        events ->
            new JsonDecoder(events)
                .decodeRecord(text(value.json(), intake), value.timestamps(), leftOut));
  }

  private static List<Event> build(EventBuilder events, Consumer<EventBuilder> decoder) {
    try {
      decoder.accept(events);
    } catch (BadValue bad) {
      throw events.bad(Objects.requireNonNull(bad.getMessage()));
    }
    return events.finish();
  }

  /** Strict, because a replacement character would quietly merge different keys. */
  private static String text(byte[] body, Intake intake) {
    String text = new String(body, UTF_8);
    if (text.indexOf(REPLACEMENT) >= 0) {
      CharBuffer sound = CharBuffer.allocate(body.length);
      CharsetDecoder decoder = UTF_8.newDecoder();
      if (intake.skipsBadRows()) {
        decoder.onMalformedInput(CodingErrorAction.REPLACE).replaceWith(String.valueOf(NOT_UTF_8));
      }
      if (decoder.decode(ByteBuffer.wrap(body), sound, true).isError()) {
        throw new BadBatch(
            1 + sound.flip().chars().filter(c -> c == '\n').count(), "the text is not UTF-8");
      }
      text = sound.flip().toString();
    }
    return !text.isEmpty() && text.charAt(0) == BYTE_ORDER_MARK ? text.substring(1) : text;
  }
}

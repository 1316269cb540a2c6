package dev.insitu.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.rules.Event;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** The forms in which a batch of events may be sent. */
public enum BatchFormat {
  NDJSON("application/x-ndjson"),
  CSV("text/csv");

  private static final char BYTE_ORDER_MARK = 0xfeff;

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
    return build(
        intake,
        events -> {
          switch (this) {
            case NDJSON -> new JsonDecoder(events).decodeLines(text(body));
            case CSV -> new CsvDecoder(events).decode(text(body));
          }
        });
  }

  /**
   * The events of a record from a topic, whose producer has other readers too and gets no answer.
   * Its JSON objects may be laid out in any way, and may have fields that the stream lacks.
   *
   * @param leftOut gets the names of those fields
   */
  public static List<Event> decodeRecord(byte[] value, Intake intake, Consumer<String> leftOut) {
    return build(intake, events -> new JsonDecoder(events).decodeRecord(text(value), leftOut));
  }

  private static List<Event> build(Intake intake, Consumer<EventBuilder> decoder) {
    EventBuilder events = new EventBuilder(intake);
    try {
      decoder.accept(events);
    } catch (BadValue bad) {
      throw events.bad(Objects.requireNonNull(bad.getMessage()));
    }
    return events.finish();
  }

  /** Strict, because a replacement character would quietly merge different keys. */
  private static CharBuffer text(byte[] body) {
    CharBuffer text = CharBuffer.allocate(body.length);
    boolean malformed = UTF_8.newDecoder().decode(ByteBuffer.wrap(body), text, true).isError();
    text.flip();
    if (malformed) {
      throw new BadBatch(1 + text.chars().filter(c -> c == '\n').count(), "the text is not UTF-8");
    }
    return text.hasRemaining() && text.get(0) == BYTE_ORDER_MARK ? text.position(1) : text;
  }
}

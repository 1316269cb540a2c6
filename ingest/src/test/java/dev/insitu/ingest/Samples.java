package dev.insitu.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Schema.Column;
import dev.insitu.rules.Schema.Type;
import java.util.List;

/** A stream with a column of every type. */
final class Samples {
  static final long NOW_MS = 10_000_000;
  static final long SHIFT_MS = -7;

  static final Schema STREAM =
      new Schema(
          "calls",
          List.of(
              new Column("who", Type.TEXT),
              new Column("cell", Type.INT),
              new Column("odd", Type.UNCERTAIN_BOOLEAN),
              new Column("land", Type.UNCERTAIN_TEXT),
              new Column("cost", Type.UNCERTAIN_INT)));

  static final Intake INTAKE = new Intake("s0", STREAM, NOW_MS, SHIFT_MS);

  private Samples() {}

  static List<Event> decode(BatchFormat format, String body) {
    return format.decode(body.getBytes(UTF_8), INTAKE);
  }
}

package dev.insitu.cli.events;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import org.jspecify.annotations.Nullable;

/**
 * A row of a file on its way to a site. A parcel from before 0.8.0 has no ids, and any number as
 * {@code equalRows}.
 *
 * @param site empty for whichever site is at the given addresses
 * @param text its line of a batch, without the id
 * @param written as the file has it
 * @param equalRows how many stand between it and its header
 * @param extra the {@link dev.insitu.ingest.ExtraCells} as one cell of a batch, if it has any
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"site", "line", "time_ms", "text", "written", "equal_rows", "id", "extra"})
record Row(
    String site,
    long line,
    long timeMs,
    String text,
    String written,
    long equalRows,
    @Nullable String id,
    @Nullable String extra) {
  /** The time of a row that has none, and so is never too old. */
  static final long UNTIMED = Long.MAX_VALUE;

  boolean timed() {
    return timeMs != UNTIMED;
  }

  /** What it takes in a batch, without the id. */
  int characters() {
    return text.length() + (extra == null ? 0 : extra.length());
  }

  Reject rejected(String reason) {
    return new Reject(line, reason, written);
  }
}

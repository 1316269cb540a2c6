package dev.insitu.cli.events;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;

/**
 * A row of a file on its way to a site.
 *
 * @param site empty for whichever site is at the given addresses
 * @param text its line of a batch
 * @param written as the file has it
 * @param fingerprint of its time and all its values, or 0 in a parcel of 0.4.0
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"site", "line", "time_ms", "text", "written", "fingerprint"})
record Row(String site, long line, long timeMs, String text, String written, long fingerprint) {
  /** The time of a row that has none, and so is never too old. */
  static final long UNTIMED = Long.MAX_VALUE;

  boolean timed() {
    return timeMs != UNTIMED;
  }

  Reject rejected(String reason) {
    return new Reject(line, reason, written);
  }
}

package dev.insitu.cli.events;

/**
 * A row of a file on its way to a site.
 *
 * @param site empty for whichever site is at the given addresses
 * @param text its line of a batch
 * @param written as the file has it
 */
record Row(String site, long line, long timeMs, String text, String written) {
  /** The time of a row that has none, and so is never too old. */
  static final long UNTIMED = Long.MAX_VALUE;

  boolean timed() {
    return timeMs != UNTIMED;
  }

  Reject rejected(String reason) {
    return new Reject(line, reason, written);
  }
}

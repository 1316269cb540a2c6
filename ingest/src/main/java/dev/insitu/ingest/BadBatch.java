package dev.insitu.ingest;

/** Why a batch can't be saved, and on which line of its body, counted from 1. */
public final class BadBatch extends RuntimeException {
  public static final String TOO_LARGE_TO_SAVE =
      "the batch is too large to save at once: send it in parts";

  private final long line;
  private final String reason;
  private final int maxEvents;
  private final boolean tooLargeToSave;

  BadBatch(long line, String reason) {
    this(line, reason, 0);
  }

  BadBatch(long line, String reason, int maxEvents) {
    this(line, reason, maxEvents, false);
  }

  private BadBatch(long line, String reason, int maxEvents, boolean tooLargeToSave) {
    super("line " + line + ": " + reason, null, false, false);
    this.line = line;
    this.reason = reason;
    this.maxEvents = maxEvents;
    this.tooLargeToSave = tooLargeToSave;
  }

  static BadBatch tooLargeToSave(long line, int maxEvents) {
    return new BadBatch(line, TOO_LARGE_TO_SAVE, maxEvents, true);
  }

  /** Whether it broke no limit of a batch, but would not fit in an entry of the site's log. */
  public boolean isTooLargeToSave() {
    return tooLargeToSave;
  }

  /** If above 0, only the batch's size is wrong, and so many of its events would have passed. */
  public int maxEvents() {
    return maxEvents;
  }

  public long line() {
    return line;
  }

  public String reason() {
    return reason;
  }
}

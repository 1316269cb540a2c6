package dev.insitu.ingest;

/** Why a batch can't be saved, and on which line of its body, counted from 1. */
public final class BadBatch extends RuntimeException {
  private final long line;
  private final String reason;
  private final int maxEvents;

  BadBatch(long line, String reason) {
    this(line, reason, 0);
  }

  BadBatch(long line, String reason, int maxEvents) {
    super("line " + line + ": " + reason, null, false, false);
    this.line = line;
    this.reason = reason;
    this.maxEvents = maxEvents;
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

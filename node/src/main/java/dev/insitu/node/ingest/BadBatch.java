package dev.insitu.node.ingest;

/** Why a batch can't be saved, and on which line of its body, counted from 1. */
public final class BadBatch extends RuntimeException {
  private final long line;
  private final String reason;

  BadBatch(long line, String reason) {
    super("line " + line + ": " + reason, null, false, false);
    this.line = line;
    this.reason = reason;
  }

  public long line() {
    return line;
  }

  public String reason() {
    return reason;
  }
}

package dev.insitu.ingest.file;

/** A mistake in a file of events, with its line and the reason. */
public sealed class TraceException extends IllegalArgumentException {
  private final long line;
  private final String reason;

  /** A mistake in one row, after which the next can be read. */
  public static final class BadRow extends TraceException {
    BadRow(String source, long line, String reason) {
      super(source, line, reason);
    }
  }

  public TraceException(String source, long line, String reason) {
    super(source + ", line " + line + ": " + reason);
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

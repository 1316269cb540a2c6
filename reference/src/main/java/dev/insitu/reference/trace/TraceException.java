package dev.insitu.reference.trace;

/** A mistake in a trace file, with its line and the reason. */
public final class TraceException extends IllegalArgumentException {
  TraceException(String source, long line, String reason) {
    super("%s, line %d: %s".formatted(source, line, reason));
  }
}

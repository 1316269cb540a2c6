package dev.insitu.reference.trace;

import java.nio.file.Path;

/** A mistake in a trace file, with its line and the reason. */
public final class TraceException extends IllegalArgumentException {
  TraceException(Path file, long line, String reason) {
    super("%s, line %d: %s".formatted(file, line, reason));
  }
}

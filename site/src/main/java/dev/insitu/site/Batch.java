package dev.insitu.site;

import dev.insitu.rules.Event;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Events that a client wants saved, all or none. Their times are already in cluster time.
 *
 * @param identity what makes a retry recognizable, if the client gave an idempotency key
 * @param bookmark how far the batch takes the reading of some other system, if it came from one
 */
public record Batch(
    String stream,
    @Nullable Identity identity,
    @Nullable Bookmark bookmark,
    long shiftMs,
    List<Event> events) {
  /** A 128-bit digest of the idempotency key, and a 64-bit digest of the request's body. */
  public record Identity(long keyHigh, long keyLow, long body) {}

  /** The batch is saved only if the bookmark of this name stands at {@code from}, and moves it. */
  public record Bookmark(String name, long from, long to) {}

  public Batch(String stream, @Nullable Identity identity, long shiftMs, List<Event> events) {
    this(stream, identity, null, shiftMs, events);
  }
}

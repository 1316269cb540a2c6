package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * What the encoder and the decoder at one end of a connection share: the requests that have crossed
 * it and may still be answered. An answer can then name its request by position, in a bit or two,
 * instead of repeating its key and its span. That matters because a pull may go to every site.
 *
 * <p>Each list has a twin at the other end. Requests only add to the end of both, and answers only
 * take from the front, so a position means the same at both ends whatever is in flight.
 */
public final class LinkContext {
  static final int CAPACITY = 4096;

  /** Whether bytes cost more on this connection than the time to code the log's entries. */
  final boolean isDistant;

  final List<Request.OfKey> sent = new ArrayList<>(0);
  final List<Request.OfKey> received = new ArrayList<>(0);

  public LinkContext() {
    this(false);
  }

  public LinkContext(boolean isDistant) {
    this.isDistant = isDistant;
  }
}

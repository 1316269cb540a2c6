package dev.insitu.site.log;

import dev.insitu.ingest.RowNotes;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Events that a client wants saved, all that are new or none. Their times are already in cluster
 * time.
 *
 * @param stream the version of the stream that the events follow. It is saved with them.
 * @param identity what makes a retry recognizable, if the client gave an idempotency key
 * @param bookmark how far the batch takes the reading of some other system, if it came from one
 * @param sender whose clock the shift corrects, if it was corrected
 * @param notes how its events were sent, if they were read from a text
 */
public record Batch(
    Schema stream,
    @Nullable Identity identity,
    @Nullable Bookmark bookmark,
    long shiftMs,
    List<Event> events,
    @Nullable Sender sender,
    @Nullable RowNotes notes) {
  /** A 128-bit digest of the idempotency key, and a 64-bit digest of the request's body. */
  public record Identity(long keyHigh, long keyLow, long body) {}

  /**
   * The batch is saved only if the bookmark of this name stands at {@code from}, and moves it.
   *
   * @param refused the positions between the two that were not saved, in rising order. The site
   *     remembers them until the next move, each as a bookmark of its own. A negative number among
   *     them is no position, but a note that the reader keeps with the move.
   */
  public record Bookmark(String name, long from, long to, List<Long> refused) {
    public Bookmark(String name, long from, long to) {
      this(name, from, to, List.of());
    }

    /** Makes this move among a site's bookmarks. */
    public void applyTo(Map<String, Long> bookmarks) {
      bookmarks.keySet().removeIf(other -> isRefusalOf(name, other));
      refused.forEach(position -> bookmarks.put(name + "/" + position, position));
      bookmarks.put(name, to);
    }

    /** What the last move of the bookmark with this name has refused. */
    public static List<Long> lastRefused(String name, Map<String, Long> bookmarks) {
      return bookmarks.keySet().stream()
          .filter(other -> isRefusalOf(name, other))
          .map(bookmarks::get)
          .sorted()
          .toList();
    }

    private static boolean isRefusalOf(String name, String other) {
      return other.startsWith(name) && other.startsWith("/", name.length());
    }
  }

  /** Digests of a client's token, and of the name that it gives its clock. */
  public record Sender(int token, long source) {}

  public Batch(
      Schema stream,
      @Nullable Identity identity,
      @Nullable Bookmark bookmark,
      long shiftMs,
      List<Event> events) {
    this(stream, identity, bookmark, shiftMs, events, null);
  }

  public Batch(
      Schema stream,
      @Nullable Identity identity,
      @Nullable Bookmark bookmark,
      long shiftMs,
      List<Event> events,
      @Nullable Sender sender) {
    this(stream, identity, bookmark, shiftMs, events, sender, null);
  }

  public Batch withNotes(RowNotes given) {
    return new Batch(stream, identity, bookmark, shiftMs, events, sender, given);
  }

  public Batch(Schema stream, @Nullable Identity identity, long shiftMs, List<Event> events) {
    this(stream, identity, null, shiftMs, events);
  }

  public Batch withEvents(List<Event> others) {
    return withEvents(stream, others);
  }

  public Batch withEvents(Schema columns, List<Event> others) {
    return new Batch(columns, identity, bookmark, shiftMs, others, sender, notes);
  }
}

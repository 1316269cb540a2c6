package dev.insitu.site.log;

import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import org.jspecify.annotations.Nullable;

/** One item of a report, as the site's log keeps it. */
public sealed interface Note {
  /**
   * An event is pushed. The log holds it already, so its number is enough.
   *
   * @param replaces the columns that it was pushed with before, if it was
   * @param cause as in {@link Statement.Push}
   */
  record Pushed(
      int lane,
      long seq,
      boolean exhibit,
      Projection columns,
      @Nullable Projection replaces,
      int cause)
      implements Note {}

  record Said(Statement statement) implements Note {}
}

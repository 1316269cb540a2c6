package dev.insitu.site;

import dev.insitu.protocol.Statement;

/** One item of a report, as the site's log keeps it. */
sealed interface Note {
  /** An event is pushed. The log holds it already, so its number is enough. */
  record Pushed(int lane, long seq, boolean exhibit) implements Note {}

  record Said(Statement statement) implements Note {}
}

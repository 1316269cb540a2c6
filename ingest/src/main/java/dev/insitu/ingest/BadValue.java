package dev.insitu.ingest;

/** Why a value or a row is not valid for its stream. Whoever reads the text adds the line. */
public final class BadValue extends IllegalArgumentException {
  private static final int QUOTED_CHARACTERS = 40;

  BadValue(String reason) {
    super(reason);
  }

  /** A user's text as a message shows it. */
  public static String quote(String text) {
    boolean cut = text.length() > QUOTED_CHARACTERS;
    return "'" + (cut ? text.substring(0, QUOTED_CHARACTERS) + "..." : text) + "'";
  }

  /** A topic may hold millions of bad records, and nobody reads their stack traces. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}

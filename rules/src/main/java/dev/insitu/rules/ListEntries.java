package dev.insitu.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;

/** What a list may be named, and what it may hold. */
public final class ListEntries {
  public static final int MOST_BYTES = 255;
  public static final long MOST_FILE_BYTES = 1L << 30;
  public static final int MOST_NAME_CHARACTERS = 64;
  public static final int MOST_REASON_CHARACTERS = 500;

  private ListEntries() {}

  /** Why no list can hold this text, unless one can. */
  public static Optional<String> refusal(String entry) {
    if (entry.isEmpty()) {
      return Optional.of("an entry can't be empty");
    } else if (entry.length() > MOST_BYTES / 3 && entry.getBytes(UTF_8).length > MOST_BYTES) {
      return Optional.of("an entry has at most " + MOST_BYTES + " bytes");
    }
    for (int i = 0; i < entry.length(); i++) {
      if (Character.isISOControl(entry.charAt(i))) {
        return Optional.of(
            "an entry can't hold a tab, a line break or another control character (U+%04X)"
                .formatted((int) entry.charAt(i)));
      }
    }
    return trim(entry).length() < entry.length()
        ? Optional.of("an entry can't begin or end with a space")
        : Optional.empty();
  }

  /** Drops the spaces of any kind, and the invisible marks, that copying leaves around a text. */
  public static String trim(String text) {
    int from = 0;
    int until = text.length();
    while (from < until && isBlank(text.charAt(from))) {
      from++;
    }
    while (from < until && isBlank(text.charAt(until - 1))) {
      until--;
    }
    return text.substring(from, until);
  }

  private static boolean isBlank(char next) {
    return Character.isWhitespace(next)
        || Character.isSpaceChar(next)
        || Character.getType(next) == Character.FORMAT;
  }
}

package dev.insitu.ingest;

import java.util.Set;

/**
 * Tells a misspelt column from one that the stream does not have. If the first were left out, its
 * column would get a default in every event, and no error would show it.
 */
public final class ColumnNames {
  private static final Set<String> WORDS_FOR_TIME =
      Set.of("timestamp", "ts", "datetime", "eventtime", "timems");

  /** Shorter names are one letter away from too many other words. */
  private static final int SHORTEST_TO_MISTYPE = 4;

  private ColumnNames() {}

  /** Whether the names differ only in letter case, in separators, or by one slip of the finger. */
  public static boolean isMisspelling(String given, String column) {
    String one = plain(given);
    String other = plain(column);
    return one.equals(other)
        || (column.equals("time") && WORDS_FOR_TIME.contains(one))
        || (other.length() >= SHORTEST_TO_MISTYPE && differByOneSlip(one, other));
  }

  /** Whether the names differ only in letter case and separators, as "Card No" and card_no do. */
  public static boolean isSameWords(String given, String column) {
    return plain(given).equals(plain(column));
  }

  /** The name in lower case, with only its letters and digits. */
  public static String plain(String name) {
    StringBuilder plain = new StringBuilder(name.length());
    for (int i = 0; i < name.length(); i++) {
      if (Character.isLetterOrDigit(name.charAt(i))) {
        plain.append(Character.toLowerCase(name.charAt(i)));
      }
    }
    return plain.toString();
  }

  /** A digit is no slip, since line1 and line2 are different columns. */
  private static boolean differByOneSlip(String one, String other) {
    int shorter = Math.min(one.length(), other.length());
    int start = 0;
    while (start < shorter && one.charAt(start) == other.charAt(start)) {
      start++;
    }
    int end = 0;
    while (end < shorter - start
        && one.charAt(one.length() - 1 - end) == other.charAt(other.length() - 1 - end)) {
      end++;
    }
    String left = one.substring(start, one.length() - end);
    String right = other.substring(start, other.length() - end);
    boolean swapped = left.length() == 2 && right.contentEquals(new StringBuilder(left).reverse());
    return (swapped || (left.length() <= 1 && right.length() <= 1))
        && (left + right).chars().noneMatch(Character::isDigit);
  }
}

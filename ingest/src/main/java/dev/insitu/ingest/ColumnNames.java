package dev.insitu.ingest;

import java.util.Set;

/** Compares the names that files and records give their columns with those of a stream. */
public final class ColumnNames {
  private static final Set<String> WORDS_FOR_TIME =
      Set.of("time", "timestamp", "ts", "datetime", "eventtime", "timems");

  /** Shorter names are one letter away from too many other words. */
  private static final int SHORTEST_TO_MISTYPE = 4;

  private ColumnNames() {}

  /** Whether the name is another word for an event's time. */
  public static boolean meansTime(String given) {
    return WORDS_FOR_TIME.contains(plain(given));
  }

  /** Whether the names differ by one slip of the finger. So do imsi and imei, so it is a hint. */
  public static boolean looksLike(String given, String column) {
    String other = plain(column);
    return other.length() >= SHORTEST_TO_MISTYPE && differByOneSlip(plain(given), other);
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

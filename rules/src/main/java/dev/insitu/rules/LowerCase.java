package dev.insitu.rules;

import java.util.Arrays;

/**
 * Unicode's default conversion to lower case, in time that is linear in the text. {@link
 * String#toLowerCase} takes quadratic time on the two letters that are special here.
 */
final class LowerCase {
  private static final int DOTTED_CAPITAL_I = 0x130;
  private static final int CAPITAL_SIGMA = 0x3a3;
  private static final char DOT_ABOVE = 0x307;
  private static final char FINAL_SIGMA = 0x3c2;

  /** The apostrophes, dots and colons that may stand inside a word. */
  private static final int[] INSIDE_WORDS = {
    0x27, 0x2e, 0x3a, 0xb7, 0x387, 0x55f, 0x5f4, 0x2018, 0x2019, 0x2024, 0x2027, 0xfe13, 0xfe52,
    0xfe55, 0xff07, 0xff0e, 0xff1a
  };

  private LowerCase() {}

  static String of(String text) {
    char[] lower = new char[2 * text.length()];
    int length = 0;
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (point == CAPITAL_SIGMA && followsLetter(text, at) && !precedesLetter(text, at + 1)) {
        lower[length++] = FINAL_SIGMA;
      } else {
        length += Character.toChars(Character.toLowerCase(point), lower, length);
      }
      if (point == DOTTED_CAPITAL_I) {
        lower[length++] = DOT_ABOVE;
      }
      at += Character.charCount(point);
    }
    return new String(lower, 0, length);
  }

  private static boolean followsLetter(String text, int end) {
    for (int at = end; at > 0; ) {
      int point = text.codePointBefore(at);
      if (!isIgnorable(point)) {
        return hasCase(point);
      }
      at -= Character.charCount(point);
    }
    return false;
  }

  private static boolean precedesLetter(String text, int start) {
    for (int at = start; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (!isIgnorable(point)) {
        return hasCase(point);
      }
      at += Character.charCount(point);
    }
    return false;
  }

  private static boolean hasCase(int point) {
    return Character.isUpperCase(point)
        || Character.isLowerCase(point)
        || Character.isTitleCase(point);
  }

  private static boolean isIgnorable(int point) {
    return switch (Character.getType(point)) {
      case Character.UPPERCASE_LETTER, Character.LOWERCASE_LETTER -> false;
      case Character.NON_SPACING_MARK,
          Character.ENCLOSING_MARK,
          Character.FORMAT,
          Character.MODIFIER_LETTER,
          Character.MODIFIER_SYMBOL ->
          true;
      default -> Arrays.binarySearch(INSIDE_WORDS, point) >= 0;
    };
  }
}

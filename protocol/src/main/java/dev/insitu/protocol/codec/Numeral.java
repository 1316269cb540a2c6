package dev.insitu.protocol.codec;

import org.jspecify.annotations.Nullable;

/**
 * A text that is only digits, perhaps after a plus sign, as phone and account numbers are.
 *
 * @param shape twice the number of digits, and one more if there is a sign
 */
public record Numeral(int shape, long number) {
  static final int MAX_DIGITS = 18;
  static final int MIN_SHAPE = 2;
  static final int MAX_SHAPE = 2 * MAX_DIGITS + 1;

  public static @Nullable Numeral parse(String text) {
    int sign = text.startsWith("+") ? 1 : 0;
    int digits = text.length() - sign;
    if (digits < 1 || digits > MAX_DIGITS) {
      return null;
    }
    long number = 0;
    for (int i = sign; i < text.length(); i++) {
      int digit = text.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return null;
      }
      number = number * 10 + digit;
    }
    return new Numeral(2 * digits + sign, number);
  }

  public String text() {
    WireException.require(shape >= MIN_SHAPE && shape <= MAX_SHAPE, "unknown shape of number");
    int sign = shape & 1;
    char[] text = new char[sign + shape / 2];
    text[0] = '+';
    long rest = number;
    for (int i = text.length - 1; i >= sign; i--) {
      text[i] = (char) ('0' + rest % 10);
      rest /= 10;
    }
    WireException.require(number >= 0 && rest == 0, "a number does not fit its digits");
    return new String(text);
  }
}

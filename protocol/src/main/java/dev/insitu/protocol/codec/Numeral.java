package dev.insitu.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.stream.LongStream;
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

  /** What {@link #codeOf} gives for a text that is no numeral. */
  public static final long NO_CODE = 0;

  private static final long[] TENS =
      LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGITS + 1).toArray();

  public static @Nullable Numeral parse(String text) {
    long code = codeOf(text);
    return code == NO_CODE ? null : ofCode(code);
  }

  public static Numeral ofCode(long code) {
    int shape = shapeOf(code);
    return new Numeral(shape, numberOf(code, shape));
  }

  /**
   * A positive number that no other text has: the digits after a leading 1, and a bit for the sign.
   */
  public static long codeOf(String text) {
    return text.length() > 1 + MAX_DIGITS ? NO_CODE : codeOf(text.toCharArray(), 0, text.length());
  }

  static long codeOf(char[] text, int offset, int length) {
    int sign = length > 0 && text[offset] == '+' ? 1 : 0;
    if (length == sign || length - sign > MAX_DIGITS) {
      return NO_CODE;
    }
    long number = 1;
    for (int i = sign; i < length; i++) {
      int digit = text[offset + i] - '0';
      if (digit < 0 || digit > 9) {
        return NO_CODE;
      }
      number = number * 10 + digit;
    }
    return 2 * number + sign;
  }

  /** The code of a whole number's usual spelling. */
  static long codeOf(long number) {
    return number < 0 || number >= TENS[MAX_DIGITS] ? NO_CODE : codeOf(2 * digits(number), number);
  }

  static long codeOf(int shape, long number) {
    return 2 * (TENS[shape >> 1] + number) + (shape & 1);
  }

  static int shapeOf(long code) {
    return 2 * (digits(code >> 1) - 1) + (int) (code & 1);
  }

  static long numberOf(long code, int shape) {
    return (code >> 1) - TENS[shape >> 1];
  }

  /** How many bits the greatest number of this shape has. */
  public static int bitsOf(int shape) {
    WireException.require(shape >= MIN_SHAPE && shape <= MAX_SHAPE, "unknown shape of number");
    return Long.SIZE - Long.numberOfLeadingZeros(TENS[shape >> 1] - 1);
  }

  private static int digits(long number) {
    // 1233 / 4096 is just under the logarithm of 2.
    int fewest = (Long.SIZE - Long.numberOfLeadingZeros(number | 1)) * 1233 >> 12;
    return (number | 1) >= TENS[fewest] ? fewest + 1 : fewest;
  }

  public String text() {
    WireException.require(shape >= MIN_SHAPE && shape <= MAX_SHAPE, "unknown shape of number");
    int sign = shape & 1;
    byte[] text = new byte[sign + shape / 2];
    text[0] = '+';
    long rest = number;
    for (int i = text.length - 1; i >= sign; i--) {
      text[i] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    WireException.require(number >= 0 && rest == 0, "a number does not fit its digits");
    return new String(text, StandardCharsets.ISO_8859_1);
  }
}

package dev.insitu.alertlog.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/** Encodes the keys and values of rows so that their bytes sort as their numbers do. */
public final class Rows {
  /** Sorts after the key of every row that starts with a text or a length. */
  public static final byte[] END = {(byte) 0xFF};

  private Rows() {}

  public static byte[] of(long... numbers) {
    return of(new byte[0], numbers);
  }

  /** Some bytes, followed by numbers. */
  public static byte[] of(byte[] prefix, long... numbers) {
    ByteBuffer row = ByteBuffer.allocate(prefix.length + numbers.length * Long.BYTES).put(prefix);
    for (long number : numbers) {
      row.putLong(number ^ Long.MIN_VALUE);
    }
    return row.array();
  }

  public static byte[] of(String text) {
    return text.getBytes(UTF_8);
  }

  /** One of the numbers at the end of a row, counting back from 1 for the last. */
  public static long number(byte[] row, int fromEnd) {
    return ByteBuffer.wrap(row).getLong(row.length - fromEnd * Long.BYTES) ^ Long.MIN_VALUE;
  }
}

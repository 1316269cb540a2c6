package dev.insitu.ingest;

/** A parser's current cell or token, which is read where it lies. */
final class Characters implements CharSequence {
  private char[] array = {};
  private int offset;
  private int length;

  Characters of(char[] buffer, int from, int count) {
    array = buffer;
    offset = from;
    length = count;
    return this;
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public char charAt(int index) {
    return array[offset + index];
  }

  @Override
  public CharSequence subSequence(int from, int until) {
    return new String(array, offset + from, until - from);
  }

  @Override
  public String toString() {
    return new String(array, offset, length);
  }
}

package dev.insitu.ingest;

/** A parser's current cell or token, which is read where it lies. */
final class Characters {
  char[] array = {};
  int offset;
  private int length;

  static Characters of(String text) {
    return new Characters().set(text.toCharArray(), 0, text.length());
  }

  Characters set(char[] buffer, int from, int count) {
    array = buffer;
    offset = from;
    length = count;
    return this;
  }

  int length() {
    return length;
  }

  boolean isEmpty() {
    return length == 0;
  }

  char charAt(int index) {
    return array[offset + index];
  }

  @Override
  public String toString() {
    return new String(array, offset, length);
  }
}

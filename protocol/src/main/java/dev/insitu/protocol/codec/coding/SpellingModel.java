package dev.insitu.protocol.codec.coding;

import static dev.insitu.protocol.codec.WireException.require;

/** Spells a text out, but for the start that it shares with the last one. */
final class SpellingModel {
  private static final int ASCII_BITS = 7;

  /** Stands for a char that is this one or above, which follows in full. */
  private static final int ESCAPE = (1 << ASCII_BITS) - 1;

  private static final int MAX_SHARED_CHARS = 64;

  private final Coder coder;
  private final SteadyModel lengths;
  private final NumberModel sharedLengths;
  private final SymbolModel letters;
  private String last = "";

  SpellingModel(Coder coder) {
    this.coder = coder;
    this.lengths = new SteadyModel(coder, 1);
    this.sharedLengths = new NumberModel(coder, 1);
    this.letters = new SymbolModel(coder, ASCII_BITS, 1);
  }

  String code(String given) {
    long length = lengths.code(0, given.length());
    require(length <= Coder.MAX_TEXT_CHARS, "a text is too long");
    char[] text = new char[coder.allocate(length, Character.BYTES)];
    long shared = sharedLengths.code(0, sharedWithLast(given));
    require(shared >= 0 && shared <= Math.min(length, last.length()), "a text is garbled");
    last.getChars(0, (int) shared, text, 0);
    for (int i = (int) shared; i < length; i++) {
      char next = i < given.length() ? given.charAt(i) : 0;
      int letter = letters.code(0, Math.min(next, ESCAPE));
      text[i] = (char) (letter == ESCAPE ? coder.raw(Character.SIZE, next) : letter);
    }
    last = new String(text, 0, Math.min(text.length, MAX_SHARED_CHARS));
    return new String(text);
  }

  private int sharedWithLast(String text) {
    int most = Math.min(text.length(), last.length());
    int shared = 0;
    while (shared < most && text.charAt(shared) == last.charAt(shared)) {
      shared++;
    }
    return shared;
  }
}

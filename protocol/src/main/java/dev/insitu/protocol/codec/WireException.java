package dev.insitu.protocol.codec;

/** The bytes are no valid encoding, or a message is too large to have one. */
public class WireException extends RuntimeException {

  public WireException(String message) {
    super(message);
  }

  public static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new WireException(otherwise);
    }
  }
}

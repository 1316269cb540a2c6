package dev.insitu.protocol.wire;

import dev.insitu.protocol.Message;

/** Decodes what one {@link LinkEncoder} sent. It trusts none of it. Not thread-safe. */
public final class LinkDecoder {
  /** The most statements or requests in one message. */
  public static final int MAX_BATCH = 65_536;

  public static final int MAX_TEXT_CHARS = 1 << 20;

  /** The most that one message may hold, at 32 bytes for a list's item and 2 for a spelled char. */
  public static final int MAX_DECODED_BYTES = 64 << 20;

  private final RangeDecoder coder = new RangeDecoder();
  private final MessageModel model;

  public LinkDecoder(int beatMs) {
    this.model = new MessageModel(coder, new RecordMeter(), beatMs);
  }

  /**
   * Decodes the next message, from exactly its bytes.
   *
   * @throws WireException if they are no message; the connection must then be closed
   */
  public Message decode(byte[] bytes) {
    coder.begin(bytes);
    Message message = model.code(MessageModel.BLANK);
    coder.finish();
    return message;
  }
}

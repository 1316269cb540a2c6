package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.codec.coding.RangeDecoder;
import dev.insitu.protocol.message.Message;

/** Decodes what one {@link LinkEncoder} sent. It trusts none of it. Not thread-safe. */
public final class LinkDecoder {
  /** The most statements or requests in one message. */
  public static final int MAX_BATCH = 65_536;

  private final RangeDecoder coder;
  private final MessageModel model;

  /** A decoder for a connection on which no answer refers to a request. */
  public LinkDecoder(int beatMs) {
    this(beatMs, new LinkContext());
  }

  /** The context is shared with the encoder at the same end, which must run on the same thread. */
  public LinkDecoder(int beatMs, LinkContext context) {
    this(LinkEncoder.VERSION, beatMs, context);
  }

  /** For the format that the two ends have agreed on. */
  public LinkDecoder(int format, int beatMs, LinkContext context) {
    this.coder = new RangeDecoder(format);
    this.model =
        new MessageModel(
            coder,
            new RecordMeter(RecordObserver.NONE),
            beatMs,
            context.isDistant,
            context.received,
            context.sent);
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

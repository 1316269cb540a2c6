package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.codec.coding.RangeEncoder;
import dev.insitu.protocol.message.Message;

/**
 * Encodes the messages of one direction of one reliable, ordered connection. One {@link
 * LinkDecoder}, with the same beat, must get every one of them, in order. Not thread-safe.
 *
 * <p>Statements and requests arrive sorted by lane and key; those of one key keep their order. Only
 * a push that repeats another lane's event comes earlier: see {@link RepeatModel}.
 */
public final class LinkEncoder {
  /** The newest version of the link format. It rises whenever any model changes. */
  public static final int VERSION = FeatureLevel.NEWEST.linkFormat();

  /** Models keep every format from this one on: see {@link RangeEncoder#format}. */
  public static final int OLDEST_VERSION = FeatureLevel.LOWEST.linkFormat();

  private final RangeEncoder coder;
  private final RecordMeter meter;
  private final MessageModel model;
  private int lastBytes;

  public LinkEncoder(int beatMs) {
    this(beatMs, new LinkContext(), RecordObserver.NONE);
  }

  public LinkEncoder(int beatMs, LinkContext context, RecordObserver observer) {
    this(VERSION, beatMs, context, observer);
  }

  /** For the format that the two ends have agreed on. */
  public LinkEncoder(int format, int beatMs, LinkContext context, RecordObserver observer) {
    this.coder = new RangeEncoder(format);
    this.meter = new RecordMeter(observer);
    this.model =
        new MessageModel(coder, meter, beatMs, context.isDistant, context.sent, context.received);
  }

  int format() {
    return coder.format();
  }

  /** The oldest link format that has this message. On an older link it can't be sent. */
  public static int formatFor(Message message) {
    if (message instanceof Message.Relay relay) {
      return formatFor(relay.message());
    } else if (message instanceof Message.Fed) {
      return FeatureLevel.V15.linkFormat();
    }
    return message instanceof Message.Catalog catalog
        ? catalog.level().linkFormat()
        : OLDEST_VERSION;
  }

  /**
   * Returns at least one byte. The transport must tell the decoder where they end.
   *
   * @throws WireException if the message passes a cap on its size; the connection must then be
   *     closed, as the two ends no longer agree
   */
  public byte[] encode(Message message) {
    WireException.require(formatFor(message) <= coder.format(), "the link's format is too old");
    meter.reset();
    coder.begin();
    model.code(message);
    byte[] bytes = coder.finish();
    lastBytes = bytes.length;
    return bytes;
  }

  /** How many parts of the last message concern a key or an event. */
  public int lastRecords() {
    return meter.records();
  }

  /** What those parts took, rounded up. The message's other bytes are upkeep. */
  public int lastRecordBytes() {
    return Math.min(meter.bytes(), lastBytes);
  }
}
